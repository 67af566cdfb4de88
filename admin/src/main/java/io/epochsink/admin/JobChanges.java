package io.epochsink.admin;

import com.google.common.base.Suppliers;
import io.epochsink.protocol.v1.JobCheck;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Checks, submits and updates one job file at a time, and prints each outcome. */
final class JobChanges {
    private final AdminClient client;
    private final Map<String, String> kafkaProperties;
    private final PrintWriter out;

    JobChanges(AdminClient client, Map<String, String> kafkaProperties, PrintWriter out) {
        this.client = client;
        this.kafkaProperties = kafkaProperties;
        this.out = out;
    }

    void submitJob(JobFile file, boolean isDryRun) {
        JobSpec spec = file.buildSpec(Instant.now());
        checkNewFields(file, spec);
        if (isDryRun) {
            JobCheck check = client.checkJob(file, /* isUpdate= */ false);
            new DryRun(kafkaProperties, out).checkJob(spec, check);
            out.printf(
                    "Job %s would write to the %s table %s.%n",
                    spec.getName(), check.hasLayout() ? "existing" : "new", spec.getTable());
            return;
        }
        BindingCheck.checkSubmission(spec, kafkaProperties, out);
        JobStatus job = client.submitJob(file, kafkaProperties).getStatus();
        out.printf("Job %s writes to %s, after epoch %d.%n", job.getName(), job.getTable(), job.getSavedEpoch());
        if (job.getTargetWriterCount() != spec.getWriterCount()) {
            out.printf(
                    "It keeps its %d writers. To change that, run: epochsink job rescale %s --writers %d%n",
                    job.getTargetWriterCount(), job.getName(), spec.getWriterCount());
        }
    }

    void updateJob(JobFile file, boolean isDryRun) {
        JobSpec spec = file.buildSpec(Instant.now());
        String job = spec.getName();
        checkNewFields(file, spec);
        if (!isDryRun) {
            BindingCheck.checkSubmission(spec, kafkaProperties, out);
        }
        Optional<JobSpec> earlierSpec = client.findJob(job).map(JobDetails::getSpec);
        List<String> changes = client.updateJob(file, isDryRun);
        if (isDryRun) {
            new DryRun(kafkaProperties, out).checkJob(spec, client.checkJob(file, /* isUpdate= */ true));
        } else if (TableSettingsText.hasSettings(spec)) {
            printAppliedSettings(file, spec);
        }
        if (changes.isEmpty()) {
            out.printf("Job %s already has this definition.%n", job);
            return;
        }
        out.printf("Job %s %s new values of: %s.%n", job, isDryRun ? "would get" : "has", String.join(", ", changes));
        earlierSpec.ifPresent(
                earlier -> SpecDifferences.listDifferences(earlier, AdminClient.buildUpdatedSpec(file, earlier))
                        .forEach(line -> out.println("  " + line)));
        if (!Collections.disjoint(changes, List.of("columns", "partition_by"))) {
            out.println("columns and partition_by do not alter an existing table.");
        }
        if (!isDryRun && !client.getJob(job).getFailure().isEmpty()) {
            out.printf("It has failed earlier. To continue, run: epochsink job resume %s%n", job);
        }
    }

    /** Refuses what would give only nulls or bad records, unless the job already runs with it. */
    private void checkNewFields(JobFile file, JobSpec spec) {
        Supplier<Optional<JobSpec>> existingJob =
                Suppliers.memoize(() -> client.findJob(spec.getName()).map(JobDetails::getSpec));
        Supplier<JobCheck> table = () -> client.checkJob(file, /* isUpdate= */ true);
        NewMappingCheck.checkMappings(file, existingJob, () -> table.get().getHasWatermark(), kafkaProperties, out);
        if (SourceSpecs.parseOptions(spec.getSource()).format().format() == FormatOptions.Format.AVRO
                && existingJob.get().isEmpty()) {
            new BindingCheck(spec, kafkaProperties, out).checkUnions(table.get());
        }
    }

    /** The update is applied, so a failure to read the table does not fail the command. */
    private void printAppliedSettings(JobFile file, JobSpec spec) {
        try {
            TableSettingsText.formatLines(spec, client.checkJob(file, /* isUpdate= */ true), /* isDryRun= */ false)
                    .forEach(out::println);
        } catch (AdminException error) {
            out.println("Cannot list the table's settings: " + error.getMessage());
        }
    }
}
