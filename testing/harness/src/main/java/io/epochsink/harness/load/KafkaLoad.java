package io.epochsink.harness.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.Threads;
import io.epochsink.kafkabroker.EventProducer;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Delivers a run's events through a real Kafka broker, with one topic per job and one partition per slice. */
public final class KafkaLoad implements AutoCloseable {
    private final KafkaBroker broker;
    private final Process watchdog;

    public KafkaLoad(Path directory) throws IOException, InterruptedException {
        broker = KafkaBroker.start(directory, Map.of());
        watchdog = Processes.runOnExit(
                List.of("sh", "-c", "kill -9 " + broker.getProcess().pid()));
    }

    public void createTopics(Scenario scenario) throws IOException, InterruptedException {
        for (String job : RunPlan.getHostedWriters(scenario).keySet()) {
            broker.createTopic(job, scenario.jobs().slices(), Map.of());
        }
    }

    /** Returns a copy of a job's definition that reads the job's topic. */
    public ObjectNode replaceSource(ObjectNode definition) {
        ObjectNode copy = definition.deepCopy();
        copy.putObject("source")
                .put("type", "kafka")
                .put("topic", definition.path("name").asText())
                .put("bootstrap_servers", broker.getBootstrapServers());
        return copy;
    }

    /** Sends each event when it is due. The future completes once the broker has them all. */
    public CompletableFuture<Void> startProducers(List<JobLoad> loads) {
        return CompletableFuture.allOf(loads.stream()
                .map(load -> Threads.startTask("producer-" + load.name(), () -> produceEvents(load)))
                .toArray(CompletableFuture[]::new));
    }

    public ProcessHandle getBrokerProcess() {
        return broker.getProcess();
    }

    @Override
    public void close() {
        watchdog.destroy();
        broker.close();
    }

    private void produceEvents(JobLoad load) {
        try {
            EventProducer.produceEvents(broker.getBootstrapServers(), load.name(), load.model());
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Cannot produce the events of " + load.name(), e);
        }
    }
}
