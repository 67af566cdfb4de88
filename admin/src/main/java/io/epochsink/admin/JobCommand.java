package io.epochsink.admin;

import io.epochsink.monitoring.StatusJson;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code job} commands. */
@Command(
        name = "job",
        description = "Administer jobs.",
        footer = "%nTo save the dead letters that now fit, see: epochsink job replay-dead-letters --help")
public final class JobCommand {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Command(
            name = "submit",
            description = "Create jobs, and their tables if those are missing. Repeating it is harmless.")
    void submitJobs(
            @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files,
            @Option(names = "--dry-run", description = "Only check each job, its table, its topics and its pool.")
                    boolean isDryRun,
            @Mixin KafkaPropertiesOption kafka,
            @Mixin ConnectionOptions connection)
            throws IOException {
        Map<String, String> kafkaProperties = kafka.loadProperties();
        List<JobFile> jobFiles = new ArrayList<>();
        for (Path file : files) {
            JobFile jobFile = JobFile.read(file);
            // An invalid file is refused before any job is submitted.
            jobFile.buildSpec(Instant.now());
            jobFiles.add(jobFile);
        }
        try (AdminClient client = connection.openForChange()) {
            JobChanges changes = new JobChanges(client, kafkaProperties, getOut());
            for (JobFile jobFile : jobFiles) {
                changes.submitJob(jobFile, isDryRun);
            }
        }
    }

    @Command(name = "update", description = "Change a job at an epoch boundary. A refused update changes nothing.")
    void updateJob(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--dry-run", description = "Only check the change, and list it.") boolean isDryRun,
            @Mixin KafkaPropertiesOption kafka,
            @Mixin ConnectionOptions connection)
            throws IOException {
        JobFile jobFile = JobFile.read(file);
        try (AdminClient client = connection.openForChange()) {
            new JobChanges(client, kafka.loadProperties(), getOut()).updateJob(jobFile, isDryRun);
        }
    }

    @Command(name = "validate", description = "Check a job file and print its binding, without a cluster or a catalog.")
    void validateJob(@Parameters(paramLabel = "FILE") Path file, @Mixin KafkaPropertiesOption kafka)
            throws IOException {
        JobFile jobFile = JobFile.read(file);
        JobSpec spec = jobFile.buildSpec(Instant.EPOCH);
        jobFile.listMappings().forEach(NewMappingCheck::checkSyntax);
        BindingCheck binding = new BindingCheck(spec, kafka.loadProperties(), getOut());
        binding.checkMappings();
        binding.printBindingOfNewTable(/* isCreated= */ false);
        getOut().printf(
                        "%s is valid: job %s writes its %s source to %s with %d writers, every %s.%n",
                        file,
                        spec.getName(),
                        spec.getSource().getType(),
                        spec.getTable(),
                        spec.getWriterCount(),
                        Formats.formatMillis(spec.getEpochIntervalMs()));
    }

    @Command(name = "status", description = "Show a job, and what blocks it.")
    void printStatus(
            @Parameters(paramLabel = "NAME") String job,
            @Mixin OutputOptions output,
            @Mixin ConnectionOptions connection)
            throws InterruptedException {
        try (AdminClient client = connection.openForQuery()) {
            output.printStatus(getOut(), () -> client.getJob(job), StatusText::formatJob, StatusJson::convertJob);
        }
    }

    @Command(name = "list", description = "Show all jobs.")
    void listJobs(@Mixin OutputOptions output, @Mixin ConnectionOptions connection) throws InterruptedException {
        try (AdminClient client = connection.openForQuery()) {
            output.printStatus(getOut(), client::listJobs, StatusText::formatJobs, StatusJson::convertJobs);
        }
    }

    @Command(name = "rescale", description = "Change the number of writers. Surplus writers become standbys.")
    void rescaleJob(
            @Parameters(paramLabel = "NAME") String job,
            @Option(names = "--writers", required = true, paramLabel = "N", description = "The new number.")
                    int writerCount,
            @Mixin ConnectionOptions connection) {
        if (writerCount < 1 || writerCount > Limits.MAX_WRITERS_PER_JOB) {
            throw new ParameterException(
                    command.subcommands().get("rescale"),
                    "--writers is %d, expected 1 to %d".formatted(writerCount, Limits.MAX_WRITERS_PER_JOB));
        }
        try (AdminClient client = connection.openForChange()) {
            JobStatus before = client.getJobStatus(job);
            client.rescaleJob(job, writerCount);
            getOut().printf("Job %s now has a target of %d writers.%n", job, writerCount);
            int connectedCount = before.getSessionCount() + before.getStandbyCount();
            if (before.getPhase().equals("running") && connectedCount < writerCount) {
                getOut().printf(
                                "Only %d are connected. Start more writer processes; in a local cluster, repeat 'cluster up'"
                                        + " with --job and --standby-writers.%n",
                                connectedCount);
            }
        }
    }

    @Command(name = "pause", description = "Stop closing epochs. Epochs that are already prepared are still committed.")
    void pauseJobs(@ArgGroup(multiplicity = "1") JobSelection selection, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            selection.changeJobs(client, getOut(), client::pauseJob, "paused");
        }
    }

    @Command(name = "resume", description = "Continue a paused or failed job after its last saved epoch.")
    void resumeJobs(@ArgGroup(multiplicity = "1") JobSelection selection, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            selection.changeJobs(client, getOut(), client::resumeJob, "resumed");
        }
    }

    @Command(name = "cancel", description = "Give up a job's submission or update that waits for the catalog.")
    void cancelCommand(@Parameters(paramLabel = "NAME") String job, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            String outcome = client.cancelCommand(job)
                    ? "Cancelled the pending command of job %s.".formatted(job)
                    : "Job %s has no pending command. A job submit or job update that is still running can take effect: stop it, run job cancel again, and check job status."
                            .formatted(job);
            getOut().printf(
                            "%s A request that the catalog has received may still create the table or apply its table settings.%n",
                            outcome);
        }
    }

    @Command(name = "delete", description = "Remove a job from the cluster. Its rows and position stay in the table.")
    void deleteJob(
            @Parameters(paramLabel = "NAME") String job,
            @Option(names = "--retire", description = "Also leave it out of the table's source time.") boolean retires,
            @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            String table = client.getJobForChange(job).getStatus().getTable();
            if (retires) {
                client.requireRetirementSupport();
            }
            client.deleteJob(job);
            getOut().printf("Job %s is deleted. If it is submitted again, it continues from the table.%n", job);
            if (retires) {
                client.retireJob(job, table);
                printRetirement(job, table);
            } else {
                getOut().printf(
                                "It limits the table's source time until you run: epochsink job retire %s --table %s%n",
                                job, table);
            }
        }
    }

    @Command(name = "retire", description = "Leave a deleted job out of its table's source time.")
    void retireJob(
            @Parameters(paramLabel = "NAME") String job,
            @Option(names = "--table", defaultValue = "", paramLabel = "TABLE", description = "The job's table.")
                    String table,
            @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.retireJob(job, table);
            printRetirement(job, table);
        }
    }

    @Command(name = "reset-source-time", description = "Remove or lower a job's source time, after wrong event times.")
    void resetSourceTime(
            @Parameters(paramLabel = "NAME") String job,
            @Option(names = "--to", paramLabel = "TIME", description = "An earlier time, such as 2027-01-07T09:00:00Z.")
                    Optional<Instant> time,
            @Option(
                            names = "--table",
                            defaultValue = "",
                            paramLabel = "TABLE",
                            description = "The table of a deleted job.")
                    String table,
            @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.resetSourceTime(job, table, time);
            getOut().printf(
                            "The source time of job %s is %s. Events that are saved from now on raise it.%n",
                            job, time.map(Instant::toString).orElse("removed"));
        }
    }

    private void printRetirement(String job, String table) {
        getOut().printf("Job %s is retired: the source time of table %s ignores it.%n", job, table);
    }

    private PrintWriter getOut() {
        return command.commandLine().getOut();
    }
}
