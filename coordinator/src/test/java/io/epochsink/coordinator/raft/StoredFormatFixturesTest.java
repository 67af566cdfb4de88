package io.epochsink.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.google.common.io.Resources;
import com.google.protobuf.TextFormat;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.coordinator.state.Transition;
import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.Command;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.SettledCommand;
import io.epochsink.protocol.v1.cluster.LogBatch;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later releases must read the checked-in log entry and snapshot of each format version. */
class StoredFormatFixturesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void logEntryIsRead(int version) throws IOException {
        LogBatch batch = LogBatch.parseFrom(readFixture("log-entry-v" + version + ".bin"));

        StoredFormats.checkBatch(batch);
        assertThat(batch)
                .isEqualTo(TextFormat.parse(
                        new String(readFixture("log-entry-v" + version + ".txtpb"), UTF_8), LogBatch.class));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void snapshotIsRead(int version) throws IOException {
        assertThat(StoredFormats.readSnapshot(
                                ByteSource.wrap(readFixture("snapshot-v" + version + ".bin")),
                                ClusterState.getDefaultInstance())
                        .state())
                .isEqualTo(readExpectedState(version));
    }

    /** Nodes of different releases would diverge if the effect of a record changed within its version. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void recordsKeepTheirEffect(int version) throws IOException {
        ClusterState state = FormatVersions.EMPTY_LOG_STATE;
        for (LogRecord record : LogBatch.parseFrom(readFixture("log-entry-v" + version + ".bin"))
                .getRecordsList()) {
            Transition transition = ClusterTransitions.applyRecord(state, record);
            assertThat(transition.result().getRejection()).as("%s", record).isEmpty();
            state = transition.state();
        }

        assertThat(state).isEqualTo(readExpectedState(version));
    }

    @Test
    void lostRowCountOfAnAdoptionIsRead() throws IOException {
        assertThat(AdoptWatermark.parseFrom(readFixture("adoption-with-lost-rows-v5.bin")))
                .isEqualTo(AdoptWatermark.newBuilder()
                        .setJobUuid("job")
                        .setLostRowCount(20)
                        .build());
    }

    @Test
    void cancellationByAnOperatorIsRead() throws IOException {
        assertThat(Command.parseFrom(readFixture("cancellation-command-v5.bin")))
                .isEqualTo(Command.newBuilder()
                        .setId("c1")
                        .setSubject("job a")
                        .setIsCancellation(true)
                        .setIsCancelledByOperator(true)
                        .build());
        assertThat(SettledCommand.parseFrom(readFixture("cancellation-settled-v5.bin")))
                .isEqualTo(SettledCommand.newBuilder()
                        .setId("c1")
                        .setIsCancelledByOperator(true)
                        .build());
    }

    private static ClusterState readExpectedState(int version) throws IOException {
        return TextFormat.parse(new String(readFixture("snapshot-v" + version + ".txtpb"), UTF_8), ClusterState.class);
    }

    private static byte[] readFixture(String name) throws IOException {
        return Resources.toByteArray(Resources.getResource(StoredFormatFixturesTest.class, name));
    }
}
