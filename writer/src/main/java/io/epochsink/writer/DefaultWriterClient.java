package io.epochsink.writer;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Hello;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogMemory;
import io.epochsink.writer.log.WriterLog;
import io.epochsink.writer.session.SessionHost;
import io.epochsink.writer.session.WriterSession;
import io.epochsink.writer.staging.MemoryBudget;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the writers of one client, syncs their logs, and closes them. */
final class DefaultWriterClient implements WriterClient {
    private static final Logger LOG = LoggerFactory.getLogger(DefaultWriterClient.class);
    // A record that is saved within this time causes no sync. Any other is synced within twice this time.
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(2_500);
    // Bounds the wait for a blocked disk or listener.
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    private final WriterEnvironment environment;
    private final EventLoop loop;
    private final long maxLogBytes;
    private final LogMemory logMemory = new LogMemory(MemoryBudget.ofProcess().getLogBytes());
    private final SessionHost host;
    private final Map<String, DefaultWriter> writers = new LinkedHashMap<>();
    private @Nullable PoolAgent poolAgent;
    private boolean isClosed;

    DefaultWriterClient(
            WriterEnvironment environment, List<String> coordinators, long maxLogBytes, String description) {
        this.environment = environment;
        this.maxLogBytes = maxLogBytes;
        loop = environment.session().loop();
        RandomGenerator random = environment.session().random();
        Hello hello = Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureVersion(Limits.WRITER_FEATURE_VERSION)
                .setProcessId(HexFormat.of().toHexDigits(random.nextLong())
                        + HexFormat.of().toHexDigits(random.nextLong()))
                .setDescription(description)
                .setSupportsPauses(true)
                .build();
        host = new SessionHost(environment.session(), hello, coordinators);
        loop.execute(host::start);
        loop.schedule(SYNC_INTERVAL, this::syncLogs);
    }

    @Override
    public synchronized Writer startWriter(String jobName, String writerId, WriterListener listener) {
        checkName("jobName", jobName);
        checkName("writerId", writerId);
        String name = jobName + "/" + writerId;
        if (isClosed) {
            throw new IllegalStateException("Cannot start writer " + name + ": the client is closed");
        }
        if (writers.containsKey(name)) {
            throw new IllegalArgumentException("Cannot start writer " + name + ": this client already runs it");
        }
        WriterLog log = new WriterLog(
                "Writer " + name,
                environment.disks().apply(jobName, writerId),
                maxLogBytes,
                logMemory,
                loop::getNanoTime,
                environment.callbackExecutor());
        ListenerAdapter adapter = new ListenerAdapter(name, listener, environment.callbackExecutor());
        WriterSession session = new WriterSession(host.getJobContext(jobName), jobName, writerId, log, adapter);
        DefaultWriter writer = new DefaultWriter(environment, host, session, log, () -> removeWriter(jobName, name));
        writers.put(name, writer);
        loop.execute(() -> host.addSession(session));
        return writer;
    }

    @Override
    public synchronized void joinPool(PoolHost.Identity identity, PoolHost poolHost) {
        checkState(
                poolAgent == null && writers.isEmpty(), "Cannot join pool %s: the client is in use", identity.pool());
        poolAgent = new PoolAgent(environment, host.getPoolLink(), identity, poolHost);
        poolAgent.start();
    }

    @Override
    public boolean warmUp() {
        return WriterWarmUp.runEpochs(environment);
    }

    @Override
    public boolean close(Duration timeout) {
        synchronized (this) {
            if (isClosed) {
                return writers.isEmpty();
            }
            isClosed = true;
            if (poolAgent != null) {
                poolAgent.stop();
            }
        }
        List<DefaultWriter> closing = getWriters();
        // All leave together, so that the coordinator opens one round, and assigns no slice to a writer that is
        // closing.
        CompletableFuture<?> drained = CompletableFuture.allOf(
                closing.stream().map(writer -> writer.drainLog(timeout)).toArray(CompletableFuture[]::new));
        CompletableFuture<List<CompletableFuture<Boolean>>> left = drained.thenApplyAsync(
                ignored -> {
                    List<CompletableFuture<Boolean>> results =
                            closing.stream().map(DefaultWriter::leaveJob).toList();
                    host.close();
                    return results;
                },
                loop);
        try {
            return left.thenCompose(DefaultWriterClient::combineResults)
                    .get(TimeUnit.MILLISECONDS.convert(timeout.plus(SHUTDOWN_TIMEOUT)), TimeUnit.MILLISECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException | TimeoutException error) {
            LOG.warn("The writers did not close cleanly", error);
            return false;
        } finally {
            environment.releaseResources().run();
        }
    }

    private static CompletableFuture<Boolean> combineResults(List<CompletableFuture<Boolean>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(ignored -> results.stream().allMatch(CompletableFuture::join));
    }

    private void syncLogs() {
        environment.syncExecutor().execute(() -> {
            try {
                getWriters().forEach(DefaultWriter::syncLog);
            } finally {
                loop.schedule(SYNC_INTERVAL, this::syncLogs);
            }
        });
    }

    private synchronized List<DefaultWriter> getWriters() {
        return List.copyOf(writers.values());
    }

    private synchronized void removeWriter(String jobName, String name) {
        loop.execute(() -> host.removeJobIfUnused(jobName));
        writers.remove(name);
    }

    private static void checkName(String parameter, String value) {
        if (!Limits.NAME.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    "Cannot start a writer: " + parameter + " '" + value + "' does not match " + Limits.NAME);
        }
    }
}
