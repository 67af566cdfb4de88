package io.epochsink.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.load.JobLoad;

/** What a job's commits tell readers besides the rows; see docs/reading-tables.md. */
final class MetadataCheck {
    private final JobHistory job;
    private final JobLoad load;
    private final Violations violations;

    MetadataCheck(JobHistory job, Violations violations) {
        this.job = job;
        this.load = job.getLoad();
        this.violations = violations;
    }

    void checkCommits() {
        checkRequestSizes();
        checkWatermarks();
        new SourceTimeCheck(job, violations).checkEpochs();
    }

    /** No request, applied or not, holds more epochs of the job than max_snapshots_per_request. */
    private void checkRequestSizes() {
        for (CommitCall call : job.getCalls()) {
            long epochCount = call.snapshots().stream()
                    .filter(snapshot -> snapshot.findEpoch(load.name()).isPresent())
                    .count();
            if (epochCount > load.maxEpochsPerRequest()) {
                violations.addViolation(
                        Promise.METADATA,
                        load.name(),
                        "the request received at %d us holds %d epochs; the limit is %d",
                        call.receivedMicros(),
                        epochCount,
                        load.maxEpochsPerRequest());
            }
        }
    }

    /** The request that adds an epoch sets the job's watermark property to that epoch and to the exact totals. */
    private void checkWatermarks() {
        long deadLetterCount = 0;
        for (CommittedEpoch epoch : job.getEpochs()) {
            long[] startOffsets = job.getEndOffsets(epoch.epoch() - 1);
            long recordCount = 0;
            for (int slice = 0; slice < startOffsets.length; slice++) {
                recordCount += epoch.endOffsets()[slice];
                deadLetterCount += load.streamBadOffsets(slice, startOffsets[slice], epoch.endOffsets()[slice])
                        .count();
            }
            if (job.isLastOfRequest(epoch)) {
                checkWatermark(epoch, recordCount - deadLetterCount, deadLetterCount);
            }
        }
    }

    private void checkWatermark(CommittedEpoch epoch, long rowCount, long deadLetterCount) {
        JsonNode watermark = epoch.call().parseWatermark(load.name());
        if (watermark.path("epoch").asLong() != epoch.epoch()
                || watermark.path("row_count").asLong() != rowCount
                || watermark.path("dead_letter_count").asLong() != deadLetterCount) {
            violations.addViolation(
                    Promise.METADATA,
                    load.name(),
                    "the commit of epoch %d sets the watermark %s, expected %d rows and %d dead letters",
                    epoch.epoch(),
                    watermark.isMissingNode() ? "{}" : watermark,
                    rowCount,
                    deadLetterCount);
        }
    }
}
