package io.epochsink.harness.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.WallClock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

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
        checkSourceTimes();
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
            if (isLastOfRequest(epoch)) {
                checkWatermark(epoch, recordCount - deadLetterCount, deadLetterCount);
            }
        }
    }

    /** The source-time watermark never moves back, and never passes an unsaved event of a slice that is not idle. */
    private void checkSourceTimes() {
        Instant previousTime = Instant.MIN;
        for (CommittedEpoch epoch : job.getEpochs()) {
            Instant time = findSourceTime(epoch).orElse(Instant.MIN);
            if (time.isBefore(previousTime)) {
                violations.addViolation(
                        Promise.METADATA,
                        load.name(),
                        "epoch %d moves the source time back from %s to %s",
                        epoch.epoch(),
                        previousTime,
                        time);
            } else if (time.isAfter(previousTime)) {
                checkUnsavedEvents(epoch, time);
            }
            previousTime = time;
        }
    }

    private boolean isLastOfRequest(CommittedEpoch epoch) {
        return job.findEpoch(epoch.epoch() + 1)
                .filter(next -> next.call().equals(epoch.call()))
                .isEmpty();
    }

    private void checkWatermark(CommittedEpoch epoch, long rowCount, long deadLetterCount) {
        String text = epoch.call().properties().getOrDefault("epochsink.watermark." + load.name(), "{}");
        JsonNode watermark = parseJson(text);
        if (watermark.path("epoch").asLong() != epoch.epoch()
                || watermark.path("row_count").asLong() != rowCount
                || watermark.path("dead_letter_count").asLong() != deadLetterCount) {
            violations.addViolation(
                    Promise.METADATA,
                    load.name(),
                    "the commit of epoch %d sets the watermark %s, expected %d rows and %d dead letters",
                    epoch.epoch(),
                    text,
                    rowCount,
                    deadLetterCount);
        }
    }

    private Optional<Instant> findSourceTime(CommittedEpoch epoch) {
        return epoch.call().snapshots().stream()
                .filter(snapshot -> snapshot.findEpoch(load.name()).orElse(0) == epoch.epoch())
                .flatMap(snapshot ->
                        Optional.ofNullable(snapshot.summary().get("epochsink.source-time." + load.name())).stream())
                .map(Instant::parse)
                .findFirst();
    }

    private void checkUnsavedEvents(CommittedEpoch epoch, Instant sourceTime) {
        long sourceMicros = ChronoUnit.MICROS.between(Instant.EPOCH, sourceTime);
        for (int slice = 0; slice < load.getSliceCount(); slice++) {
            long offset = epoch.endOffsets()[slice];
            long eventMicros = load.model().getScheduledMicros(slice, offset);
            if (eventMicros < sourceMicros && !followsIdlePeriod(slice, offset)) {
                violations.addViolation(
                        Promise.METADATA,
                        load.name(),
                        "epoch %d has the source time %s, but offset %d of slice %d is %d us older and unsaved",
                        epoch.epoch(),
                        sourceTime,
                        offset,
                        slice,
                        sourceMicros - eventMicros);
                return;
            }
        }
    }

    /** A job may have run for any time before the first event of a slice. */
    private boolean followsIdlePeriod(int slice, long offset) {
        return offset == 0
                || load.model().getScheduledMicros(slice, offset) - load.model().getScheduledMicros(slice, offset - 1)
                        >= WallClock.toMicros(load.idleSliceTimeout());
    }

    private static JsonNode parseJson(String text) {
        try {
            return Json.MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            return Json.MAPPER.missingNode();
        }
    }
}
