package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.sun.management.ThreadMXBean;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.cluster.EntryDigest;
import io.epochsink.protocol.v1.cluster.LogBatch;
import io.epochsink.protocol.v1.cluster.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;

class StoredFormatsTest {
    private static final ClusterState STATE = ClusterTransitions.applyRecord(
                    ClusterTransitions.INITIAL_STATE, TestCluster.createSubmission("parcels"))
            .state();

    @Test
    void snapshotRoundTrips() throws IOException {
        assertThat(decodeSnapshot(encodeSnapshot(STATE))).isEqualTo(STATE);
    }

    @Test
    void streamedSnapshotEqualsTheSerializedMessage() throws IOException {
        EntryDigest lastEntry = EntryDigests.createDigest(
                LogEntryProto.newBuilder().setTerm(2).setIndex(7).build());
        CRC32C checksum = new CRC32C();
        checksum.update(STATE.toByteArray());
        byte[] expected = Snapshot.newBuilder()
                .setFormatVersion(1)
                .setState(STATE.toByteString())
                .setStateCrc32C((int) checksum.getValue())
                .setLastEntry(lastEntry)
                .build()
                .toByteArray();
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        StoredFormats.writeSnapshot(STATE, Optional.of(lastEntry), output);

        assertThat(output.toByteArray()).isEqualTo(expected);
        assertThat(StoredFormats.readSnapshot(ByteSource.wrap(expected), STATE))
                .isEqualTo(new StoredFormats.SnapshotContent(STATE, Optional.of(lastEntry)));
    }

    @Test
    void snapshotIsWrittenWithoutASerializedCopy() throws IOException {
        ClusterState state = createStateWithSlices(IntStream.range(0, 20_000)
                .mapToObj(index -> "n".repeat(140) + index)
                .toList());
        List<Integer> writeLengths = new ArrayList<>();

        StoredFormats.writeSnapshot(state, Optional.empty(), new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                writeLengths.add(length);
            }
        });

        assertThat(Collections.max(writeLengths)).isLessThan(64 << 10);

        // The first call has loaded the classes. Protobuf allocates short-lived buffers, so the total has no bound.
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Long> allocatedBytes = new ArrayList<>(List.of(threads.getCurrentThreadAllocatedBytes()));
        StoredFormats.writeSnapshot(state, Optional.empty(), new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                allocatedBytes.add(threads.getCurrentThreadAllocatedBytes());
            }
        });
        assertThat(IntStream.range(1, allocatedBytes.size())
                        .mapToLong(index -> allocatedBytes.get(index) - allocatedBytes.get(index - 1))
                        .max()
                        .orElseThrow())
                .as("bytes allocated between two writes")
                .isLessThan(state.getSerializedSize() / 4);
    }

    @Test
    void installedSnapshotSharesTheEqualSlicesOfTheCurrentState() throws IOException {
        ClusterState currentState = createStateWithSlices(List.of("a", "b"));
        ClusterState expected = createStateWithSlices(List.of("a", "c", "d"));

        ClusterState state = StoredFormats.readSnapshot(ByteSource.wrap(encodeSnapshot(expected)), currentState)
                .state();

        assertThat(state).isEqualTo(expected);
        assertThat(state.getJobsOrThrow("parcels").getSlices(0))
                .isSameAs(currentState.getJobsOrThrow("parcels").getSlices(0));
    }

    @Test
    void everyTruncationAndBitFlipOfASnapshotIsAnError() throws IOException {
        byte[] bytes = encodeSnapshot(STATE);
        for (int index = 0; index < bytes.length; index++) {
            byte[] truncated = Arrays.copyOf(bytes, index);
            assertThatThrownBy(() -> decodeSnapshot(truncated)).isInstanceOf(IOException.class);
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] flipped = bytes.clone();
                flipped[index] ^= (byte) (1 << bit);
                assertThatThrownBy(() -> decodeSnapshot(flipped)).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void laterFormatsAreErrors() throws IOException {
        byte[] laterState =
                encodeSnapshot(STATE.toBuilder().setFormatVersion(99).build());
        assertThatThrownBy(() -> decodeSnapshot(laterState))
                .hasMessageContaining("cluster state has format_version 99");
        assertThatThrownBy(() -> StoredFormats.checkBatch(
                        LogBatch.newBuilder().setFormatVersion(99).build()))
                .hasMessageContaining("log entry has format_version 99");
    }

    private static byte[] encodeSnapshot(ClusterState state) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        StoredFormats.writeSnapshot(state, Optional.empty(), output);
        return output.toByteArray();
    }

    private static ClusterState decodeSnapshot(byte[] bytes) throws IOException {
        return StoredFormats.readSnapshot(ByteSource.wrap(bytes), ClusterState.getDefaultInstance())
                .state();
    }

    private static ClusterState createStateWithSlices(List<String> sliceNames) {
        JobState.Builder job = STATE.getJobsOrThrow("parcels").toBuilder();
        sliceNames.forEach(name -> job.addSlices(Slice.newBuilder().setName(name)));
        return STATE.toBuilder().putJobs("parcels", job.build()).build();
    }
}
