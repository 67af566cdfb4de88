package io.epochsink.writer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Hello;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogSpiller;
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

/** Builds the writers of one client, and closes them. */
final class DefaultWriterClient implements WriterClient {
    private static final Logger LOG = LoggerFactory.getLogger(DefaultWriterClient.class);
    // Bounds the wait for a blocked disk or listener.
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    private final WriterEnvironment environment;
    private final EventLoop loop;
    private final long maxLogBytes;
    private final LogSpiller spiller;
    private final SessionHost host;
    private final Map<String, DefaultWriter> writers = new LinkedHashMap<>();
    private final CompletableFuture<Boolean> closeResult = new CompletableFuture<>();
    private @Nullable PoolAgent poolAgent;
    private boolean isClosed;
    private volatile boolean areClosedWritersSaved = true;

    DefaultWriterClient(
            WriterEnvironment environment, List<String> coordinators, long maxLogBytes, String description) {
        this.environment = environment;
        this.maxLogBytes = maxLogBytes;
        loop = environment.session().loop();
        spiller = new LogSpiller(MemoryBudget.ofProcess().getLogBytes(), environment.syncExecutor());
        RandomGenerator random = environment.session().random();
        Hello hello = Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureVersion(Limits.WRITER_FEATURE_VERSION)
                .setLibrary(Limits.JAVA_LIBRARY)
                .setProcessId(HexFormat.of().toHexDigits(random.nextLong())
                        + HexFormat.of().toHexDigits(random.nextLong()))
                .setDescription(description)
                .setSupportsPauses(true)
                .build();
        host = new SessionHost(environment.session(), hello, coordinators);
        loop.execute(host::start);
        loop.schedule(LogSpiller.CHECK_INTERVAL, this::checkLogs);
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
                spiller,
                loop::getNanoTime,
                environment.callbackExecutor());
        ListenerAdapter adapter = new ListenerAdapter(name, listener, environment.callbackExecutor());
        WriterSession session = new WriterSession(host.getJobContext(jobName), jobName, writerId, log, adapter);
        DefaultWriter writer = new DefaultWriter(
                environment, host, session, log, poolAgent == null, isSaved -> removeWriter(jobName, name, isSaved));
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
        boolean isFirstCall;
        synchronized (this) {
            isFirstCall = !isClosed;
            isClosed = true;
            if (isFirstCall && poolAgent != null) {
                poolAgent.stop();
            }
        }
        List<DefaultWriter> closing = getWriters();
        CompletableFuture<?> drained = drainLogs(closing, timeout);
        if (!isFirstCall) {
            return waitForClose(closeResult, timeout);
        }
        boolean isSaved = false;
        try {
            // All leave together, so that the coordinator opens one round, and assigns no slice to a writer that is
            // closing.
            isSaved = waitForClose(drained.thenComposeAsync(ignored -> leaveJobs(closing), loop), timeout);
            return isSaved;
        } finally {
            // An interrupted thread would not wait for the delivery of Leave.
            boolean isInterrupted = Thread.interrupted();
            spiller.stopWrites();
            environment.releaseResources().run();
            closeResult.complete(isSaved);
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static CompletableFuture<?> drainLogs(List<DefaultWriter> closing, Duration timeout) {
        return CompletableFuture.allOf(
                closing.stream().map(writer -> writer.drainLog(timeout)).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Boolean> leaveJobs(List<DefaultWriter> closing) {
        List<CompletableFuture<Boolean>> results =
                closing.stream().map(DefaultWriter::leaveJob).toList();
        host.close();
        return combineResults(results).thenApply(isSaved -> isSaved && areClosedWritersSaved);
    }

    private boolean waitForClose(CompletableFuture<Boolean> result, Duration timeout) {
        long timeoutNanos =
                LongMath.saturatedAdd(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)), SHUTDOWN_TIMEOUT.toNanos());
        try {
            try {
                return result.get(timeoutNanos, TimeUnit.NANOSECONDS);
            } catch (InterruptedException interrupted) {
                // The logs must be closed before the threads end, or the futures of their records never complete.
                var unused = drainLogs(getWriters(), Duration.ZERO);
                Thread.currentThread().interrupt();
                return requireNonNull(Uninterruptibles.getUninterruptibly(result, SHUTDOWN_TIMEOUT));
            }
        } catch (ExecutionException | TimeoutException error) {
            LOG.warn("The writers did not close cleanly", error);
            return false;
        }
    }

    private static CompletableFuture<Boolean> combineResults(List<CompletableFuture<Boolean>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(ignored -> results.stream().allMatch(CompletableFuture::join));
    }

    private void checkLogs() {
        environment.syncExecutor().execute(() -> {
            try {
                spiller.checkLogs();
            } finally {
                loop.schedule(LogSpiller.CHECK_INTERVAL, this::checkLogs);
            }
        });
    }

    private synchronized List<DefaultWriter> getWriters() {
        return List.copyOf(writers.values());
    }

    private synchronized void removeWriter(String jobName, String name, boolean isSaved) {
        areClosedWritersSaved &= isSaved;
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
