package io.epochsink.coordinator.job.epoch;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CommitSteps;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LateRowCounts;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.CompletedEpoch;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An epoch from its close until it is saved. */
public final class PendingEpoch {
    public final long number;
    public final long closedNanos;
    public final ReportMemory.Reservation reservation;
    public final DraftReports draft;
    final EpochLimits limits = new EpochLimits();
    private final EventLoop loop;
    private final long scheduledNanos;
    private final long closedUnixMillis;
    private final int memberCount;
    private final SortedMap<Integer, Report> reportsByMember = new TreeMap<>();
    private final EpochTimeline.Builder timeline = EpochTimeline.newBuilder();
    private final Set<List<PartitionValue>> inlinePartitions = new HashSet<>();
    private int reportCount;
    private String lastReporter = "";
    private int stagingMemberCount;
    private boolean hasBacklog;

    private @Nullable PreparedEpoch written;
    private boolean prepared;

    PendingEpoch(
            EventLoop loop, long number, long scheduledNanos, int memberCount, ReportMemory.Reservation reservation) {
        this.reservation = reservation;
        this.loop = loop;
        this.number = number;
        this.scheduledNanos = scheduledNanos;
        this.memberCount = memberCount;
        draft = new DraftReports(memberCount);
        closedNanos = loop.getNanoTime();
        closedUnixMillis = loop.getUnixMillis();
        Duration delay = loop.getElapsed(scheduledNanos);
        timeline.setEpoch(number)
                .setScheduledCloseUnixMs(closedUnixMillis - delay.toMillis())
                .setClosedMicros(getElapsedMicros());
    }

    long getScheduledCloseUnixMillis() {
        return timeline.getScheduledCloseUnixMs();
    }

    /** {@code parts} has the report of each member of {@code group}; the first has the files. */
    public void addReports(MemberGroup group, List<Report> parts) {
        for (int index = 0; index < parts.size(); index++) {
            reportsByMember.put(group.members.get(index).index, parts.get(index));
            limits.addReport(parts.get(index));
            hasBacklog |= parts.get(index).getHasBacklog();
        }
        reportCount += parts.size();
        lastReporter = group.stream.getDescription();
        draft.addReports(group, parts);
        Report report = parts.get(0);
        stagingMemberCount += report.getFilesCount() > 0 ? parts.size() : 0;
        int previousPartitionCount = inlinePartitions.size();
        for (InlineRows rows : report.getInlineRowsList()) {
            inlinePartitions.add(rows.getPartitionList());
            timeline.setInlineBytes(
                    timeline.getInlineBytes() + rows.getContent().size());
        }

        timeline.setReportedMicros(getElapsedMicros())
                .setFileCount(timeline.getFileCount()
                        + report.getFilesCount()
                        + inlinePartitions.size()
                        - previousPartitionCount)
                .setRowCount(timeline.getRowCount() + countDataRows(report));
    }

    /** Returns the description of the process that sent the latest report. */
    String getLastReporter() {
        return lastReporter;
    }

    public boolean isComplete() {
        return reportCount == memberCount;
    }

    public boolean hasBacklog() {
        return hasBacklog;
    }

    /** Returns how many members have shown, by staging a file for this epoch, that the object store works. */
    public int countStagingMembers() {
        return stagingMemberCount;
    }

    /** Returns the reports that have arrived, by member index. */
    Collection<Report> getReports() {
        return reportsByMember.values();
    }

    /** Sums up {@code reports}, which has one report of each member. */
    CompletedEpoch createCompletedEpoch(JobState job, Checkpoint previous, Collection<Report> reports) {
        long[] endOffsets = new long[Jobs.getSliceCount(job)];
        long[] endFingerprints = new long[endOffsets.length];
        BitSet coveredSlices = new BitSet();
        long rowCount = 0;
        long deadLetterCount = 0;
        LateRowCounts.Builder lateRows = previous.getLateRows().toBuilder();
        for (Report report : reports) {
            for (SliceRange range : report.getRangesList()) {
                checkState(
                        !coveredSlices.get(range.getSlice()),
                        "Slice %s has two owners in epoch %s",
                        range.getSlice(),
                        number);
                coveredSlices.set(range.getSlice());
                endOffsets[range.getSlice()] = range.getEndOffset();
                // An empty range can replace the fingerprint of its offset, but never removes it.
                long previousFingerprint = Jobs.getFingerprint(previous, range.getSlice());
                endFingerprints[range.getSlice()] =
                        range.getEndOffset() == range.getStartOffset() && range.getEndFingerprint() == 0
                                ? previousFingerprint
                                : range.getEndFingerprint();
            }
            rowCount += countDataRows(report);
            deadLetterCount += sumRows(report.getDeadLetterFilesList());
            lateRows.setRowCount(lateRows.getRowCount() + Integer.toUnsignedLong(report.getLateRowCount()))
                    .setVeryLateRowCount(
                            lateRows.getVeryLateRowCount() + Integer.toUnsignedLong(report.getVeryLateRowCount()));
        }
        checkState(
                coveredSlices.cardinality() == endOffsets.length,
                "Epoch %s covers %s of %s slices",
                number,
                coveredSlices.cardinality(),
                endOffsets.length);
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .setEpoch(number)
                .setTotalRowCount(previous.getTotalRowCount() + rowCount)
                .setTotalDeadLetterCount(previous.getTotalDeadLetterCount() + deadLetterCount);
        if (lateRows.getRowCount() > 0) {
            checkpoint.setLateRows(lateRows);
        }
        for (long endOffset : endOffsets) {
            checkpoint.addEndOffsets(endOffset);
        }
        if (Arrays.stream(endFingerprints).anyMatch(fingerprint -> fingerprint != 0)) {
            Arrays.stream(endFingerprints).forEach(checkpoint::addEndFingerprints);
        }
        new EpochTimes(job, previous, reports, closedUnixMillis, loop.getUnixMillis()).setTimes(checkpoint);
        return new CompletedEpoch(job, previous, checkpoint.build(), closedUnixMillis, List.copyOf(reports));
    }

    /** Returns the epoch's PREPARED record; null until its manifest and ledger entry are stored. */
    @Nullable
    PreparedEpoch getWritten() {
        return written;
    }

    void markWritten(PreparedEpoch epoch) {
        written = epoch;
        releaseReports();
        timeline.setWrittenMicros(getElapsedMicros());
    }

    void releaseReports() {
        reportsByMember.clear();
        inlinePartitions.clear();
        draft.clear();
        reservation.release();
    }

    boolean isPrepared() {
        return prepared;
    }

    void markPrepared() {
        if (!prepared) {
            prepared = true;
            timeline.setPreparedMicros(getElapsedMicros());
        }
    }

    /** Returns whether {@code checkpoint} is the end of this very epoch, and not of another with the same number. */
    boolean endsAt(Checkpoint checkpoint) {
        return written != null
                && number == checkpoint.getEpoch()
                && written.getCheckpoint().getDigest().equals(checkpoint.getDigest());
    }

    void setCommitSteps(CommitSteps steps) {
        LongUnaryOperator toMicros = millis -> timeline.getClosedMicros() + TimeUnit.MILLISECONDS.toMicros(millis);
        timeline.setRequestStartedMicros(toMicros.applyAsLong(steps.getRequestStartedMs()))
                .setRequestBuiltMicros(toMicros.applyAsLong(steps.getRequestBuiltMs()))
                .setListStoredMicros(toMicros.applyAsLong(steps.getListStoredMs()))
                .setCallSentMicros(toMicros.applyAsLong(steps.getCallSentMs()))
                .setSeenAppliedMicros(toMicros.applyAsLong(steps.getSeenAppliedMs()));
    }

    EpochTimeline.Builder completeTimeline() {
        markPrepared();
        return timeline.setSavedMicros(getElapsedMicros());
    }

    private long getElapsedMicros() {
        return TimeUnit.NANOSECONDS.toMicros(loop.getNanoTime() - scheduledNanos);
    }

    private static long countDataRows(Report report) {
        long rowCount = sumRows(report.getFilesList());
        for (InlineRows rows : report.getInlineRowsList()) {
            rowCount += rows.getRowCount();
        }
        return rowCount;
    }

    private static long sumRows(List<StagedFile> files) {
        long rowCount = 0;
        for (StagedFile file : files) {
            rowCount += file.getRowCount();
        }
        return rowCount;
    }
}
