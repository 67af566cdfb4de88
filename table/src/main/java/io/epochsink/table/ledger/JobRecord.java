package io.epochsink.table.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.SliceKey;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable fact about a job, which outlives a restore of the catalog and a loss of the coordinators' state.
 *
 * @param generation orders the UUIDs of one job name; all records of a UUID have the same value
 */
public record JobRecord(long generation, Identity identity, Event event) {
    public JobRecord {
        requireNonNull(identity, "identity is missing");
        requireNonNull(event, "event is missing");
    }

    /** A registered copy of the table differs in {@code catalogId}, or has another directory of records. */
    public record Identity(String job, String jobUuid, String tableUuid, String catalogId, String ledgerDirectory) {}

    public enum State {
        /** The table had the job's watermark, and the job was about to start a round. */
        ACTIVE,
        DELETED,
        /** The job preceded the table's records. */
        MIGRATED
    }

    /**
     * Only a retirement with a generation above {@code sourceTimeGeneration} is later than the event.
     *
     * @param removedJobs the hashes in {@code epochsink.registered-jobs} that had no watermark at an activation; null if there was
     *     none, and before release 0.6.0
     */
    public record Event(
            State state,
            long sourceTimeGeneration,
            SavedPosition saved,
            @Nullable List<String> removedJobs) {
        public Event(State state, long sourceTimeGeneration, SavedPosition saved) {
            this(state, sourceTimeGeneration, saved, null);
        }

        public static Event describeDeletion(JobState job) {
            JobPosition position = new JobPosition(
                    job.getCommitted(),
                    job.getSlicesList(),
                    job.getSpec().getRepeatsInputOfList(),
                    job.getFirstLinesHashesMap());
            return new Event(State.DELETED, job.getLayout().getSourceTimeGeneration(), SavedPosition.of(position));
        }
    }

    /**
     * What the table had of the job. Unlike a ledger entry, it proves a commit.
     *
     * @param digest that of the epoch, in hexadecimal; empty if {@code ranges} may be incomplete
     * @param recordCount the job's rows and dead letters
     */
    public record SavedPosition(
            long epoch, String digest, long recordCount, List<SavedRange> ranges, List<String> repeatsInputOf) {
        public static final SavedPosition NONE = new SavedPosition(0, "", 0, List.of(), List.of());

        public static SavedPosition of(JobPosition position) {
            Checkpoint checkpoint = position.checkpoint();
            List<Slice> slices = position.slices();
            return new SavedPosition(
                    checkpoint.getEpoch(),
                    HexFormat.of().formatHex(checkpoint.getDigest().toByteArray()),
                    checkpoint.getTotalRowCount() + checkpoint.getTotalDeadLetterCount(),
                    IntStream.range(0, Math.min(slices.size(), checkpoint.getEndOffsetsCount()))
                            .mapToObj(index -> new SavedRange(
                                    slices.get(index).getName(),
                                    slices.get(index).getIdentity(),
                                    slices.get(index).getStartOffset(),
                                    checkpoint.getEndOffsets(index),
                                    position.firstLinesHashes().getOrDefault(index, 0L)))
                            .toList(),
                    position.repeatsInputOf());
        }

        public SavedPosition selectSlices(Set<SliceKey> slices) {
            List<SavedRange> selected = ranges.stream()
                    .filter(range -> slices.contains(range.toKey()))
                    .toList();
            return new SavedPosition(epoch, digest, recordCount, selected, repeatsInputOf);
        }

        /** The result suffices to compare the input of two jobs, and not to continue one. */
        public JobPosition toPosition() {
            Map<Integer, Long> firstLinesHashes = new TreeMap<>();
            IntStream.range(0, ranges.size())
                    .filter(index -> ranges.get(index).firstLinesHash() != 0)
                    .forEach(index ->
                            firstLinesHashes.put(index, ranges.get(index).firstLinesHash()));
            return new JobPosition(
                    Checkpoint.newBuilder()
                            .setEpoch(epoch)
                            .setDigest(ByteString.fromHex(digest))
                            .addAllEndOffsets(Lists.transform(ranges, SavedRange::endOffset))
                            .build(),
                    ranges.stream().map(SavedRange::toSlice).toList(),
                    repeatsInputOf,
                    firstLinesHashes);
        }
    }

    /** {@code firstLinesHash} is 0 if the slice has none. */
    public record SavedRange(String name, String identity, long startOffset, long endOffset, long firstLinesHash) {
        public SliceKey toKey() {
            return new SliceKey(name, identity);
        }

        Slice toSlice() {
            return Slice.newBuilder()
                    .setName(name)
                    .setIdentity(identity)
                    .setStartOffset(startOffset)
                    .build();
        }
    }

    public String job() {
        return identity.job();
    }

    public String jobUuid() {
        return identity.jobUuid();
    }

    public SavedPosition saved() {
        return event.saved();
    }
}
