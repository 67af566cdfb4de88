package io.epochsink.harness.check;

import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.Round;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.history.WriterEvent.Align;
import io.epochsink.harness.history.WriterEvent.GroupOffsets;
import io.epochsink.harness.history.WriterEvent.Report;
import io.epochsink.harness.history.WriterEvent.Saved;
import io.epochsink.harness.history.WriterEvent.Writer;
import java.util.List;
import java.util.Optional;

/** Compares what the writers of one job reported and were told with the epochs that the catalog applied. */
final class EpochCheck {
    private final JobHistory job;
    private final String jobName;
    private final long skewMicros;
    private final long endMicros;
    private final Violations violations;

    EpochCheck(JobHistory job, long skewMicros, long endMicros, Violations violations) {
        this.endMicros = endMicros;
        this.job = job;
        this.jobName = job.getLoad().name();
        this.skewMicros = skewMicros;
        this.violations = violations;
    }

    /** P1: no writer is told that an epoch is saved before the table has it, with the same offsets. */
    void checkAcknowledgements() {
        for (Saved saved : job.getEvents(Saved.class)) {
            checkCommittedPosition(Promise.P1, saved, saved.epoch(), saved.slices(), saved.endOffsets());
        }
    }

    /** P1: nothing is acknowledged to Kafka before the table has it. */
    void checkGroupOffsets() {
        long epoch = 0;
        for (GroupOffsets group : job.getEvents(GroupOffsets.class)) {
            while (getAppliedMicros(epoch + 1) - skewMicros <= group.timeMicros()) {
                epoch++;
            }
            long[] endOffsets = job.getEndOffsets(epoch);
            for (int index = 0; index < group.slices().length; index++) {
                int slice = group.slices()[index];
                if (group.offsets()[index] > endOffsets[slice] && group.timeMicros() + skewMicros <= endMicros) {
                    violations.addViolation(
                            Promise.P1,
                            jobName,
                            "at %d us the consumer group had offset %d of slice %d, but the committed epochs ended at %d",
                            group.timeMicros(),
                            group.offsets()[index],
                            slice,
                            endOffsets[slice]);
                }
            }
        }
    }

    /** P5: before an epoch was applied, one owner had reported each slice, from where the previous epoch ended. */
    void checkOwnership() {
        int sliceCount = 0;
        for (CommittedEpoch epoch : job.getEpochs()) {
            sliceCount = Math.max(sliceCount, job.countRequiredSlices(epoch.reports()));
            Writer[] owners = new Writer[job.getLoad().getSliceCount()];
            long[] previousEndOffsets = job.getEndOffsets(epoch.epoch() - 1);
            for (Report report : epoch.reports()) {
                if (report.timeMicros() - skewMicros <= epoch.call().appliedMicros()) {
                    checkReport(report, owners, previousEndOffsets);
                }
            }
            for (int slice = 0; slice < sliceCount; slice++) {
                if (owners[slice] == null) {
                    violations.addViolation(
                            Promise.P5,
                            jobName,
                            "epoch %d was committed without a report for slice %d",
                            epoch.epoch(),
                            slice);
                    break;
                }
            }
        }
    }

    /** P6: a round resumes exactly after the last committed epoch, at that epoch's offsets. */
    void checkResumption() {
        List<Round> rounds = job.getRounds();
        for (int index = 0; index < rounds.size(); index++) {
            Round round = rounds.get(index);
            for (Align align : round.aligns()) {
                checkCommittedPosition(Promise.P6, align, align.resumeEpoch() - 1, align.slices(), align.offsets());
            }
            long appliedMicros = getAppliedMicros(round.getResumeEpoch());
            if (round.getFirstAlignMicros() - skewMicros > appliedMicros
                    && !isOvertaken(round, rounds.subList(0, index))) {
                violations.addViolation(
                        Promise.P6,
                        jobName,
                        "round %s resumes at epoch %d, which was already committed",
                        round.id(),
                        round.getResumeEpoch());
            }
        }
    }

    /** Returns whether the round's Aligns were so late that a newer round, or a newer cluster, aligned first. */
    private static boolean isOvertaken(Round round, List<Round> earlierAligned) {
        int clusterIndex = earlierAligned.stream()
                .map(Round::getClusterUuid)
                .distinct()
                .toList()
                .indexOf(round.getClusterUuid());
        long clusterCount =
                earlierAligned.stream().map(Round::getClusterUuid).distinct().count();
        return earlierAligned.stream().anyMatch(round::precedes)
                || (clusterIndex >= 0 && clusterIndex < clusterCount - 1);
    }

    /** P7: logs stay within their limit. */
    void checkLogSizes(long maxLogBytes) {
        for (Report report : job.getEvents(Report.class)) {
            if (report.logBytes() > maxLogBytes) {
                violations.addViolation(
                        Promise.P7,
                        jobName,
                        "the log of %s held %d bytes at epoch %d; the limit is %d",
                        report.writer(),
                        report.logBytes(),
                        report.epoch(),
                        maxLogBytes);
            }
        }
    }

    /** By the end of the run, the committed epochs cover every event. */
    void checkCompletion() {
        long[] endOffsets = job.getEndOffsets(Long.MAX_VALUE);
        for (int slice = 0; slice < endOffsets.length; slice++) {
            long eventCount = job.getLoad().countEvents(slice);
            if (endOffsets[slice] != eventCount) {
                violations.addViolation(
                        Promise.LIVENESS,
                        jobName,
                        "the committed epochs end at offset %d of slice %d, which has %d events",
                        endOffsets[slice],
                        slice,
                        eventCount);
                return;
            }
        }
    }

    private long getAppliedMicros(long epoch) {
        return job.findEpoch(epoch).map(found -> found.call().appliedMicros()).orElse(Long.MAX_VALUE);
    }

    private void checkReport(Report report, Writer[] owners, long[] previousEndOffsets) {
        for (int index = 0; index < report.slices().length; index++) {
            int slice = report.slices()[index];
            if (owners[slice] != null && !owners[slice].equals(report.writer())) {
                violations.addViolation(
                        Promise.P5,
                        jobName,
                        "slice %d of epoch %d has two owners in round %s: %s and %s",
                        slice,
                        report.epoch(),
                        report.round(),
                        owners[slice],
                        report.writer());
            }
            owners[slice] = report.writer();
            if (report.startOffsets()[index] != previousEndOffsets[slice]) {
                violations.addViolation(
                        Promise.P5,
                        jobName,
                        "slice %d of epoch %d starts at offset %d, but the previous epoch ends at %d",
                        slice,
                        report.epoch(),
                        report.startOffsets()[index],
                        previousEndOffsets[slice]);
            }
        }
    }

    /** Checks that when {@code event} told its writer so, {@code epoch} was committed and ended at {@code offsets}. */
    private void checkCommittedPosition(Promise promise, WriterEvent event, long epoch, int[] slices, long[] offsets) {
        if (event.timeMicros() + skewMicros > endMicros) {
            return;
        }
        Optional<Long> appliedMicros =
                job.findEpoch(epoch).map(found -> found.call().appliedMicros());
        if (epoch > 0 && appliedMicros.orElse(Long.MAX_VALUE) - skewMicros > event.timeMicros()) {
            violations.addViolation(
                    promise,
                    jobName,
                    "%s was told at %d us that epoch %d is committed, but the catalog %s",
                    event.writer(),
                    event.timeMicros(),
                    epoch,
                    appliedMicros.map(time -> "applied it at " + time + " us").orElse("never applied it"));
            return;
        }
        long[] endOffsets = job.getEndOffsets(epoch);
        for (int index = 0; index < slices.length; index++) {
            if (offsets[index] != endOffsets[slices[index]]) {
                violations.addViolation(
                        promise,
                        jobName,
                        "%s was told that epoch %d ends at offset %d of slice %d, but the committed epoch ends at %d",
                        event.writer(),
                        epoch,
                        offsets[index],
                        slices[index],
                        endOffsets[slices[index]]);
                return;
            }
        }
    }
}
