package io.epochsink.admin;

import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.grpc.Status;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The picocli argument group that selects one job, or all jobs of a table. */
final class JobSelection {
    @Parameters(paramLabel = "NAME")
    private @Nullable String job;

    @Option(names = "--table", paramLabel = "TABLE", description = "All jobs of this table, instead of one.")
    private @Nullable String table;

    /** Calls {@code change} with the name of each selected job, and prints that the job is in {@code newState}. */
    void changeJobs(AdminClient client, PrintWriter out, Consumer<String> change, String newState) {
        BiConsumer<String, PrintWriter> action = (name, output) -> {
            change.accept(name);
            output.printf("Job %s is %s.%n", name, newState);
        };
        if (job != null) {
            action.accept(job, out);
            return;
        }
        List<String> jobs = client.listJobs().stream()
                .map(JobDetails::getSpec)
                .filter(spec -> spec.getTable().equals(table))
                .map(JobSpec::getName)
                .toList();
        if (jobs.isEmpty()) {
            throw new AdminException(Status.Code.NOT_FOUND, "no job writes to table " + table);
        }
        JobBatch.runActions(jobs, out, action);
    }
}
