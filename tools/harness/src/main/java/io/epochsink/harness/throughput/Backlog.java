package io.epochsink.harness.throughput;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.kafkabroker.EventProducer;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import io.epochsink.sources.options.GeneratorOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A fixed set of generated events that are all due, offered through each type of source. */
final class Backlog {
    static final String JOB_NAME = "backlog";
    private static final int SLICE_COUNT = 32;
    /** The approximate JSON size of an event with an empty payload. */
    private static final int EMPTY_EVENT_BYTES = 240;

    private final ObjectNode generatorSection;
    private final EventModel model;

    private final ExtraColumns extraColumns;

    /** {@code tailFactor} is the ratio of the payload's length at p99 to its median. */
    Backlog(int recordBytes, int tailFactor, ExtraColumns extraColumns, long eventCount) {
        this.extraColumns = extraColumns;
        int payloadBytes = Math.max(0, recordBytes - EMPTY_EVENT_BYTES);
        generatorSection = createSection("generator")
                .put("slices", SLICE_COUNT)
                .put("start_time", "2026-01-01T00:00:00Z")
                .put("duration", "100s")
                .put("events_per_second", (double) eventCount / 100)
                .put("hot_keys", 0)
                .put("payload_bytes", payloadBytes)
                .put("payload_bytes_p99", (long) tailFactor * payloadBytes);
        var spec = SourceSpecs.resolveSpec(generatorSection, Path.of(""), Instant.EPOCH);
        model = new EventModel(JOB_NAME, (GeneratorOptions) SourceSpecs.parseOptions(spec));
    }

    long countEvents() {
        return IntStream.range(0, SLICE_COUNT)
                .mapToLong(slice -> model.countDueEvents(slice, EventModel.NEVER))
                .sum();
    }

    ObjectNode getGeneratorSection() {
        return generatorSection;
    }

    /** Returns the source section of a job that reads the files. */
    ObjectNode writeFiles(Path directory) throws IOException {
        Files.createDirectories(directory);
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            Path file = directory.resolve(slice + ".jsonl");
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
                long eventCount = model.countDueEvents(slice, EventModel.NEVER);
                for (long offset = 0; offset < eventCount; offset++) {
                    output.write(encodeJson(slice, offset));
                    output.write('\n');
                }
            }
        }
        return createSection("jsonl").put("path", directory.toString());
    }

    /** Returns the source section of a job that reads the topic. */
    ObjectNode writeTopic(KafkaBroker broker) throws IOException, InterruptedException {
        return writeTopic(broker, this::encodeJson);
    }

    /** Like {@link #writeTopic(KafkaBroker)}, in the registry's wire format. The extra columns stay null. */
    ObjectNode writeTopic(
            KafkaBroker broker,
            FakeRegistry registry,
            String format,
            String schema,
            Function<Event, byte[]> encodeEvent)
            throws IOException, InterruptedException {
        int schemaId = registry.registerSchema(JOB_NAME + "-value", format, schema);
        return writeTopic(
                        broker,
                        (slice, offset) -> FakeRegistry.prependHeader(
                                schemaId, encodeEvent.apply(model.createEvent(slice, offset))))
                .put("format", format)
                .put("schema_registry_url", registry.getUrl());
    }

    private ObjectNode writeTopic(KafkaBroker broker, BiFunction<Integer, Long, byte[]> encoder)
            throws IOException, InterruptedException {
        broker.createTopic(JOB_NAME, SLICE_COUNT, Map.of("max.message.bytes", Integer.toString(8 << 20)));
        EventProducer.produceEvents(broker.getBootstrapServers(), JOB_NAME, model, encoder);
        return createSection("kafka").put("topic", JOB_NAME).put("bootstrap_servers", broker.getBootstrapServers());
    }

    /** Returns the mean JSON size of the first slice's events. */
    double computeMeanRecordBytes() {
        return LongStream.range(0, model.countDueEvents(0, EventModel.NEVER))
                .map(offset -> encodeJson(0, offset).length)
                .average()
                .orElseThrow();
    }

    private byte[] encodeJson(int slice, long offset) {
        return extraColumns.addValues(model.encodeJson(slice, offset), offset * SLICE_COUNT + slice);
    }

    private static ObjectNode createSection(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }
}
