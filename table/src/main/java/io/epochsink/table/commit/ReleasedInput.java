package io.epochsink.table.commit;

import com.google.common.base.Suppliers;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecord.SavedRange;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.RegisteredJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of one job that another job may save, or may have saved, because a rollback had removed all the job's epochs.
 * Their dead letters must not be replayed. It reads the ledger at the first record of such an epoch. It is not thread-safe.
 */
public final class ReleasedInput {
    private static final Logger LOG = LoggerFactory.getLogger(ReleasedInput.class);

    /** {@code own} is by slice name, and has only the ranges that stop a new job. */
    private record Ranges(Map<String, SavedRange> own, List<SavedRange> others) {}

    private final ObjectStorage storage;
    private final LoadedTable table;
    private final String job;
    private final Watermark watermark;
    private final Supplier<Ranges> ranges = Suppliers.memoize(this::readRanges)::get;
    private final Map<String, List<SavedRange>> otherRangesBySlice = new HashMap<>();

    /** {@code table} must have a watermark of {@code job}. */
    public ReleasedInput(ObjectStorage storage, LoadedTable table, String job) {
        this.storage = storage;
        this.table = table;
        this.job = job;
        watermark = table.findWatermark(job).orElseThrow();
    }

    public boolean containsRecord(long epoch, String slice, long offset) {
        if (!table.lacksAllEpochsUpTo(watermark.jobUuid(), epoch)) {
            return false;
        }
        SavedRange own = watermark.mayHaveEpochsOnMain() ? ranges.get().own().get(slice) : null;
        return own == null
                || otherRangesBySlice.computeIfAbsent(slice, unused -> listOtherRanges(own)).stream()
                        .anyMatch(other -> other.startOffset() <= offset && offset < other.endOffset());
    }

    private List<SavedRange> listOtherRanges(SavedRange own) {
        return ranges.get().others().stream()
                .filter(other -> other.name().equals(own.name()) || mayBeSameFile(own, other))
                .toList();
    }

    /** A file can be renamed, and two jobs that find it at different lengths give it different identities. */
    private static boolean mayBeSameFile(SavedRange first, SavedRange second) {
        return FileIdentities.getPrefixLength(first.identity()) > 0
                && FileIdentities.getPrefixLength(second.identity()) > 0
                && (first.firstLinesHash() == second.firstLinesHash() || lacksHash(first) || lacksHash(second));
    }

    private static boolean lacksHash(SavedRange range) {
        return range.firstLinesHash() == 0 || range.firstLinesHash() == FileIdentities.SHORT_FILE_HASH;
    }

    private Ranges readRanges() {
        Ranges result = new Ranges(new HashMap<>(), new ArrayList<>());
        // A job whose watermark is removed or malformed keeps its rows, and its ranges are unknown.
        if (!RegisteredJobs.listRemovedHashes(
                        table.getMetadata(),
                        table.getWatermarks().values().stream()
                                .map(JobWatermark::jobUuid)
                                .toList())
                .isEmpty()) {
            return result;
        }
        try {
            for (String name : table.getWatermarks().keySet()) {
                Optional<Watermark> saved = table.findWatermark(name).filter(Watermark::mayHaveEpochsOnMain);
                if (saved.isPresent()) {
                    addRanges(result, name, saved.get());
                }
            }
        } catch (InvalidJobException e) {
            LOG.warn("Cannot tell whether another job has read the input of job {}: {}", job, e.getMessage());
            result.own().clear();
        }
        return result;
    }

    private void addRanges(Ranges result, String name, Watermark saved) {
        // Such a job's start offsets may have moved past its lost dead letters, which a replay can still save.
        boolean mayHaveMoved = table.lacksAllEpochsUpTo(saved.jobUuid(), 1);
        for (SavedRange range : SavedPosition.of(PositionReader.readIntactPosition(storage, saved))
                .ranges()) {
            if (!name.equals(job)) {
                long startOffset = mayHaveMoved ? 0 : range.startOffset();
                result.others()
                        .add(new SavedRange(
                                range.name(),
                                range.identity(),
                                startOffset,
                                range.endOffset(),
                                range.firstLinesHash()));
            } else if (range.startOffset() < range.endOffset()) {
                result.own().put(range.name(), range);
            }
        }
    }
}
