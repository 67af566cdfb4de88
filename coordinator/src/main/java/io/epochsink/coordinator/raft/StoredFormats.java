package io.epochsink.coordinator.raft;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.ByteSource;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.EntryDigest;
import io.epochsink.protocol.v1.cluster.LogBatch;
import io.epochsink.protocol.v1.cluster.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/** Encodes and verifies log entries and snapshots. */
final class StoredFormats {
    /** The version of {@link LogBatch} and {@link Snapshot}. Their contents have versions of their own. */
    static final int FORMAT_VERSION = 1;

    private static final int STATE_TAG = Snapshot.STATE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** {@code lastEntry} is the last entry with records that {@code state} includes, unless an earlier release wrote it. */
    record SnapshotContent(ClusterState state, Optional<EntryDigest> lastEntry) {}

    private StoredFormats() {}

    static LogBatch createBatch(List<LogRecord> records) {
        return LogBatch.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllRecords(records)
                .build();
    }

    /** Throws unless this release can apply every record of {@code batch}. */
    static void checkBatch(LogBatch batch) throws IOException {
        checkVersion("log entry", batch.getFormatVersion(), FORMAT_VERSION);
        for (LogRecord record : batch.getRecordsList()) {
            checkRecord(record);
        }
    }

    static void checkRecord(LogRecord record) throws IOException {
        checkVersion("log record", record.getFormatVersion(), FormatVersions.LATEST);
    }

    /** Writes a {@link Snapshot} without a serialized copy of {@code state}, which can take much of the heap. */
    static void writeSnapshot(ClusterState state, Optional<EntryDigest> lastEntry, OutputStream output)
            throws IOException {
        CodedOutputStream header = CodedOutputStream.newInstance(output);
        header.writeUInt32(Snapshot.FORMAT_VERSION_FIELD_NUMBER, FORMAT_VERSION);
        header.writeUInt32NoTag(STATE_TAG);
        header.writeUInt32NoTag(state.getSerializedSize());
        header.flush();
        HashingOutputStream stateOutput = new HashingOutputStream(Hashing.crc32c(), output);
        state.writeTo(stateOutput);
        Snapshot.Builder trailer =
                Snapshot.newBuilder().setStateCrc32C(stateOutput.hash().asInt());
        lastEntry.ifPresent(trailer::setLastEntry);
        trailer.build().writeTo(output);
    }

    /**
     * Reads a {@link Snapshot} as a stream, and parses its state only after that has matched its checksum.
     *
     * @param currentState stays in the heap meanwhile, so the result shares its equal slices
     */
    static SnapshotContent readSnapshot(ByteSource file, ClusterState currentState) throws IOException {
        long tagOffset = 0;
        long stateOffset;
        long stateSize;
        try (InputStream stream = file.openStream()) {
            CodedInputStream input = CodedInputStream.newInstance(stream);
            for (int tag = input.readTag(); tag != STATE_TAG; tag = input.readTag()) {
                if (tag == 0 || !input.skipField(tag)) {
                    throw new IOException("the snapshot has no state");
                }
                tagOffset = input.getTotalBytesRead();
            }
            stateSize = Integer.toUnsignedLong(input.readUInt32());
            stateOffset = input.getTotalBytesRead();
        }
        Snapshot snapshot;
        try (InputStream otherFields = ByteSource.concat(
                        file.slice(0, tagOffset), file.slice(stateOffset + stateSize, Integer.MAX_VALUE))
                .openStream()) {
            snapshot = Snapshot.parseFrom(otherFields);
        }
        checkVersion("snapshot", snapshot.getFormatVersion(), FORMAT_VERSION);
        ByteSource stateBytes = file.slice(stateOffset, stateSize);
        if (snapshot.getStateCrc32C() != stateBytes.hash(Hashing.crc32c()).asInt()) {
            throw new IOException("the snapshot does not match its checksum");
        }
        ClusterState state = parseState(stateBytes, currentState);
        checkVersion("cluster state", state.getFormatVersion(), FormatVersions.LATEST);
        return new SnapshotContent(
                state, Optional.of(snapshot).filter(Snapshot::hasLastEntry).map(Snapshot::getLastEntry));
    }

    /** Parses one field at a time, so that only one job has a second copy of its slices. */
    private static ClusterState parseState(ByteSource bytes, ClusterState currentState) throws IOException {
        ClusterState.Builder state = ClusterState.newBuilder();
        try (InputStream stream = bytes.openStream()) {
            CodedInputStream input = CodedInputStream.newInstance(stream);
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                UnknownFieldSet.Builder field = UnknownFieldSet.newBuilder();
                field.mergeFieldFrom(tag, input);
                ClusterState part = ClusterState.parseFrom(field.build().toByteString());
                state.mergeFrom(part);
                part.getJobsMap()
                        .forEach((name, job) -> state.putJobs(
                                name,
                                shareSlices(job, currentState.getJobsOrDefault(name, JobState.getDefaultInstance()))));
            }
        }
        return state.build();
    }

    private static JobState shareSlices(JobState job, JobState currentJob) {
        JobState.Builder shared = job.toBuilder();
        for (int index = 0; index < Math.min(job.getSlicesCount(), currentJob.getSlicesCount()); index++) {
            if (job.getSlices(index).equals(currentJob.getSlices(index))) {
                shared.setSlices(index, currentJob.getSlices(index));
            }
        }
        return shared.build();
    }

    private static void checkVersion(String subject, int version, int highestVersion) throws IOException {
        if (version < 1 || version > highestVersion) {
            throw new IOException("the %s has format_version %s, and this release reads versions 1 to %d"
                    .formatted(subject, Integer.toUnsignedString(version), highestVersion));
        }
    }
}
