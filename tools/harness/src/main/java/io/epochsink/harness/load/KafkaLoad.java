package io.epochsink.harness.load;

import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.kafkabroker.EventProducer;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.sources.events.EventModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The Kafka broker of a run on one machine. */
public final class KafkaLoad implements AutoCloseable {
    private static final String WARM_UP_TOPIC = "warm-up";

    private final KafkaBroker broker;
    private final Process watchdog;

    public KafkaLoad(Path directory) throws IOException, InterruptedException {
        broker = KafkaBroker.start(directory, Map.of());
        watchdog = Processes.runOnExit(
                List.of("sh", "-c", "kill -9 " + broker.getProcess().pid()));
    }

    public void createTopics(Scenario scenario) throws IOException, InterruptedException {
        warmUpBroker(scenario.jobs().slices());
        for (String job : RunPlan.getHostedWriters(scenario).keySet()) {
            int addedCount = scenario.load().addedSlices();
            broker.createTopic(job, scenario.jobs().slices() - addedCount, Map.of());
            if (addedCount > 0) {
                broker.createTopic(KafkaTopics.getAddedTopic(job), addedCount, Map.of());
            }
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

    /** A cold broker and producer delay the first events by seconds, which would count against freshness. */
    private void warmUpBroker(int partitionCount) throws IOException, InterruptedException {
        broker.createTopic(WARM_UP_TOPIC, partitionCount, Map.of());
        String options = """
                {"slices": %d, "events_per_second": 30000, "duration": "10s", "start_time": "%s"}""".formatted(partitionCount, Instant.now());
        EventModel model = EventModel.fromSpec(JobSpec.newBuilder()
                .setName(WARM_UP_TOPIC)
                .setSource(SourceSpec.newBuilder().setType("generator").setOptionsJson(options))
                .build());
        EventProducer.produceEvents(broker.getBootstrapServers(), WARM_UP_TOPIC, model);
    }
}
