package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.cluster.LogBatch;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class StoredFormatsTest {
    private static final ClusterState STATE = ClusterTransitions.applyRecord(
                    ClusterTransitions.INITIAL_STATE, TestCluster.createSubmission("parcels"))
            .state();

    @Test
    void snapshotRoundTrips() throws IOException {
        assertThat(StoredFormats.decodeSnapshot(StoredFormats.encodeSnapshot(STATE)))
                .isEqualTo(STATE);
    }

    @Test
    void everyTruncationAndBitFlipOfASnapshotIsAnError() {
        byte[] bytes = StoredFormats.encodeSnapshot(STATE);
        for (int index = 0; index < bytes.length; index++) {
            byte[] truncated = Arrays.copyOf(bytes, index);
            assertThatThrownBy(() -> StoredFormats.decodeSnapshot(truncated)).isInstanceOf(IOException.class);
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] flipped = bytes.clone();
                flipped[index] ^= (byte) (1 << bit);
                assertThatThrownBy(() -> StoredFormats.decodeSnapshot(flipped)).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void laterFormatsAreErrors() {
        byte[] laterState = StoredFormats.encodeSnapshot(
                STATE.toBuilder().setFormatVersion(99).build());
        assertThatThrownBy(() -> StoredFormats.decodeSnapshot(laterState))
                .hasMessageContaining("cluster state has format_version 99");
        assertThatThrownBy(() -> StoredFormats.checkBatch(
                        LogBatch.newBuilder().setFormatVersion(99).build()))
                .hasMessageContaining("log entry has format_version 99");
    }
}
