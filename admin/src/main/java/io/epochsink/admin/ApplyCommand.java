package io.epochsink.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code apply} command. */
@Command(
        name = "apply",
        description = "Submit and update the jobs whose files are below a directory. Repeating it is harmless.")
public final class ApplyCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Parameters(paramLabel = "DIRECTORY")
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private Path directory;

    @Option(names = "--dry-run", description = "Only check the changes, and print their old and new values.")
    private boolean isDryRun;

    // It is off because the directory need not hold all jobs of the cluster. Turn it on where it does; see
    // journal/applying-a-directory.md.
    @Option(
            names = "--prune",
            description = "Also delete every job of the cluster that has no file. Its rows and position stay.")
    private boolean prunes;

    @Mixin
    private KafkaPropertiesOption kafka = new KafkaPropertiesOption();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        Map<String, JobFile> files = JobDirectory.readJobs(directory);
        Map<String, String> kafkaProperties = kafka.loadProperties();
        try (AdminClient client = connection.openForChange()) {
            Map<String, JobDetails> existingJobs =
                    Maps.uniqueIndex(client.listJobs(), job -> job.getSpec().getName());
            Set<String> newJobs = Sets.difference(files.keySet(), existingJobs.keySet());
            Set<String> removedJobs = Sets.difference(existingJobs.keySet(), files.keySet());
            Map<Boolean, List<String>> jobsByChange = Sets.intersection(files.keySet(), existingJobs.keySet()).stream()
                    .collect(Collectors.partitioningBy(
                            job -> isChanged(requireNonNull(files.get(job)), requireNonNull(existingJobs.get(job)))));
            List<String> changedJobs = requireNonNull(jobsByChange.get(true));
            List<String> unchangedJobs = requireNonNull(jobsByChange.get(false));

            JobBatch.runActions(
                    changedJobs,
                    getOut(),
                    (job, out) -> new JobChanges(client, kafkaProperties, out)
                            .updateJob(requireNonNull(files.get(job)), isDryRun));
            for (Collection<String> jobs : orderSubmissions(newJobs, files)) {
                JobBatch.runActions(
                        jobs,
                        getOut(),
                        (job, out) -> new JobChanges(client, kafkaProperties, out)
                                .submitJob(requireNonNull(files.get(job)), isDryRun));
            }
            JobBatch.runActions(
                    unchangedJobs,
                    getOut(),
                    (job, out) -> checkUnchangedJob(client, requireNonNull(existingJobs.get(job)), out));
            // Last, so that no job is deleted after an error.
            JobBatch.runActions(
                    removedJobs, getOut(), (job, out) -> pruneJob(client, requireNonNull(existingJobs.get(job)), out));
            getOut().printf(
                            "%s%d submitted, %d updated, %d deleted, %d unchanged.%n",
                            isDryRun ? "Dry run: " : "",
                            newJobs.size(),
                            changedJobs.size(),
                            prunes ? removedJobs.size() : 0,
                            unchangedJobs.size());
        }
        return ExitCode.OK;
    }

    private static boolean isChanged(JobFile file, JobDetails existing) {
        JobSpec current = existing.getSpec();
        return !SpecDifferences.listDifferences(current, AdminClient.buildUpdatedSpec(file, current))
                .isEmpty();
    }

    /** The first job of each table precedes the others, so that no race decides whose definition creates the table. */
    private static Collection<List<String>> orderSubmissions(Set<String> jobs, Map<String, JobFile> files) {
        Set<String> tables = new HashSet<>();
        Map<Boolean, List<String>> jobsByPriority = jobs.stream()
                .collect(Collectors.partitioningBy(job -> tables.add(
                        requireNonNull(files.get(job)).buildSpec(Instant.EPOCH).getTable())));
        return List.of(requireNonNull(jobsByPriority.get(true)), requireNonNull(jobsByPriority.get(false)));
    }

    private void checkUnchangedJob(AdminClient client, JobDetails job, PrintWriter out) {
        if (!job.getFailure().isEmpty()) {
            out.printf(
                    "Job %s has failed earlier: %s%n",
                    job.getSpec().getName(), Formats.removeControlCharacters(job.getFailure()));
        } else if (!isDryRun) {
            // The command that gave the job its definition may have been interrupted before this step.
            DeclarationRecorder.storeDeclarations(client, job.getSpec());
        }
    }

    private void pruneJob(AdminClient client, JobDetails details, PrintWriter out) {
        String job = details.getSpec().getName();
        if (!prunes) {
            out.printf("Job %s has no file. --prune deletes it.%n", job);
        } else if (isDryRun) {
            out.printf("Job %s would be deleted.%n", job);
        } else {
            client.deleteJob(job);
            out.printf(
                    "Job %s is deleted. It limits the table's source time until you run: epochsink job retire %s --table %s%n",
                    job, job, details.getSpec().getTable());
        }
    }

    private PrintWriter getOut() {
        return command.commandLine().getOut();
    }
}
