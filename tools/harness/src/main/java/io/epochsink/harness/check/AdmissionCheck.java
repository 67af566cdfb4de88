package io.epochsink.harness.check;

import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.Round;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.history.WriterEvent.Align;
import io.epochsink.harness.history.WriterEvent.Join;
import io.epochsink.harness.history.WriterEvent.Report;
import io.epochsink.harness.history.WriterEvent.Writer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** P8: a writer takes part only in rounds that it joined before their assignment was made. */
final class AdmissionCheck {
    private final JobHistory job;
    private final String jobName;
    private final long skewMicros;
    private final Violations violations;

    private record JoinId(Writer writer, long sequence) {}

    AdmissionCheck(JobHistory job, long skewMicros, Violations violations) {
        this.job = job;
        this.jobName = job.getLoad().name();
        this.skewMicros = skewMicros;
        this.violations = violations;
    }

    void checkAdmissions() {
        Map<JoinId, Long> firstJoinMicros = new HashMap<>();
        for (Join join : job.getEvents(Join.class)) {
            firstJoinMicros.putIfAbsent(new JoinId(join.writer(), join.sequence()), join.timeMicros());
        }
        for (Round round : job.getRounds()) {
            checkJoinTimes(round, firstJoinMicros);
            checkAssignment(round);
        }
        checkReporters();
    }

    /** The assignment is final before the first Align is sent, so every member's Join precedes that Align. */
    private void checkJoinTimes(Round round, Map<JoinId, Long> firstJoinMicros) {
        for (Align align : round.aligns()) {
            Long joinMicros = firstJoinMicros.get(new JoinId(align.writer(), align.sequence()));
            if (joinMicros == null || joinMicros - skewMicros > round.getFirstAlignMicros()) {
                violations.addViolation(
                        Promise.P8,
                        jobName,
                        "%s was admitted to round %s, which aligned at %d us, but its Join %d was %s",
                        align.writer(),
                        round.id(),
                        round.getFirstAlignMicros(),
                        align.sequence(),
                        joinMicros == null ? "never sent" : "first sent at " + joinMicros + " us");
            }
        }
    }

    private void checkAssignment(Round round) {
        Map<Integer, Writer> owners = new HashMap<>();
        for (Align align : round.aligns()) {
            if (align.resumeEpoch() != round.getResumeEpoch()) {
                violations.addViolation(
                        Promise.P6,
                        jobName,
                        "round %s told %s to resume at epoch %d, and another member at %d",
                        round.id(),
                        align.writer(),
                        align.resumeEpoch(),
                        round.getResumeEpoch());
            }
            for (int slice : align.slices()) {
                Writer otherOwner = owners.put(slice, align.writer());
                if (otherOwner != null && !otherOwner.equals(align.writer())) {
                    violations.addViolation(
                            Promise.P5,
                            jobName,
                            "round %s assigned slice %d to both %s and %s",
                            round.id(),
                            slice,
                            otherOwner,
                            align.writer());
                }
            }
        }
    }

    private void checkReporters() {
        Map<Writer, Align> lastAligns = new HashMap<>();
        for (WriterEvent event : job.getEvents()) {
            if (event instanceof Align align) {
                lastAligns.put(align.writer(), align);
            } else if (event instanceof Report report) {
                Align align = lastAligns.get(report.writer());
                if (align == null
                        || !align.round().equals(report.round())
                        || !Arrays.equals(align.slices(), report.slices())) {
                    violations.addViolation(
                            Promise.P8,
                            jobName,
                            "%s reported slices %s of epoch %d in round %s without having been assigned them",
                            report.writer(),
                            Arrays.toString(report.slices()),
                            report.epoch(),
                            report.round());
                }
            }
        }
    }
}
