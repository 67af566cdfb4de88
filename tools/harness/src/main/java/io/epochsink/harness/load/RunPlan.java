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
import java.util.stream.Stream;

/** A scenario and the time at which its load starts, which together determine every event of a run. */
public record RunPlan(Scenario scenario, long startUnixMs) {
    private static final int NOISY_SLICE_COUNT = 2;
    private static final int NOISY_EVENTS_PER_SECOND = 200;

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
        if (scenario.load().hasNoisyJob()) {
            hostedWriters.put(JobLoad.NOISY_JOB, 1);
        }
        return hostedWriters;
    }

    public Scenario.Source getSource(String job) {
        return switch (job) {
            case JobLoad.NOISY_JOB -> Scenario.Source.JSONL;
            case JobLoad.OUTSIDE_JOB -> Scenario.Source.GENERATOR;
            default -> scenario.load().source();
        };
    }

    public List<String> getTables() {
        return streamJobIndexes().mapToObj(this::getTable).distinct().toList();
    }

    /** Returns the definitions of the jobs with generator sources, as the trees of job files. */
    public List<ObjectNode> createJobDefinitions() {
        return Stream.concat(
                        streamJobIndexes().mapToObj(this::createJobDefinition),
                        scenario.load().hasNoisyJob() ? Stream.of(createNoisyDefinition()) : Stream.empty())
                .toList();
    }

    public static JobFile parseJobDefinition(ObjectNode definition) {
        return JobFile.parse(definition.toString(), Path.of(""));
    }

    public List<JobLoad> createJobLoads() {
        return createJobDefinitions().stream().map(this::createLoad).toList();
    }

    public List<JobLoad> createJobLoads(Scenario.Source source) {
        return createJobLoads().stream().filter(load -> load.source() == source).toList();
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
        // A generator, which stands in for every source here, refuses add_column.
        var spec = parseJobDefinition(definition.deepCopy().without("on_unknown_field"))
                .buildSpec(Instant.EPOCH);
        EventModel model = EventModel.fromSpec(spec);
        Scenario.Source source = getSource(spec.getName());
        return new JobLoad(
                spec.getName(),
                spec.getTable(),
                model,
                new EventVariations(
                        spec.getName(),
                        model,
                        this,
                        definition.path("on_unknown_field").asText().equals("add_column")),
                model.getOptions().sliceCount()
                        - (source == Scenario.Source.KAFKA ? scenario.load().addedSlices() : 0),
                source,
                definition.path("max_snapshots_per_request").asInt(1),
                Json.MAPPER.convertValue(definition.path("idle_slice_timeout").asText("5m"), Duration.class));
    }

    /** One writer reads both slices, so that the bursts of slice 0 compete with the ordinary events of slice 1. */
    private ObjectNode createNoisyDefinition() {
        ObjectNode job = createJobDefinition(0)
                .put("name", JobLoad.NOISY_JOB)
                .put("writers", 1)
                .put("on_unknown_field", "add_column");
        job.remove("min_writers");
        ArrayNode changes = job.putObject("source")
                .put("type", "generator")
                .put("seed", scenario.seed())
                .put("slices", NOISY_SLICE_COUNT)
                .put("hot_keys", 0)
                .put("hot_key_fraction", 0)
                .put("events_per_second", NOISY_EVENTS_PER_SECOND)
                .put("start_time", Instant.ofEpochMilli(startUnixMs).toString())
                .put("duration", DurationFormat.formatDuration(scenario.duration()))
                .putArray("rate_changes");
        for (Scenario.Burst burst : scenario.load().noisyBursts()) {
            addRateChange(changes, burst.at(), (double) burst.events() * NOISY_SLICE_COUNT);
            addRateChange(changes, burst.at().plus(Scenario.Burst.LENGTH), NOISY_EVENTS_PER_SECOND);
        }
        return job;
    }

    private ObjectNode createJobDefinition(int index) {
        ObjectNode job = Json.MAPPER.createObjectNode();
        job.put("name", getJobName(index)).put("table", getTable(index));
        ObjectNode columns = job.putObject("columns");
        EventModel.COLUMNS.forEach(column -> columns.put(column.getName(), column.getType()));
        IntStream.range(0, scenario.load().extraColumns())
                .forEach(column -> columns.put(EventVariations.getExtraColumnName(column), "string"));
        if (scenario.load().newKeyFraction() > 0 && index > 0) {
            job.put("on_unknown_field", "add_column");
        }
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
        Duration backlogSpan = load.backlog().span();
        ObjectNode source = Json.MAPPER
                .createObjectNode()
                .put("type", "generator")
                .put("seed", scenario.seed())
                .put("slices", scenario.jobs().slices())
                .put(
                        "start_time",
                        Instant.ofEpochMilli(startUnixMs).minus(backlogSpan).toString())
                .put("duration", DurationFormat.formatDuration(backlogSpan.plus(getEventDuration(jobIndex))))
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
        if (!backlogSpan.isZero()) {
            source.put(
                    "events_per_second",
                    (double) load.backlog().events()
                            * getWeight(jobIndex)
                            / totalWeight
                            * 1e3
                            / (double) backlogSpan.toMillis());
            addRateChange(changes, backlogSpan, eventsPerSecond);
        }
        for (Scenario.RateChange change : load.rateChanges()) {
            addRateChange(changes, backlogSpan.plus(change.at()), eventsPerSecond * change.factor());
        }
        return source;
    }

    private static void addRateChange(ArrayNode changes, Duration at, double eventsPerSecond) {
        changes.addObject().put("at", DurationFormat.formatDuration(at)).put("events_per_second", eventsPerSecond);
    }

    private Duration getEventDuration(int jobIndex) {
        boolean isQuiet = jobIndex >= scenario.jobs().count() - scenario.load().quietJobs();
        return isQuiet ? Duration.ofMillis(scenario.duration().toMillis() / 3) : scenario.duration();
    }

    private double getWeight(int jobIndex) {
        return StrictMath.pow(jobIndex + 1, -scenario.load().jobSkew());
    }

    private String getTable(int jobIndex) {
        boolean isOnlyTable = scenario.jobs().sharedTable() || scenario.jobs().count() == 1;
        return isOnlyTable
                ? "analytics.events"
                : "analytics.events_"
                        + Math.max(0, jobIndex + 1 - scenario.jobs().firstTableJobs());
    }

    private static String getJobName(int index) {
        return String.format(Locale.ROOT, "job%02d", index);
    }

    private IntStream streamJobIndexes() {
        return IntStream.range(0, scenario.jobs().count());
    }
}
