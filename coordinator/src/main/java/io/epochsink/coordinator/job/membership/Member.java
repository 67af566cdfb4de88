package io.epochsink.coordinator.job.membership;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.BacklogStatus;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.SourceCoverage;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One writer's part in one round: its slices, and the offset at which each must continue.
 *
 * <p>The members' slices are disjoint and complete, so an epoch with one valid report from each member covers every
 * slice exactly once, starting where the previous epoch ended. That holds whatever failure detection concludes.
 */
public final class Member {
    public final RegisteredWriter session;
    public final int index;
    private final int[] slices;
    private final long[] nextOffsets;
    private final List<Long> resumeFingerprints;
    private long reportedEpoch;
    private long logBytes;
    private long maxLogBytes;
    /** The sum of the slices' ends in the source. It can overflow, so only its difference from another sum is valid. */
    private long sourceEndSum;

    private boolean isSourceEndKnown;
    private String sourceError = "";

    public Member(RegisteredWriter session, int index, List<Integer> slices, JobState job) {
        this.session = session;
        this.index = index;
        this.slices = slices.stream().mapToInt(Integer::intValue).toArray();
        nextOffsets = slices.stream()
                .mapToLong(slice -> Jobs.getResumeOffset(job, slice))
                .toArray();
        sourceEndSum = Arrays.stream(nextOffsets).sum();
        List<Long> fingerprints = slices.stream()
                .map(slice -> Jobs.getResumeFingerprint(job, slice))
                .toList();
        resumeFingerprints = fingerprints.stream().allMatch(fingerprint -> fingerprint == 0) ? List.of() : fingerprints;
        reportedEpoch = job.getCommitted().getEpoch();
    }

    long getReportedEpoch() {
        return reportedEpoch;
    }

    public WriterAssignment createAssignment() {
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

    /** Returns why {@code report} cannot be this member's part of the report of its next epoch, or empty if it can. */
    Optional<String> findValidationError(Report report) {
        if (!report.getWriterId().equals(session.writerId)) {
            return Optional.of(
                    "The report of writer " + session.writerId + " is not at its index in Align.assignments");
        }
        if (report.getRangesCount() != slices.length) {
            return Optional.of("The report has %d ranges for %d assigned slices"
                    .formatted(report.getRangesCount(), slices.length));
        }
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
        }
        return Optional.empty();
    }

    void acceptReport(Report report) {
        checkState(
                report.getEpoch() == reportedEpoch + 1,
                "Writer %s reports epoch %s after epoch %s",
                session.writerId,
                report.getEpoch(),
                reportedEpoch);
        for (int position = 0; position < slices.length; position++) {
            nextOffsets[position] = report.getRanges(position).getEndOffset();
        }
        reportedEpoch = report.getEpoch();
        SourceCoverage coverage = report.getCoverage();
        recordSourceEnd(
                Arrays.stream(nextOffsets).sum() + coverage.getRemainingOffsetCount(),
                !coverage.getIsEndUnknown() && (coverage.hasCoveredUnixMs() || coverage.getRemainingOffsetCount() > 0));
        logBytes = report.getLogBytes();
        maxLogBytes = report.getMaxLogBytes();
        sourceError = Ascii.truncate(report.getSourceError(), Limits.MAX_TEXT_LENGTH, "...");
    }

    public void recordBacklog(BacklogStatus status, JobState job) {
        if (status.getSavedEpoch() == job.getCommitted().getEpoch()) {
            recordSourceEnd(sumSavedOffsets(job) + status.getUnsavedOffsetCount(), !status.getIsEndUnknown());
        }
        logBytes = status.getLogBytes();
        maxLogBytes = status.getMaxLogBytes();
        sourceError = Ascii.truncate(status.getSourceError(), Limits.MAX_TEXT_LENGTH, "...");
    }

    /** Returns the offsets from the committed epoch of {@code job} to the ends of this member's slices, if those are known. */
    public OptionalLong findUnsavedOffsetCount(JobState job) {
        return isSourceEndKnown || slices.length == 0
                ? OptionalLong.of(Math.max(0, sourceEndSum - sumSavedOffsets(job)))
                : OptionalLong.empty();
    }

    /** A report can be older than a backlog status that was sent during its upload. */
    private void recordSourceEnd(long endSum, boolean isKnown) {
        sourceEndSum += Math.max(0, endSum - sourceEndSum);
        isSourceEndKnown = isKnown;
    }

    private long sumSavedOffsets(JobState job) {
        return Arrays.stream(slices)
                .mapToLong(slice -> Jobs.getResumeOffset(job, slice))
                .sum();
    }

    public String getSourceError() {
        return sourceError;
    }

    public int[] getSlices() {
        return slices.clone();
    }

    public void populateStatus(WriterStatus.Builder status) {
        status.setSliceCount(slices.length)
                .setReportedEpoch(reportedEpoch)
                .setLogBytes(logBytes)
                .setMaxLogBytes(maxLogBytes);
    }

    /** The upper bound keeps the sums of an epoch from overflowing. */
    static boolean isValidCount(long count) {
        return count >= 0 && count <= Integer.MAX_VALUE;
    }
}
