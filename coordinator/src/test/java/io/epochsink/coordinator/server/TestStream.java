package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Hello;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.protocol.v1.WriterMessage;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A writer process's end of a session stream, which sends whatever a test tells it to. */
final class TestStream implements AutoCloseable {
    private final ManagedChannel channel;
    private final ClientCall<byte[], CoordinatorBatch> call;
    private final BlockingQueue<CoordinatorMessage> messages = new LinkedBlockingQueue<>();
    private final CompletableFuture<Status> closeStatus = new CompletableFuture<>();

    /** Opens a stream that reads nothing until {@link #startReading}. */
    TestStream(ManagedChannel channel) {
        this.channel = channel;
        call = channel.newCall(SessionService.CONNECT_METHOD, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(CoordinatorBatch batch) {
                        messages.addAll(batch.getMessagesList());
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        closeStatus.complete(status);
                    }
                },
                new Metadata());
    }

    /** Opens a stream that reads, and sends its Hello. */
    static TestStream open(ManagedChannel channel, String description) {
        TestStream stream = new TestStream(channel);
        stream.startReading();
        stream.sendHello(description);
        return stream;
    }

    static WriterMessage createJoin(String job, String writerId) {
        return WriterMessage.newBuilder()
                .setJob(job)
                .setJoin(Join.newBuilder().setWriterId(writerId).setSequence(1))
                .build();
    }

    /** Returns the reports of an epoch without records, for a job whose slices are all at offset 0. */
    static List<WriterMessage> createEmptyReports(Align align, long epoch) {
        List<WriterMessage> reports = new ArrayList<>();
        for (WriterAssignment assignment : align.getAssignmentsList()) {
            Report.Builder report = Report.newBuilder()
                    .setWriterId(assignment.getWriterId())
                    .setRound(align.getRound())
                    .setEpoch(epoch);
            assignment
                    .getSlicesList()
                    .forEach(slice -> report.addRangesBuilder().setSlice(slice));
            report.setSourceTimeMicros(40_000_000)
                    .getCoverageBuilder()
                    .setCoveredUnixMs(50_000)
                    .setRemainingOffsetCount(3);
            reports.add(WriterMessage.newBuilder()
                    .setJob(align.getSpec().getName())
                    .setReport(report)
                    .build());
        }
        return reports;
    }

    void startReading() {
        call.request(Integer.MAX_VALUE);
    }

    void sendHello(String description) {
        Hello.Builder hello = Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setProcessId(UUID.randomUUID().toString())
                .setDescription(description);
        sendMessages(List.of(WriterMessage.newBuilder().setHello(hello).build()));
    }

    void sendMessages(List<WriterMessage> batch) {
        sendBytes(WriterBatch.newBuilder().addAllMessages(batch).build().toByteArray());
    }

    void sendBytes(byte[] bytes) {
        call.sendMessage(bytes);
    }

    /** Skips messages until one matches. */
    @CanIgnoreReturnValue
    CoordinatorMessage awaitMessage(Predicate<CoordinatorMessage> predicate) throws InterruptedException {
        while (true) {
            CoordinatorMessage message = messages.poll(TestServers.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(message)
                    .as("the next message; the stream's status is %s", closeStatus.getNow(null))
                    .isNotNull();
            if (predicate.test(message)) {
                return message;
            }
        }
    }

    Status awaitClose() throws Exception {
        return closeStatus.get(TestServers.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    boolean isClosed() {
        return closeStatus.isDone();
    }

    int getPendingMessageCount() {
        return messages.size();
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
