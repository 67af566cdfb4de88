package io.epochsink.coordinator.server;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.JobFile;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.SessionGrpc;
import io.epochsink.protocol.v1.WriterBatch;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Loads a running coordinator with writers that stage nothing. It measures reconnect storms, and then how many reports
 * a second the node saves. journal/transport.md has the command line and the results.
 */
@Command(name = "session-benchmark", mixinStandardHelpOptions = true)
final class SessionBenchmark implements Callable<Integer> {
    private static final Duration REPORT_PERIOD = Duration.ofSeconds(10);

    @Parameters(paramLabel = "HOST:PORT", description = "A single-node cluster.")
    private String address;

    @Option(names = "--coordinator-pid", required = true, description = "For its CPU time.")
    private long coordinatorPid;

    @Option(names = "--connections")
    private int connectionCount = 400;

    @Option(names = "--writers-per-connection")
    private int writersPerConnection = 1;

    @Option(names = "--storms")
    private int stormCount = 5;

    @Option(names = "--epoch-interval")
    private String epochInterval = "1s";

    @Option(names = "--credentials", description = "A directory with the subdirectories admin and writer, for TLS.")
    private Path credentialsDirectory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SessionBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        int writerCount = connectionCount * writersPerConnection;
        TransportSecurity security = loadSecurity("writer");
        try (AdminClient admin = new AdminClient(List.of(address), loadSecurity("admin"), TestServers.TIMEOUT)) {
            for (int storm = 1; storm <= stormCount; storm++) {
                String job = "storm-" + UUID.randomUUID();
                admin.submitJob(JobFile.parse("""
                        {name: %1$s, table: benchmark.sessions, columns: {id: long}, writers: %2$d, min_writers: %2$d,
                         epoch_interval: %3$s, source: {type: application, slices: %2$d}}""".formatted(job, writerCount, epochInterval), Path.of("")));
                List<ManagedChannel> channels = runStorm(job, security);
                if (storm == stormCount) {
                    measureReports(admin, job, writerCount);
                }
                admin.deleteJob(job);
                channels.forEach(ManagedChannel::shutdownNow);
                // The connection rate limit has recovered after this.
                Thread.sleep(ServerLimits.BURST_DURATION.toMillis());
            }
        }
        return 0;
    }

    private List<ManagedChannel> runStorm(String job, TransportSecurity security) throws InterruptedException {
        CountDownLatch alignments = new CountDownLatch(connectionCount);
        Duration startCpu = readCoordinatorCpu();
        long startNanos = System.nanoTime();
        List<ManagedChannel> channels = IntStream.range(0, connectionCount)
                .parallel()
                .mapToObj(index -> {
                    ManagedChannel channel = security.openChannel(address);
                    new EmptyWriters(alignments).connect(channel, job, "p" + index);
                    return channel;
                })
                .toList();
        checkState(
                alignments.await(TestServers.TIMEOUT.toSeconds(), TimeUnit.SECONDS),
                "%s connections were not aligned",
                alignments.getCount());
        System.out.printf(
                "%d connections aligned in %d ms, with %d ms of coordinator CPU%n",
                connectionCount,
                (System.nanoTime() - startNanos) / 1_000_000,
                readCoordinatorCpu().minus(startCpu).toMillis());
        return channels;
    }

    private void measureReports(AdminClient admin, String job, int writerCount) throws InterruptedException {
        // The first period warms the JIT compiler up.
        Thread.sleep(REPORT_PERIOD.toMillis());
        long startEpoch = admin.getJobStatus(job).getSavedEpoch();
        long startNanos = System.nanoTime();
        Duration startCpu = readCoordinatorCpu();
        Thread.sleep(REPORT_PERIOD.toMillis());
        long epochCount = admin.getJobStatus(job).getSavedEpoch() - startEpoch;
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%.0f reports/s saved, with %.2f cores of coordinator CPU%n",
                (double) (epochCount * writerCount) / seconds,
                readCoordinatorCpu().minus(startCpu).toNanos() / 1e9 / seconds);
    }

    private TransportSecurity loadSecurity(String role) {
        return credentialsDirectory == null
                ? TransportSecurity.LOOPBACK_PLAINTEXT
                : TransportSecurity.loadMutualTls(credentialsDirectory.resolve(role));
    }

    private Duration readCoordinatorCpu() {
        return ProcessHandle.of(coordinatorPid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow();
    }

    /** The writers of one connection. They answer every batch, which also serves as their heartbeat. */
    private final class EmptyWriters implements StreamObserver<CoordinatorBatch> {
        private final CountDownLatch alignments;
        private StreamObserver<WriterBatch> requests;
        private Align align;
        private long reportedEpoch;

        EmptyWriters(CountDownLatch alignments) {
            this.alignments = alignments;
        }

        synchronized void connect(ManagedChannel channel, String job, String processId) {
            WriterBatch.Builder batch = WriterBatch.newBuilder();
            batch.addMessagesBuilder()
                    .getHelloBuilder()
                    .setProtocolVersion(Limits.PROTOCOL_VERSION)
                    .setProcessId(processId);
            IntStream.range(0, writersPerConnection)
                    .forEach(index -> batch.addMessages(TestStream.createJoin(job, processId + "-" + index)));
            requests = SessionGrpc.newStub(channel).connect(this);
            requests.onNext(batch.build());
        }

        @Override
        public synchronized void onNext(CoordinatorBatch batch) {
            WriterBatch.Builder reply = WriterBatch.newBuilder();
            for (CoordinatorMessage message : batch.getMessagesList()) {
                if (message.hasAlign()) {
                    align = message.getAlign();
                    alignments.countDown();
                }
                while (reportedEpoch < message.getProgress().getClosedEpoch()) {
                    reply.addAllMessages(TestStream.createEmptyReports(align, ++reportedEpoch));
                }
            }
            requests.onNext(reply.build());
        }

        /** A stream that fails early leaves the storm incomplete or stops the reports, and the results show that. */
        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
    }
}
