package io.epochsink.harness.measure;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The time from an epoch's scheduled close to each later step, over all jobs and for the slowest job of each second. */
public final class EpochSteps {
    /** In the order in which an epoch passes them. */
    public enum Step {
        LAST_REPORT_SENT,
        LAST_REPORT_RECEIVED,
        METADATA_STORED,
        PREPARED,
        REQUEST_STARTED,
        REQUEST_BUILT,
        LIST_STORED,
        CALL_SENT,
        FIRST_CALL_RECEIVED,
        APPLIED,
        SEEN_APPLIED,
        COMMITTED,
        LAST_WRITER_NOTIFIED
    }

    public record Sample(Step step, long closeMicros, long elapsedMicros) {}

    public record StepFigures(Percentiles allJobs, Percentiles slowestJob) {}

    private final Map<Step, Histogram> histograms = new EnumMap<>(Step.class);
    private final Map<Step, Map<Long, Long>> maxMicrosBySecond = new EnumMap<>(Step.class);

    void addSample(Sample sample) {
        long elapsedMicros = Math.max(0, sample.elapsedMicros());
        histograms
                .computeIfAbsent(sample.step(), unused -> Percentiles.createHistogram())
                .recordValue(elapsedMicros);
        maxMicrosBySecond
                .computeIfAbsent(sample.step(), unused -> new HashMap<>())
                .merge(Math.round(sample.closeMicros() / 1e6), elapsedMicros, Math::max);
    }

    /** Omits the steps that have no sample. */
    Map<String, StepFigures> computeFigures() {
        Map<String, StepFigures> figures = new LinkedHashMap<>();
        histograms.forEach((step, allJobs) -> {
            Histogram slowestJob = Percentiles.createHistogram();
            maxMicrosBySecond.getOrDefault(step, Map.of()).values().forEach(slowestJob::recordValue);
            figures.put(
                    step.name().toLowerCase(Locale.ROOT),
                    new StepFigures(Percentiles.fromHistogram(allJobs), Percentiles.fromHistogram(slowestJob)));
        });
        return figures;
    }
}
