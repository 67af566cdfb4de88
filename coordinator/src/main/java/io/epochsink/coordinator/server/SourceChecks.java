package io.epochsink.coordinator.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.state.RepeatedInput;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.options.StartPosition;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The conditions on a submitted source that depend on the other jobs or on the clock. */
final class SourceChecks {
    private SourceChecks() {}

    /** Throws {@link IllegalArgumentException} if the job would save records that the table must not get from it. */
    static void checkSource(ClusterState state, JobSpec spec) {
        SourceOptions source = SourceSpecs.parseOptions(spec.getSource());
        if (source instanceof KafkaOptions kafka && kafka.startPosition() instanceof StartPosition.AtTimestamp start) {
            start.findValidationError(Instant.now()).ifPresent(error -> {
                throw new IllegalArgumentException(error);
            });
        }
        Optional<SourceOptions> current = Optional.ofNullable(state.getJobsMap().get(spec.getName()))
                .map(job -> SourceSpecs.parseOptions(job.getSpec().getSource()));
        for (JobState other : Jobs.groupByTable(state).getOrDefault(spec.getTable(), List.of())) {
            // Input that two jobs already share must not prevent their other updates.
            Set<String> sharedInput = Sets.difference(
                    listSharedInput(source, other),
                    current.map(options -> listSharedInput(options, other)).orElse(Set.of()));
            checkArgument(
                    sharedInput.isEmpty() || !RepeatedInput.needDistinctInput(spec, other.getSpec()),
                    "job %s already writes %s to table %s, so each record would be saved twice. To change that job, update it under its own name. If both should save a row for each record, name it in repeats_input_of",
                    other.getSpec().getName(),
                    String.join(", ", sharedInput),
                    spec.getTable());
        }
    }

    private static Set<String> listSharedInput(SourceOptions source, JobState otherJob) {
        SourceOptions otherSource = SourceSpecs.parseOptions(otherJob.getSpec().getSource());
        if (source instanceof KafkaOptions kafka
                && otherSource instanceof KafkaOptions other
                && mayShareCluster(kafka, other)) {
            return kafka.topics().stream()
                    .filter(other.topics()::contains)
                    .map(topic -> "topic " + topic)
                    .collect(Collectors.toCollection(TreeSet::new));
        }
        if (source instanceof JsonlOptions jsonl
                && otherSource instanceof JsonlOptions other
                && jsonl.directory().equals(other.directory())) {
            boolean sharesFiles = jsonl.pattern().equalsIgnoreCase(other.pattern())
                    || otherJob.getSlicesList().stream().map(Slice::getName).anyMatch(jsonl.createSliceFilter());
            return sharesFiles ? Set.of("files of " + jsonl.directory()) : Set.of();
        }
        return Set.of();
    }

    /** A job without {@code bootstrap_servers} may read any cluster. */
    private static boolean mayShareCluster(KafkaOptions left, KafkaOptions right) {
        return left.bootstrapServers().isEmpty()
                || right.bootstrapServers().isEmpty()
                || !Collections.disjoint(listServers(left), listServers(right));
    }

    private static List<String> listServers(KafkaOptions options) {
        return Splitter.on(',')
                .trimResults()
                .splitToList(options.bootstrapServers().orElse("").toLowerCase(Locale.ROOT));
    }
}
