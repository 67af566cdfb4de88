package io.epochsink.coordinator.job;

import com.google.common.base.Ascii;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One writer's part in one round: its slices, and the offset at which each must continue.
 *
 * <p>The members' slices are disjoint and complete, so an epoch with one valid report from each member covers every
 * slice exactly once, starting where the previous epoch ended. That holds whatever failure detection concludes.
 */
final class Member {
    final WriterSession session;
    final int index;
    private final int[] slices;
    private final long[] nextOffsets;
    private final List<Long> resumeFingerprints;
    private final boolean hasDeadLetterTable;
    private long reportedEpoch;
    private long logBytes;
    private long maxLogBytes;
    private String sourceError = "";

    Member(WriterSession session, int index, List<Integer> slices, JobState job) {
        this.session = session;
        this.index = index;
        hasDeadLetterTable = !job.getLayout().getDeadLetterDataLocation().isEmpty();
        this.slices = slices.stream().mapToInt(Integer::intValue).toArray();
        nextOffsets = slices.stream()
                .mapToLong(slice -> Jobs.getResumeOffset(job, slice))
                .toArray();
        resumeFingerprints = job.getCommitted().getEndFingerprintsCount() == 0
                ? List.of()
                : slices.stream()
                        .map(slice -> Jobs.getFingerprint(job.getCommitted(), slice))
                        .toList();
        reportedEpoch = job.getCommitted().getEpoch();
    }

    long getReportedEpoch() {
        return reportedEpoch;
    }

    WriterAssignment createAssignment() {
        WriterAssignment.Builder assignment = WriterAssignment.newBuilder()
                .setWriterId(session.writerId)
                .setJoinSequence(session.joinSequence)
                .setMemberIndex(index)
                .addAllResumeFingerprints(resumeFingerprints);
        for (int position = 0; position < slices.length; position++) {
            assignment.addSlices(slices[position]).addResumeOffsets(nextOffsets[position]);
        }
        return assignment.build();
    }

    /** Returns why {@code report} cannot be this member's report of its next epoch, or empty if it can. */
    Optional<String> findDefect(Report report) {
        if (report.getRangesCount() != slices.length) {
            return Optional.of("The report has %d ranges for %d assigned slices"
                    .formatted(report.getRangesCount(), slices.length));
        }
        long recordCount = 0;
        for (int position = 0; position < slices.length; position++) {
            SliceRange range = report.getRanges(position);
            if (range.getSlice() != slices[position] || range.getStartOffset() != nextOffsets[position]) {
                return Optional.of("Range %d starts at offset %d of slice %d, but offset %d of slice %d is expected"
                        .formatted(
                                position,
                                range.getStartOffset(),
                                range.getSlice(),
                                nextOffsets[position],
                                slices[position]));
            }
            if (range.getEndOffset() < range.getStartOffset()
                    || !isValidCount(range.getRecordCount())
                    || range.getRecordCount() > range.getEndOffset() - range.getStartOffset()) {
                return Optional.of("Offsets %d to %d of slice %d cannot hold %d records"
                        .formatted(
                                range.getStartOffset(),
                                range.getEndOffset(),
                                range.getSlice(),
                                range.getRecordCount()));
            }
            recordCount += range.getRecordCount();
        }
        return findFileDefect(report, recordCount);
    }

    void acceptReport(Report report) {
        for (int position = 0; position < slices.length; position++) {
            nextOffsets[position] = report.getRanges(position).getEndOffset();
        }
        reportedEpoch = report.getEpoch();
        logBytes = report.getLogBytes();
        maxLogBytes = report.getMaxLogBytes();
        sourceError = Ascii.truncate(report.getSourceError(), Limits.MAX_TEXT_LENGTH, "...");
    }

    String getSourceError() {
        return sourceError;
    }

    int[] getSlices() {
        return slices.clone();
    }

    void describe(WriterStatus.Builder status) {
        status.setSliceCount(slices.length)
                .setReportedEpoch(reportedEpoch)
                .setLogBytes(logBytes)
                .setMaxLogBytes(maxLogBytes);
    }

    private Optional<String> findFileDefect(Report report, long recordCount) {
        int fileCount = report.getFilesCount() + report.getDeadLetterFilesCount();
        if (fileCount > Limits.MAX_FILES_PER_REPORT) {
            return Optional.of("The report has %d files, more than the limit of %d"
                    .formatted(fileCount, Limits.MAX_FILES_PER_REPORT));
        }
        if (report.getDeadLetterFilesCount() > 0 && !hasDeadLetterTable) {
            return Optional.of("The report has dead_letter_files, but the job has no dead-letter table");
        }
        StagedFileNames validNames = new StagedFileNames(report.getRound(), report.getEpoch(), index);
        Set<String> names = new HashSet<>();
        long rowCount = 0;
        for (List<StagedFile> files : List.of(report.getFilesList(), report.getDeadLetterFilesList())) {
            for (StagedFile file : files) {
                if (!validNames.isValidName(file.getName()) || !names.add(file.getName())) {
                    return Optional.of("A file name is repeated, or is not of the form " + validNames.createName(0));
                }
                if (file.getSizeBytes() <= 0 || !isValidCount(file.getRowCount())) {
                    return Optional.of("File %s has size_bytes %d and row_count %d"
                            .formatted(file.getName(), file.getSizeBytes(), file.getRowCount()));
                }
                rowCount += file.getRowCount();
            }
        }
        return rowCount == recordCount
                ? Optional.empty()
                : Optional.of(
                        "The files have %d rows, but the ranges have %d records".formatted(rowCount, recordCount));
    }

    /** The upper bound keeps the sums of an epoch from overflowing. */
    private static boolean isValidCount(long count) {
        return count >= 0 && count <= Integer.MAX_VALUE;
    }
}
