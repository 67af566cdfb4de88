package io.epochsink.table.audit;

import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerOwner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks one ledger entry by itself and against its predecessor. It shares no logic with the coordinator. */
final class EntryChecker {
    private EntryChecker() {}

    private record Range(String writerId, long start, long end, long recordCount) {}

    /** Returns the first rule that {@code entry} breaks. {@code previous} is null if it has passed its retention. */
    static Optional<String> findViolation(@Nullable LedgerEntry previous, LedgerEntry entry) {
        try {
            List<Range> ranges = readRanges(entry);
            checkCounts(previous, entry, ranges);
            if (previous != null) {
                checkContinuity(previous, entry, ranges);
            }
            return Optional.empty();
        } catch (DiscrepancyException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the ranges by slice index. */
    private static List<Range> readRanges(LedgerEntry entry) {
        Map<Integer, Range> ranges = new HashMap<>();
        for (LedgerOwner owner : entry.getOwnersList()) {
            for (int index = 0; index < owner.getSlicesCount(); index++) {
                long start = owner.getStartOffsets(index);
                Range range = new Range(
                        owner.getWriterId(), start, start + owner.getRangeLengths(index), owner.getRecordCounts(index));
                Range other = ranges.put(owner.getSlices(index), range);
                if (other != null) {
                    throw new DiscrepancyException("slice %d has two owners, %s and %s"
                            .formatted(owner.getSlices(index), other.writerId(), owner.getWriterId()));
                }
            }
        }
        List<Range> result = new ArrayList<>();
        for (int slice = 0; slice < Math.max(ranges.size(), entry.getSlicesCount()); slice++) {
            Range range = ranges.get(slice);
            if (range == null) {
                throw new DiscrepancyException("slice " + slice + " has no owner");
            }
            if (range.recordCount() > range.end() - range.start()) {
                throw new DiscrepancyException("slice %d has %d records in offsets [%d, %d)"
                        .formatted(slice, range.recordCount(), range.start(), range.end()));
            }
            result.add(range);
        }
        return result;
    }

    private static void checkCounts(@Nullable LedgerEntry previous, LedgerEntry entry, List<Range> ranges) {
        long rowCount = entry.getData().getManifest().getAddedRowCount();
        long deadLetterCount = entry.getDeadLetters().getManifest().getAddedRowCount();
        long recordCount = ranges.stream().mapToLong(Range::recordCount).sum();
        if (recordCount != rowCount + deadLetterCount) {
            throw new DiscrepancyException("its slices have %d records, and its files have %d rows and %d dead letters"
                    .formatted(recordCount, rowCount, deadLetterCount));
        }
        if (previous != null
                && (entry.getTotalRowCount() != previous.getTotalRowCount() + rowCount
                        || entry.getTotalDeadLetterCount() != previous.getTotalDeadLetterCount() + deadLetterCount)) {
            throw new DiscrepancyException(
                    "it adds %d rows and %d dead letters to totals of %d and %d, but its totals are %d and %d"
                            .formatted(
                                    rowCount,
                                    deadLetterCount,
                                    previous.getTotalRowCount(),
                                    previous.getTotalDeadLetterCount(),
                                    entry.getTotalRowCount(),
                                    entry.getTotalDeadLetterCount()));
        }
    }

    private static void checkContinuity(LedgerEntry previous, LedgerEntry entry, List<Range> ranges) {
        List<Range> previousRanges = readRanges(previous);
        if (ranges.size() < previousRanges.size()) {
            throw new DiscrepancyException("slice " + ranges.size() + " has no owner");
        }
        for (int slice = 0; slice < ranges.size(); slice++) {
            long firstOffset =
                    slice < entry.getSlicesCount() ? entry.getSlices(slice).getStartOffset() : 0;
            long expected =
                    slice < previousRanges.size() ? previousRanges.get(slice).end() : firstOffset;
            long start = ranges.get(slice).start();
            if (start != expected) {
                throw new DiscrepancyException("slice %d starts at offset %d, expected %d: %s"
                        .formatted(slice, start, expected, start > expected ? "a gap" : "an overlap"));
            }
        }
    }
}
