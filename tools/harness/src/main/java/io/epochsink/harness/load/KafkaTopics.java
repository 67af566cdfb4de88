package io.epochsink.harness.load;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import io.epochsink.kafkabroker.EventProducer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** A run's topics in any Kafka cluster: one topic per job, with one partition per slice. */
public record KafkaTopics(String bootstrapServers) {
    private static final Duration GROUP_POLL_INTERVAL = Duration.ofMillis(100);

    /** Returns a copy of a job's definition that reads the job's topic. */
    public ObjectNode replaceSource(ObjectNode definition) {
        ObjectNode copy = definition.deepCopy();
        copy.putObject("source")
                .put("type", "kafka")
                .put("topic", definition.path("name").asText())
                .put("bootstrap_servers", bootstrapServers);
        return copy;
    }

    public void createTopics(List<JobLoad> loads) throws ExecutionException, InterruptedException {
        try (Admin admin = openAdmin()) {
            admin.createTopics(loads.stream()
                            .map(load -> new NewTopic(load.name(), load.getSliceCount(), (short) 1))
                            .toList())
                    .all()
                    .get();
        }
    }

    /**
     * Sends each event when it is due, and meanwhile writes the offsets of the jobs' consumer groups to {@code
     * historyFile}. The future completes once the broker has all events.
     */
    public CompletableFuture<Void> startProducers(List<JobLoad> loads, Path historyFile) {
        CompletableFuture<Void> producers = CompletableFuture.allOf(loads.stream()
                .map(load -> Threads.startTask("producer-" + load.name(), () -> produceEvents(load)))
                .toArray(CompletableFuture[]::new));
        return CompletableFuture.allOf(
                producers, Threads.startTask("group-offsets", () -> recordGroupOffsets(loads, historyFile, producers)));
    }

    private void produceEvents(JobLoad load) {
        try {
            EventProducer.produceEvents(bootstrapServers, load.name(), load.model());
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Cannot produce the events of " + load.name(), e);
        }
    }

    private void recordGroupOffsets(List<JobLoad> loads, Path historyFile, CompletableFuture<Void> producers) {
        try (Admin admin = openAdmin();
                var history = Files.newBufferedWriter(historyFile)) {
            while (!producers.isDone()) {
                for (JobLoad load : loads) {
                    history.write(formatGroupOffsets(load.name(), readGroupOffsets(admin, load.name())) + "\n");
                }
                WallClock.sleepFor(GROUP_POLL_INTERVAL);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + historyFile, e);
        }
    }

    /** Returns no offsets while the broker is unavailable. */
    private static Map<TopicPartition, OffsetAndMetadata> readGroupOffsets(Admin admin, String job) {
        try {
            return admin.listConsumerGroupOffsets("epochsink-" + job)
                    .partitionsToOffsetAndMetadata()
                    .get();
        } catch (ExecutionException | InterruptedException e) {
            if (e.getCause() instanceof RetriableException) {
                return Map.of();
            }
            throw new IllegalStateException("Cannot read the group offsets of " + job, e);
        }
    }

    private static ObjectNode formatGroupOffsets(String job, Map<TopicPartition, OffsetAndMetadata> offsets) {
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("type", "group_offsets")
                .put("time_us", WallClock.getMicros())
                .put("job", job)
                .put("writer", "consumer group");
        ArrayNode slices = line.putArray("slices");
        ArrayNode values = line.putArray("offsets");
        offsets.forEach((partition, offset) -> {
            slices.add(partition.partition());
            values.add(offset.offset());
        });
        return line;
    }

    private Admin openAdmin() {
        return Admin.create(Map.of(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers));
    }
}
