package io.epochsink.harness.part;

import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.KafkaTopics;
import io.epochsink.harness.load.OffsetHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Delivers the events of a plan through Kafka. */
@Command(
        name = "produce",
        description =
                "Creates a topic for each of the plan's jobs, and sends each event when it is due. Start it before"
                        + " 'submit'.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class ProduceCommand implements Callable<Integer> {
    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Option(names = "--kafka", required = true, paramLabel = "HOST:PORT", description = "A plaintext listener.")
    private String bootstrapServers;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "Receives the offsets of the consumer groups, as one more history for 'report'.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException, ExecutionException, InterruptedException {
        List<JobLoad> loads = planOption.readPlan().createJobLoads();
        var topics = new KafkaTopics(bootstrapServers);
        topics.createTopics(loads);
        System.out.printf("Created %d topics%n", loads.size());
        Files.deleteIfExists(outputFile);
        topics.startProducers(loads, new OffsetHistory(outputFile)).join();
        return 0;
    }
}
