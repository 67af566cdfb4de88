package io.epochsink.sources;

import io.epochsink.monitoring.Monitored;
import io.epochsink.monitoring.UploadMetrics;
import io.epochsink.storage.UploadLatencies;
import io.epochsink.writer.Writer;
import io.epochsink.writer.WriterStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;

/** The metrics and readiness of a writer process. Metrics are aggregated by job, which bounds the number of series. */
final class WriterMonitor implements Monitored {
    private static final String PREFIX = "epochsink_writer_";
    private static final String JOB_LABEL = "job_name";

    private final WriterHost host;

    WriterMonitor(WriterHost host) {
        this.host = host;
    }

    @Override
    public void registerMetrics(PrometheusRegistry registry) {
        UploadLatencies.setListener(UploadMetrics.registerHistogram(registry));
        Metrics metrics = new Metrics(registry);
        metrics.addGauge("members", "Writers in a round", Double::sum, writer -> writer.isMember() ? 1 : 0);
        metrics.addGauge("slices", "Assigned slices", Double::sum, WriterStatistics::sliceCount);
        metrics.addGauge("saved_epoch", "The highest epoch known to be saved", Math::max, WriterStatistics::savedEpoch);
        metrics.addGauge("log_bytes", "The size of the logs", Double::sum, WriterStatistics::logBytes);
        metrics.addGauge(
                "log_utilization_ratio",
                "The size of the fullest log, relative to its limit",
                Math::max,
                writer -> (double) writer.logBytes() / Math.max(1, writer.maxLogBytes()));
        metrics.addCounter("appended_records", "Records read from the source", WriterStatistics::appendedRecordCount);
        metrics.addCounter("appended_bytes", "Bytes read from the source", WriterStatistics::appendedBytes);
        metrics.addCounter("log_full", "Appends that found the log full", WriterStatistics::logFullCount);
        metrics.addCounter("saved_records", "Records in saved epochs", WriterStatistics::savedRecordCount);
        metrics.addCounter("dead_letters", "Dead letters in saved epochs", WriterStatistics::deadLetterCount);
        metrics.addCounter("staged_files", "Files that were reported", WriterStatistics::stagedFileCount);
        metrics.addCounter("staged_bytes", "The size of the reported files", WriterStatistics::stagedBytes);
        metrics.addCounter("joins", "Join messages that were sent", WriterStatistics::joinCount);
        metrics.addCounter("refusals", "Refusals that were received", WriterStatistics::refusalCount);
    }

    /** Writers retry every failure by themselves, and the JVM exits when it runs out of memory. */
    @Override
    public boolean isHealthy() {
        return true;
    }

    @Override
    public Optional<String> findUnreadyReason() {
        return host.findUnreadyReason();
    }

    private Map<String, Double> aggregateByJob(
            BinaryOperator<Double> merger, ToDoubleFunction<WriterStatistics> getter) {
        Map<String, Double> valuesByJob = new TreeMap<>();
        for (Writer writer : host.getWriters()) {
            valuesByJob.merge(writer.getJobName(), getter.applyAsDouble(writer.getStatistics()), merger);
        }
        return valuesByJob;
    }

    private final class Metrics {
        private final PrometheusRegistry registry;

        Metrics(PrometheusRegistry registry) {
            this.registry = registry;
        }

        void addGauge(
                String name, String help, BinaryOperator<Double> merger, ToDoubleFunction<WriterStatistics> getter) {
            GaugeWithCallback.builder()
                    .name(PREFIX + name)
                    .help(help)
                    .labelNames(JOB_LABEL)
                    .callback(callback ->
                            aggregateByJob(merger, getter).forEach((job, value) -> callback.call(value, job)))
                    .register(registry);
        }

        void addCounter(String name, String help, ToDoubleFunction<WriterStatistics> getter) {
            CounterWithCallback.builder()
                    .name(PREFIX + name + "_total")
                    .help(help)
                    .labelNames(JOB_LABEL)
                    .callback(callback ->
                            aggregateByJob(Double::sum, getter).forEach((job, value) -> callback.call(value, job)))
                    .register(registry);
        }
    }
}
