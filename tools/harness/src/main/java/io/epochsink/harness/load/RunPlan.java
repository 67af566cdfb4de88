package io.epochsink.harness.load;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.admin.JobFile;
import io.epochsink.harness.cluster.ClusterOptions;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.DurationFormat;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.WallClock;
import io.epochsink.sources.events.EventModel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A scenario and the time at which its load starts, which together determine every event of a run. */
public record RunPlan(Scenario scenario, long startUnixMs) {
    public long getLoadStartMicros() {
        return startUnixMs * 1_000;
    }

    public long getMeasureStartMicros() {
        return getLoadStartMicros() + WallClock.toMicros(scenario.warmup());
    }

    public long getLoadEndMicros() {
        return getLoadStartMicros() + WallClock.toMicros(scenario.duration());
    }

    /** Returns by job name the writers to host, standbys included. */
    public static Map<String, Integer> getHostedWriters(Scenario scenario) {
        Map<String, Integer> hostedWriters = new TreeMap<>();
        for (int index = 0; index < scenario.jobs().count(); index++) {
            hostedWriters.put(
                    getJobName(index),
                    scenario.jobs().writers() + scenario.cluster().standbyWriters());
        }
        return hostedWriters;
    }

    public List<String> getTables() {
        return streamJobIndexes().mapToObj(this::getTable).distinct().toList();
    }

    /** Returns the definitions of the jobs with generator sources, as the trees of job files. */
    public List<ObjectNode> createJobDefinitions() {
        return streamJobIndexes().mapToObj(this::createJobDefinition).toList();
    }

    public static JobFile parseJobDefinition(ObjectNode definition) {
        return JobFile.parse(definition.toString(), Path.of(""));
    }

    public List<JobLoad> createJobLoads() {
        return createJobDefinitions().stream().map(this::createLoad).toList();
    }

    /** Returns the rows that an outside client may append to the first table: those of slice 0. */
    public JobLoad createOutsideLoad() {
        ObjectNode definition =
                createJobDefinition(0).put("name", JobLoad.OUTSIDE_JOB).put("writers", 1);
        definition.remove("min_writers");
        definition
                .putObject("source")
                .put("type", "generator")
                .put("slices", 1)
                .put("events_per_second", 1)
                .put("start_time", Instant.ofEpochMilli(startUnixMs).toString());
        return createLoad(definition);
    }

    /** Returns the loads of the jobs and of the outside client. */
    public List<JobLoad> createAllLoads() {
        List<JobLoad> loads = new ArrayList<>(createJobLoads());
        loads.add(createOutsideLoad());
        return loads;
    }

    private JobLoad createLoad(ObjectNode definition) {
        var spec = parseJobDefinition(definition).buildSpec(Instant.EPOCH);
        return new JobLoad(
                spec.getName(),
                spec.getTable(),
                EventModel.fromSpec(spec),
                scenario.load().source(),
                definition.path("max_snapshots_per_request").asInt(1),
                Json.MAPPER.convertValue(definition.path("idle_slice_timeout").asText("5m"), Duration.class));
    }

    private ObjectNode createJobDefinition(int index) {
        ObjectNode job = Json.MAPPER.createObjectNode();
        job.put("name", getJobName(index)).put("table", getTable(index));
        ObjectNode columns = job.putObject("columns");
        EventModel.COLUMNS.forEach(column -> columns.put(column.getName(), column.getType()));
        if (scenario.cluster().placement() == ClusterOptions.Placement.POOL) {
            job.put("pool", Scenario.POOL_NAME);
        }
        job.put("writers", scenario.jobs().writers());
        job.put("epoch_interval", DurationFormat.formatDuration(scenario.jobs().epochInterval()));
        job.setAll(scenario.jobs().options());
        job.set("source", createSource(index));
        return job;
    }

    private ObjectNode createSource(int jobIndex) {
        Scenario.Load load = scenario.load();
        double totalWeight = streamJobIndexes().mapToDouble(this::getWeight).sum();
        double eventsPerSecond = load.eventsPerSecond() * getWeight(jobIndex) / totalWeight;
        ObjectNode source = Json.MAPPER
                .createObjectNode()
                .put("type", "generator")
                .put("seed", scenario.seed())
                .put("slices", scenario.jobs().slices())
                .put("start_time", Instant.ofEpochMilli(startUnixMs).toString())
                .put("duration", DurationFormat.formatDuration(scenario.duration()))
                .put("events_per_second", eventsPerSecond)
                .put("hot_keys", load.hotKeys())
                .put("hot_key_fraction", load.hotKeyFraction())
                .put("idle_slices", load.idleSlices())
                .put("payload_bytes", load.payloadBytes())
                .put("bad_record_fraction", load.badRecordFraction());
        // Omitted at their defaults, because cluster.launcher may be a release that does not know these keys.
        if (load.payloadBytesP99() > 0) {
            source.put("payload_bytes_p99", load.payloadBytesP99());
        }
        if (load.lateEventFraction() > 0) {
            source.put("late_event_fraction", load.lateEventFraction())
                    .put("max_lateness", DurationFormat.formatDuration(load.maxLateness()));
        }
        ArrayNode changes = source.putArray("rate_changes");
        for (Scenario.RateChange change : load.rateChanges()) {
            changes.addObject()
                    .put("at", DurationFormat.formatDuration(change.at()))
                    .put("events_per_second", eventsPerSecond * change.factor());
        }
        return source;
    }

    private double getWeight(int jobIndex) {
        return StrictMath.pow(jobIndex + 1, -scenario.load().jobSkew());
    }

    private String getTable(int jobIndex) {
        boolean isOnlyTable = scenario.jobs().sharedTable() || scenario.jobs().count() == 1;
        return isOnlyTable ? "analytics.events" : "analytics.events_" + jobIndex;
    }

    private static String getJobName(int index) {
        return String.format(Locale.ROOT, "job%02d", index);
    }

    private IntStream streamJobIndexes() {
        return IntStream.range(0, scenario.jobs().count());
    }
}
