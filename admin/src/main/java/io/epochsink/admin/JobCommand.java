package io.epochsink.admin;

import com.google.common.base.Suppliers;
import io.epochsink.monitoring.StatusJson;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobCheck;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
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
            for (JobFile jobFile : jobFiles) {
                List<String> unconfirmedColumns = checkNewFields(client, jobFile, kafkaProperties);
                if (isDryRun) {
                    checkJob(client, jobFile, kafkaProperties);
                } else {
                    submitJob(client, jobFile, kafkaProperties, unconfirmedColumns);
                }
            }
        }
    }

    /** Refuses what would give only nulls or bad records, unless the job already runs with it. Returns the columns of the unconfirmed mappings. */
    private List<String> checkNewFields(AdminClient client, JobFile jobFile, Map<String, String> kafkaProperties) {
        JobSpec spec = jobFile.buildSpec(Instant.EPOCH);
        Supplier<Optional<JobSpec>> existingJob =
                Suppliers.memoize(() -> client.findJob(spec.getName()).map(JobDetails::getSpec))::get;
        Supplier<JobCheck> table = () -> client.checkJob(jobFile, /* isUpdate= */ true);
        List<String> unconfirmedColumns = NewMappingCheck.checkMappings(
                jobFile, existingJob, () -> table.get().getHasWatermark(), kafkaProperties, getOut());
        if (SourceSpecs.parseOptions(spec.getSource()).format().format() == FormatOptions.Format.AVRO
                && existingJob.get().isEmpty()) {
            new BindingCheck(spec, kafkaProperties, getOut()).checkUnions(table.get());
        }
        return unconfirmedColumns;
    }

    private void checkJob(AdminClient client, JobFile jobFile, Map<String, String> kafkaProperties) throws IOException {
        JobSpec spec = jobFile.buildSpec(Instant.now());
        JobCheck check = client.checkJob(jobFile, /* isUpdate= */ false);
        new DryRun(kafkaProperties, getOut()).checkJob(spec, check);
        getOut().printf(
                        "Job %s would write to the %s table %s.%n",
                        spec.getName(), check.hasLayout() ? "existing" : "new", spec.getTable());
    }

    private void submitJob(
            AdminClient client, JobFile jobFile, Map<String, String> kafkaProperties, List<String> unconfirmedColumns)
            throws IOException {
        JobSpec spec = jobFile.buildSpec(Instant.EPOCH);
        BindingCheck.checkSubmission(spec, kafkaProperties, getOut());
        JobStatus job =
                client.submitJob(jobFile, kafkaProperties, unconfirmedColumns).getStatus();
        getOut().printf("Job %s writes to %s, after epoch %d.%n", job.getName(), job.getTable(), job.getSavedEpoch());
        if (job.getTargetWriterCount() != spec.getWriterCount()) {
            getOut().printf(
                            "It keeps its %d writers. To change that, run: epochsink job rescale %s --writers %d%n",
                            job.getTargetWriterCount(), job.getName(), spec.getWriterCount());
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
        String job = jobFile.buildSpec(Instant.EPOCH).getName();
        try (AdminClient client = connection.openForChange()) {
            List<String> unconfirmedColumns = checkNewFields(client, jobFile, kafka.loadProperties());
            if (!isDryRun) {
                BindingCheck.checkSubmission(jobFile.buildSpec(Instant.EPOCH), kafka.loadProperties(), getOut());
            }
            List<String> changes = client.updateJob(jobFile, isDryRun, unconfirmedColumns);
            JobSpec spec = jobFile.buildSpec(Instant.now());
            if (isDryRun) {
                new DryRun(kafka.loadProperties(), getOut())
                        .checkJob(spec, client.checkJob(jobFile, /* isUpdate= */ true));
            } else if (TableSettingsText.hasSettings(spec)) {
                printAppliedSettings(client, jobFile);
            }
            if (changes.isEmpty()) {
                getOut().printf("Job %s already has this definition.%n", job);
                return;
            }
            getOut().printf(
                            "Job %s %s new values of: %s.%n",
                            job, isDryRun ? "would get" : "has", String.join(", ", changes));
            if (!Collections.disjoint(changes, List.of("columns", "partition_by"))) {
                getOut().println("columns and partition_by do not alter an existing table.");
            }
            if (!isDryRun && !client.getJob(job).getFailure().isEmpty()) {
                getOut().printf("It has failed earlier. To continue, run: epochsink job resume %s%n", job);
            }
        }
    }

    /** The update is applied, so a failure to read the table does not fail the command. */
    private void printAppliedSettings(AdminClient client, JobFile jobFile) {
        try {
            TableSettingsText.formatLines(
                            jobFile.buildSpec(Instant.EPOCH),
                            client.checkJob(jobFile, /* isUpdate= */ true),
                            /* isDryRun= */ false)
                    .forEach(getOut()::println);
        } catch (AdminException error) {
            getOut().println("Cannot list the table's settings: " + error.getMessage());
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
    void pauseJob(@Parameters(paramLabel = "NAME") String job, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.pauseJob(job);
            getOut().printf("Job %s is paused.%n", job);
        }
    }

    @Command(name = "resume", description = "Continue a paused or failed job after its last saved epoch.")
    void resumeJob(@Parameters(paramLabel = "NAME") String job, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.resumeJob(job);
            getOut().printf("Job %s is resumed.%n", job);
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
            getOut().flush();
            if (!client.awaitDeletion(job, table)) {
                getOut().printf(
                                "A commit of the job may still be in flight. Do not remove its watermark while 'epochsink table status %s' lists its deletion.%n",
                                table);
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
