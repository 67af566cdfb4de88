package io.epochsink.coordinator.job.membership;

import com.google.common.collect.Iterables;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.StagingStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A staging group: the members of one process that share their files and their report for the whole round. A writer that
 * does not support groups is a group of one.
 */
public final class MemberGroup {
    /** Lets a group of few writers stage a file for each of 4,096 buckets. */
    private static final int MIN_GROUP_FILE_LIMIT = 5_000;

    public final WriterStream stream;
    public final List<Member> members;
    /** Whether the Align had {@code is_group}, so that the group gets a budget and sends {@link StagingStatus}. */
    public final boolean isDeclared;

    private final boolean hasDeadLetterTable;

    private StagingStep step = StagingStep.STAGING_STEP_UNSPECIFIED;

    private List<Member> blockedMembers = List.of();
    private long lastAdvanceNanos;
    private long lastStatusNanos;
    private boolean isThrottled;
    /** The time from the close of the reported epoch until its report arrived. */
    public Duration reportDelay = Duration.ZERO;

    public MemberGroup(WriterStream stream, List<Member> members, boolean isDeclared, JobState job, long nowNanos) {
        this.stream = stream;
        this.members = members;
        this.isDeclared = isDeclared;
        hasDeadLetterTable = !job.getLayout().getDeadLetterDataLocation().isEmpty();

        lastAdvanceNanos = nowNanos;
    }

    public long getReportedEpoch() {
        return members.get(0).getReportedEpoch();
    }

    /** Returns the limit of a report's files, with its dead-letter file. */
    public int getMaxFileCount() {
        return Math.max(Limits.MAX_FILES_PER_REPORT * members.size(), isDeclared ? MIN_GROUP_FILE_LIMIT : 0);
    }

    /** Returns why {@code report} cannot be this group's report of its next epoch, or empty if it can. */
    public Optional<String> findValidationError(Report report, FileBudget budget) {
        if (report.getPeerReportsCount() != members.size() - 1) {
            return Optional.of("The report has %d peer_reports for a group of %d writers"
                    .formatted(report.getPeerReportsCount(), members.size()));
        }
        long recordCount = 0;
        for (int index = 0; index < members.size(); index++) {
            Report part = index == 0 ? report : report.getPeerReports(index - 1);
            Optional<String> error = members.get(index).findValidationError(part);
            if (error.isPresent()) {
                return error;
            }
            if (index > 0
                    && part.getFilesCount()
                                    + part.getDeadLetterFilesCount()
                                    + part.getInlineRowsCount()
                                    + part.getPeerReportsCount()
                            > 0) {
                return Optional.of(
                        "The peer report of writer " + part.getWriterId() + " has files, inline_rows or peer_reports");
            }
            for (SliceRange range : part.getRangesList()) {
                recordCount += range.getRecordCount();
            }
        }
        long inlineBytes = 0;
        for (InlineRows rows : report.getInlineRowsList()) {
            recordCount -= Integer.toUnsignedLong(rows.getRowCount());
            inlineBytes += Integer.toUnsignedLong(rows.getUncompressedBytes())
                    + rows.getContent().size();
        }
        if (inlineBytes > budget.getMaxInlineBytes() || report.getInlineRowsCount() > budget.getMaxFileCount()) {
            return Optional.of(
                    "The report has %d inline_rows of %d bytes, but max_file_count is %d and max_inline_bytes is %d"
                            .formatted(
                                    report.getInlineRowsCount(),
                                    inlineBytes,
                                    budget.getMaxFileCount(),
                                    budget.getMaxInlineBytes()));
        }
        return findFileError(report, recordCount);
    }

    /** Advances the members past a valid report. Returns a report for each member; the first has the files. */
    public List<Report> acceptReport(Report report) {
        List<Report> parts = splitReport(report);

        for (int index = 0; index < members.size(); index++) {
            members.get(index).acceptReport(parts.get(index));
        }
        step = StagingStep.STAGING_STEP_UNSPECIFIED;
        blockedMembers = List.of();
        return parts;
    }

    /** Returns a report for each member; the first has the files. */
    public List<Report> splitReport(Report report) {
        List<Report> parts = new ArrayList<>(members.size());
        parts.add(report.toBuilder().clearPeerReports().build());
        for (Report peer : report.getPeerReportsList()) {
            parts.add(peer.toBuilder()
                    .setRound(report.getRound())
                    .setEpoch(report.getEpoch())
                    .build());
        }
        return parts;
    }

    public void recordStatus(StagingStatus status, long nowNanos) {
        step = status.getStep();
        lastStatusNanos = nowNanos;
        isThrottled = status.getIsThrottled();
        Set<String> blockedWriterIds = Set.copyOf(status.getBlockedWriterIdsList());
        blockedMembers = members.stream()
                .filter(member -> blockedWriterIds.contains(member.session.writerId))
                .toList();
        if (status.getIsAdvancing()) {
            lastAdvanceNanos = nowNanos;
        }
    }

    /** Returns when the group last said that its staging advances, or when it was aligned. */
    long getLastAdvanceNanos() {
        return lastAdvanceNanos;
    }

    /** Returns the step of the unreported epoch, if the group has sent it. */
    StagingStep getStep() {
        return step;
    }

    boolean hasBlockedMembers() {
        return !blockedMembers.isEmpty();
    }

    /** Returns the members that can be the cause of a missing report: those that the group has named, or else all. */
    List<Member> listSuspects() {
        return hasBlockedMembers() ? blockedMembers : members;
    }

    long getLastStatusNanos() {
        return lastStatusNanos;
    }

    boolean isThrottled() {
        return isThrottled && waitsForStorage();
    }

    /** A queued epoch waits for the memory that other jobs' unstored files hold. */
    boolean waitsForStorage() {
        return step == StagingStep.STAGING_STEP_UPLOADING || step == StagingStep.STAGING_STEP_QUEUED;
    }

    boolean mayWaitForStorage() {
        return step != StagingStep.STAGING_STEP_READING_LOGS && step != StagingStep.STAGING_STEP_ENCODING;
    }

    private Optional<String> findFileError(Report report, long recordCount) {
        int fileCount = report.getFilesCount() + report.getDeadLetterFilesCount();
        if (fileCount > getMaxFileCount()) {
            return Optional.of(
                    "The report has %d files, more than the limit of %d".formatted(fileCount, getMaxFileCount()));
        }
        if (report.getDeadLetterFilesCount() > 0 && !hasDeadLetterTable) {
            return Optional.of("The report has dead_letter_files, but the job has no dead-letter table");
        }
        StagedFileNames validNames = new StagedFileNames(report.getRound(), report.getEpoch(), members.get(0).index);
        Set<String> names = new HashSet<>();
        long rowCount = 0;
        for (StagedFile file : Iterables.concat(report.getFilesList(), report.getDeadLetterFilesList())) {
            if (!validNames.isValidName(file.getName()) || !names.add(file.getName())) {
                return Optional.of("A file name is repeated, or is not of the form " + validNames.createName(0));
            }
            if (file.getSizeBytes() <= 0 || !Member.isValidCount(file.getRowCount())) {
                return Optional.of("File %s has size_bytes %d and row_count %d"
                        .formatted(file.getName(), file.getSizeBytes(), file.getRowCount()));
            }
            rowCount += file.getRowCount();
        }
        return rowCount == recordCount
                ? Optional.empty()
                : Optional.of(
                        "The files have %d rows, but the ranges have %d records".formatted(rowCount, recordCount));
    }
}
