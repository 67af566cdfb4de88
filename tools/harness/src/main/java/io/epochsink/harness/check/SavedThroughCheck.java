package io.epochsink.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import io.epochsink.sources.options.GeneratorOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Every record that had reached the source by a job's saved-through time is in the commit that states that time. */
public final class SavedThroughCheck {
    /** Once a job has saved all events, its saved-through time is at most this long before the last one. */
    private static final Duration MAX_FINAL_LAG = Duration.ofSeconds(30);

    private final JobHistory job;
    private final JobLoad load;
    private final long skewMicros;
    private final Violations violations;
    private final SourceOffsets source;

    private SavedThroughCheck(JobHistory job, Duration maxClockSkew, Violations violations) {
        this.job = job;
        this.load = job.getLoad();
        this.skewMicros = WallClock.toMicros(maxClockSkew);
        this.violations = violations;
        this.source = new SourceOffsets(job);
    }

    /** {@code isRequired} is false if processes of a release without that time took part in the run. */
    public static List<Violation> checkTimes(RunHistory history, Duration maxClockSkew, boolean isRequired) {
        var violations = new Violations();
        for (JobHistory job : history.jobs()) {
            var check = new SavedThroughCheck(job, maxClockSkew, violations);
            check.checkEpochs(isRequired);
        }
        history.callsByTable()
                .forEach((table, calls) -> checkTable(table, history.getJobsOfTable(table), calls, violations));
        return violations.toList();
    }

    private void checkEpochs(boolean isRequired) {
        Instant previousTime = Instant.MIN;
        for (CommittedEpoch epoch :
                job.getEpochs().stream().filter(job::isLastOfRequest).toList()) {
            Instant time = readTime(epoch.call().parseWatermark(load.name()));
            if (time.isAfter(Instant.MIN)) {
                checkSavedOffsets(epoch, time);
            }
            if (isRequired && time.isBefore(previousTime) && !job.mayResetTimes(epoch)) {
                addViolation(epoch.epoch(), time, "the previous one had " + previousTime);
            }
            Instant sourceTime = SourceTimeCheck.findSourceTime(job, epoch.call(), epoch.snapshot())
                    .orElse(Instant.MIN);
            if (isRequired && sourceTime.isAfter(time)) {
                addViolation(epoch.epoch(), time, "its source time is " + sourceTime);
            }
            previousTime = time;
        }
        GeneratorOptions options = load.model().getOptions();
        Instant endTime = options.startTime().plus(options.duration().orElseThrow());
        if (isRequired && previousTime.isBefore(endTime.minus(MAX_FINAL_LAG))) {
            addViolation(job.getEpochs().size(), previousTime, "it is the last, and the events end at " + endTime);
        }
    }

    private void checkSavedOffsets(CommittedEpoch epoch, Instant time) {
        long micros = ChronoUnit.MICROS.between(Instant.EPOCH, time) - skewMicros;
        if (micros > epoch.call().appliedMicros()) {
            addViolation(epoch.epoch(), time, "it was committed earlier");
            return;
        }
        long[] sourceEnds = source.getEndOffsets(micros);
        IntStream.range(0, job.countInputSlices(epoch))
                .filter(slice -> epoch.endOffsets()[slice] < sourceEnds[slice])
                .findFirst()
                .ifPresent(slice -> addViolation(
                        epoch.epoch(),
                        time,
                        "slice %d then had %d events, of which %d are saved"
                                .formatted(slice, sourceEnds[slice], epoch.endOffsets()[slice])));
    }

    private static void checkTable(String table, List<JobHistory> jobs, List<CommitCall> calls, Violations violations) {
        Map<String, Instant> timesByJob = new HashMap<>();
        for (CommitCall call : JobHistory.selectAppliedCalls(calls)) {
            Map<String, Instant> previousTimes = Map.copyOf(timesByJob);
            for (JobHistory job : jobs) {
                JsonNode watermark = call.parseWatermark(job.getLoad().name());
                if (!watermark.isMissingNode()) {
                    timesByJob.put(job.getLoad().name(), readTime(watermark));
                }
            }
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                Instant minimum = timesByJob.entrySet().stream()
                        .map(entry -> {
                            Instant previous = previousTimes.getOrDefault(entry.getKey(), Instant.MIN);
                            boolean precedesReset =
                                    previous.isAfter(entry.getValue()) && hasLaterEpoch(call, snapshot, entry.getKey());
                            return precedesReset ? previous : entry.getValue();
                        })
                        .min(Comparator.naturalOrder())
                        .orElse(Instant.MIN);
                snapshot.findTime("epochsink.table-saved-through")
                        .filter(minimum::isBefore)
                        .ifPresent(time -> violations.addViolation(
                                Violation.Promise.METADATA,
                                table,
                                "snapshot %d has the saved-through time %s, but the minimum of the jobs is %s",
                                snapshot.id(),
                                time,
                                minimum));
            }
        }
    }

    private static boolean hasLaterEpoch(CommitCall call, CommitCall.Snapshot snapshot, String job) {
        return call.snapshots().stream()
                .dropWhile(other -> other.id() != snapshot.id())
                .skip(1)
                .anyMatch(later -> later.findEpoch(job).isPresent());
    }

    private static Instant readTime(JsonNode watermark) {
        return watermark.hasNonNull("saved_through")
                ? Instant.parse(watermark.get("saved_through").asText())
                : Instant.MIN;
    }

    private void addViolation(long epoch, Instant time, String contradiction) {
        violations.addViolation(
                Violation.Promise.METADATA,
                load.name(),
                "epoch %d has the saved-through time %s, but %s",
                epoch,
                time.equals(Instant.MIN) ? "none" : time,
                contradiction);
    }
}
