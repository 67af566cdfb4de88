package io.epochsink.harness.load;

import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The Kafka broker of a run on one machine. */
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

    public KafkaTopics getTopics() {
        return new KafkaTopics(broker.getBootstrapServers());
    }

    public ProcessHandle getBrokerProcess() {
        return broker.getProcess();
    }

    @Override
    public void close() {
        watchdog.destroy();
        broker.close();
    }
}
