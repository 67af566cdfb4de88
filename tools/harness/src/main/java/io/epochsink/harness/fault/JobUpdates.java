package io.epochsink.harness.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.KafkaTopics;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.Scenario;
import java.util.SplittableRandom;

/** Runs of {@code job update}. */
final class JobUpdates {
    private final FaultContext context;

    JobUpdates(FaultContext context) {
        this.context = context;
    }

    /** Sets the epoch interval to between 50% and 150% of the scenario's. */
    synchronized String changeEpochInterval(String job, SplittableRandom random) {
        long millis = context.plan().scenario().jobs().epochInterval().toMillis();
        String interval = Math.max(10, millis / 2 + random.nextLong(millis)) + "ms";
        ObjectNode definition = context.getJobDefinition(job).deepCopy().put("epoch_interval", interval);
        context.admin().updateJob(RunPlan.parseJobDefinition(definition), /* isDryRun= */ false);
        return job + " to epochs of " + interval;
    }

    /** Adds to each Kafka job its second topic, which has had events since the start of the backlog. */
    synchronized void addTopics() {
        for (JobLoad load : context.plan().createJobLoads(Scenario.Source.KAFKA)) {
            String job = load.name();
            ObjectNode definition = context.getJobDefinition(job).deepCopy();
            ObjectNode source = definition.withObjectProperty("source");
            source.remove("topic");
            source.putArray("topics").add(job).add(KafkaTopics.getAddedTopic(job));
            context.offsetHistory()
                    .recordTopicAddition(
                            job,
                            () -> context.retryRequest(admin ->
                                    admin.updateJob(RunPlan.parseJobDefinition(definition), /* isDryRun= */ false)));
            context.jobDefinitions().put(job, definition);
        }
    }
}
