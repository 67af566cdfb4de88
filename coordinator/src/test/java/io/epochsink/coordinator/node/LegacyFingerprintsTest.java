package io.epochsink.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochsink.coordinator.job.TestJob;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The resume fingerprints that a writer process receives for offsets of the leader epoch 6. */
class LegacyFingerprintsTest implements WriterConnection {
    private static final long EPOCH_ONLY = 7L << 21;
    private static final long WITH_RECORD_HASH = 1L << 53 | EPOCH_ONLY | 12_345;
    private static final long UPPER_BOUND = 1023L << 53 | EPOCH_ONLY;
    private static final long OF_EARLIER_GROUP = EPOCH_ONLY | 999;
    private static final List<Long> SAVED = List.of(WITH_RECORD_HASH, EPOCH_ONLY, UPPER_BOUND, OF_EARLIER_GROUP, 0L);

    private final List<Long> received = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"{\"topic\": \"t\"} | epochsink-job", "{\"topic\": \"t\", \"group_id\": \"other\"} | other"})
    void earlierReleaseGetsTheLeaderEpochWithTheHashOfItsGroup(String optionsJson, String groupId) {
        sendAlign(3, "kafka", optionsJson);

        long expected =
                EPOCH_ONLY | (Hashing.crc32c().hashString(groupId, UTF_8).asInt() & 0x1F_FFFF);
        assertThat(received).containsExactly(expected, expected, UPPER_BOUND, OF_EARLIER_GROUP, 0L);
    }

    @ParameterizedTest
    @CsvSource({"4, kafka", "4, jsonl", "0, application"})
    void otherWritersGetTheSavedFingerprints(int featureVersion, String sourceType) {
        sendAlign(featureVersion, sourceType, "{\"topic\": \"t\"}");

        assertThat(received).isEqualTo(SAVED);
    }

    @Test
    void earlierReleaseGetsAFileFingerprintWithoutItsBlockSum() {
        sendAlign(3, "jsonl", "{}");

        assertThat(received).containsExactly(EPOCH_ONLY | 12_345, EPOCH_ONLY, EPOCH_ONLY, OF_EARLIER_GROUP, 0L);
    }

    private void sendAlign(int featureVersion, String sourceType, String optionsJson) {
        ManualEventLoop loop = new ManualEventLoop();
        NodeEnvironment environment = new NodeEnvironment(
                loop, record -> new CompletableFuture<>(), new TestJob(), NodeSettings.DEFAULTS, new NodeObserver() {});
        NodeStream stream = new CoordinatorNode("c0", "first", environment).openStream(this);
        WriterBatch.Builder batch = WriterBatch.newBuilder();
        batch.addMessagesBuilder()
                .getHelloBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setProcessId("p")
                .setFeatureVersion(featureVersion);
        stream.onBatch(batch.build());
        CoordinatorMessage.Builder message = CoordinatorMessage.newBuilder().setJob("job");
        message.getAlignBuilder().addAssignmentsBuilder().addAllResumeFingerprints(SAVED);
        message.getAlignBuilder()
                .getSpecBuilder()
                .setName("job")
                .getSourceBuilder()
                .setType(sourceType)
                .setOptionsJson(optionsJson);
        stream.send(message.build());
        loop.advance(Duration.ofMillis(1));
    }

    @Override
    public void send(CoordinatorBatch batch) {
        batch.getMessagesList().stream()
                .flatMap(message -> message.getAlign().getAssignmentsList().stream())
                .forEach(assignment -> received.addAll(assignment.getResumeFingerprintsList()));
    }

    @Override
    public boolean authorizeJob(String jobName) {
        return true;
    }

    @Override
    public void close(String reason) {
        throw new AssertionError(reason);
    }
}
