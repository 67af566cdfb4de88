package io.epochsink.coordinator.job.membership;

import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeyUpdate;
import io.epochsink.protocol.v1.RecordSelection;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.KeyHistories;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Checks that a group has dropped records only as its job permits, and has compared them with the keys of the previous epoch. */
final class SelectionValidator {
    private final JobSpec spec;

    /** For each slice of the group, at the end of its last report. Empty without deduplication. */
    private final Map<Integer, KeyHistory> historiesBySlice = new HashMap<>();

    SelectionValidator(JobState job, List<Member> members) {
        spec = job.getSpec();
        if (spec.hasDeduplication()) {
            for (Member member : members) {
                for (int slice : member.getSlices()) {
                    historiesBySlice.put(slice, KeyHistories.getHistory(job.getCommitted(), slice));
                }
            }
        }
    }

    Optional<String> findValidationError(Report report) {
        RecordSelection selection = report.getSelection();
        if (!isValidCount(selection.getFilteredCount(), spec.getExpressions().hasFilter())
                || !isValidCount(selection.getDuplicateCount(), spec.hasDeduplication())) {
            return Optional.of("The job's spec does not permit filtered_count %d and duplicate_count %d"
                    .formatted(selection.getFilteredCount(), selection.getDuplicateCount()));
        }
        Set<Integer> updatedSlices = new HashSet<>();
        long keyCount = 0;
        for (KeyUpdate update : selection.getKeyUpdatesList()) {
            KeyHistory current = update.getCurrent();
            long addedCount = current.getEndIndex() - update.getPrevious().getEndIndex();
            if (!Objects.equals(update.getPrevious(), historiesBySlice.get(update.getSlice()))
                    || !updatedSlices.add(update.getSlice())
                    || current.getLastFile().getEpoch() != report.getEpoch()
                    || !Member.isValidCount(addedCount)
                    || current.getFirstIndex() < update.getPrevious().getFirstIndex()
                    || current.getFirstIndex() >= current.getEndIndex()) {
                return Optional.of(
                        "The key update of slice " + update.getSlice() + " does not continue its previous epoch");
            }
            keyCount += addedCount;
        }
        if (!spec.hasDeduplication()) {
            return Optional.empty();
        }
        long rowCount = report.getFilesList().stream()
                        .mapToLong(StagedFile::getRowCount)
                        .sum()
                + report.getInlineRowsList().stream()
                        .mapToLong(InlineRows::getRowCount)
                        .sum();
        return keyCount == rowCount
                ? Optional.empty()
                : Optional.of("The report has %d rows, but adds %d keys".formatted(rowCount, keyCount));
    }

    void acceptReport(Report report) {
        report.getSelection()
                .getKeyUpdatesList()
                .forEach(update -> historiesBySlice.put(update.getSlice(), update.getCurrent()));
    }

    private static boolean isValidCount(long count, boolean isEnabled) {
        return isEnabled ? Member.isValidCount(count) : count == 0;
    }
}
