package io.epochsink.harness;

import com.google.common.base.Preconditions;
import io.epochsink.admin.AdminClient;
import io.epochsink.admin.AdminException;
import io.epochsink.admin.JobFile;
import io.epochsink.harness.cluster.ClusterFile;
import io.epochsink.harness.cluster.ClusterOptions;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.cluster.ClusterStartup;
import io.epochsink.harness.cluster.JobFailedException;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.cluster.Role;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.sources.options.DurationConverter;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.storage.CatalogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts or resumes a cluster of detached local processes. */
@Command(
        description = {
            "Starts the table simulator, coordinators and writers on free loopback ports, submits the jobs, writes"
                    + " DIRECTORY/cluster.json, and returns once each job has aligned.",
            "On an existing DIRECTORY it resumes that cluster, with its earlier settings as the defaults.",
            "If the catalog properties name a catalog (uri, type or catalog-impl), it replaces the simulator."
        })
@SuppressWarnings("NullAway.Init") // picocli sets required options and defaults.
public final class ClusterUpCommand implements Callable<Integer> {
    private static final int DEFAULT_WRITER_PROCESS_COUNT = 2;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "For data, logs and cluster.json.")
    private Path directory;

    @Option(names = "--job", paramLabel = "FILE", description = "A job file. May be repeated.")
    private List<Path> jobPaths = new ArrayList<>();

    @Option(names = "--coordinators", paramLabel = "N", description = "Coordinator nodes (default: 1).")
    private @Nullable Integer coordinatorCount;

    @Option(names = "--writer-processes", paramLabel = "N", description = "Writer processes (default: 2).")
    private @Nullable Integer writerProcessCount;

    @Option(
            names = "--standby-writers",
            paramLabel = "N",
            description = "Writers of each job beyond its writer count, for failover and rescaling up (default: 0).")
    private int standbyWriterCount;

    @Option(
            names = "--timeout",
            defaultValue = "120s",
            converter = DurationConverter.class,
            paramLabel = "DURATION",
            description = "For each step of the start (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    @Mixin
    private CatalogOptions catalogOptions;

    @Override
    public Integer call() throws IOException {
        List<JobFile> jobFiles = jobPaths.stream().map(JobFile::read).toList();
        Map<String, Integer> hostedWriters = countHostedWriters(jobFiles);
        Path realDirectory = Files.createDirectories(directory).toRealPath();
        Optional<LocalCluster> previous =
                ClusterFile.readIfPresent(realDirectory).map(file -> LocalCluster.openCluster(realDirectory));
        previous.ifPresent(cluster ->
                cluster.getFile().hostedWriters().forEach((job, count) -> hostedWriters.merge(job, count, Math::max)));
        Preconditions.checkArgument(!hostedWriters.isEmpty(), "--job is required for a new cluster");

        var ports = new PortAllocator(
                realDirectory,
                previous.map(cluster -> cluster.getFile().ports()).orElse(Map.of()));
        LocalCluster cluster = LocalCluster.createCluster(
                createOptions(realDirectory, hostedWriters, findPoolArgument(jobFiles, previous), previous), ports);
        previous.ifPresent(previousCluster -> stopReplacedProcesses(previousCluster, cluster));
        startCluster(cluster, jobFiles);
        System.out.printf(
                "Coordinators: %s%nStatus page: http://%s/%nDetails: %s%n",
                String.join(",", cluster.getFile().coordinators()),
                ports.getAddress(ClusterPlanner.getHttpPortName(
                        cluster.getProcesses(Role.COORDINATOR).get(0).getId())),
                ClusterFile.getPath(realDirectory));
        return 0;
    }

    private Map<String, Integer> countHostedWriters(List<JobFile> jobFiles) {
        Preconditions.checkArgument(
                standbyWriterCount >= 0, "--standby-writers is %s, expected 0 or more", standbyWriterCount);
        Map<String, Integer> hostedWriters = new TreeMap<>();
        for (JobFile file : jobFiles) {
            JobSpec spec = file.buildSpec(Instant.now());
            Preconditions.checkArgument(
                    !hostedWriters.containsKey(spec.getName()), "Two job files have the name %s", spec.getName());
            if (SourceSpecs.parseOptions(spec.getSource()) instanceof JsonlOptions jsonl) {
                Preconditions.checkArgument(
                        Files.isDirectory(jsonl.directory()),
                        "Job %s: source.path %s is not a directory",
                        spec.getName(),
                        jsonl.directory());
            }
            // The application brings the writers of such a job.
            boolean embedded = spec.getSource().getType().equals("application");
            hostedWriters.put(spec.getName(), embedded ? 0 : spec.getWriterCount() + standbyWriterCount);
        }
        return hostedWriters;
    }

    /** Returns the writers' argument --pool, if the jobs are in a pool. */
    private static Optional<String> findPoolArgument(List<JobFile> jobFiles, Optional<LocalCluster> previous) {
        Set<Optional<String>> arguments = new HashSet<>();
        for (JobFile file : jobFiles) {
            String pool = file.buildSpec(Instant.now()).getPool();
            arguments.add(pool.isEmpty() ? Optional.empty() : Optional.of("--pool=" + pool));
        }
        previous.stream()
                .flatMap(cluster -> cluster.getFile().processes().stream())
                .filter(process -> process.role().equals(Role.WRITER.getLabel()))
                .forEach(process -> arguments.add(process.command().stream()
                        .filter(word -> word.startsWith("--pool="))
                        .findFirst()));
        Preconditions.checkArgument(
                arguments.size() <= 1, "The jobs of a local cluster must all be in one pool, or all in none");
        return arguments.stream().flatMap(Optional::stream).findFirst();
    }

    private ClusterOptions createOptions(
            Path realDirectory,
            Map<String, Integer> hostedWriters,
            Optional<String> poolArgument,
            Optional<LocalCluster> previous) {
        int previousCoordinatorCount = countProcesses(previous, Role.COORDINATOR, 1);
        int coordinators = coordinatorCount == null ? previousCoordinatorCount : coordinatorCount;
        int writerProcesses = writerProcessCount == null
                ? countProcesses(previous, Role.WRITER, DEFAULT_WRITER_PROCESS_COUNT)
                : writerProcessCount;
        Preconditions.checkArgument(coordinators >= 1, "--coordinators is %s, expected 1 or more", coordinators);
        Preconditions.checkArgument(
                writerProcesses >= 1, "--writer-processes is %s, expected 1 or more", writerProcesses);
        Preconditions.checkArgument(
                previous.isEmpty() || coordinators == previousCoordinatorCount,
                "--coordinators is %s, but the cluster in %s was created with %s",
                coordinators,
                directory,
                previousCoordinatorCount);
        Map<String, String> catalog = new TreeMap<>();
        previous.ifPresent(cluster -> catalog.putAll(cluster.getFile().catalog()));
        if (countProcesses(previous, Role.TABLE_SIM, 0) > 0) {
            catalog.keySet().removeAll(List.of("type", "uri"));
        }
        catalog.putAll(catalogOptions.loadProperties());
        return new ClusterOptions(
                realDirectory,
                coordinators,
                writerProcesses,
                hostedWriters,
                poolArgument.isPresent() ? ClusterOptions.Placement.POOL : ClusterOptions.Placement.SPREAD,
                catalog,
                // The user of a local cluster chooses both its jobs and its processes.
                Map.of(Role.WRITER, List.of(poolArgument.orElse("--source-directory=/"))),
                /* recordsHistory= */ false,
                /* proxied= */ false,
                /* servesStatusPage= */ true);
    }

    private void startCluster(LocalCluster cluster, List<JobFile> jobFiles) {
        List<ClusterProcess> stoppedProcesses = cluster.getProcesses().stream()
                .filter(process -> !process.isRunning())
                .collect(Collectors.toCollection(ArrayList::new));
        try (var admin = new AdminClient(
                cluster.getFile().coordinators(), TransportSecurity.LOOPBACK_PLAINTEXT, Duration.ofSeconds(3))) {
            var startup = new ClusterStartup(cluster, admin, timeout);
            startup.startProcesses();
            try {
                startup.submitJobs(jobFiles);
            } catch (CompletionException e) {
                if (e.getCause() instanceof AdminException refusal) {
                    // Throws if the cause is a job that has failed.
                    var unused = ClusterStartup.findUnalignedJob(admin, Map.of());
                    // The writers of a running cluster's other jobs are among the processes that were just started.
                    if (stoppedProcesses.size() < cluster.getProcesses().size()) {
                        stoppedProcesses.clear();
                    }
                    throw refusal;
                }
                throw e;
            }
            startup.waitForAlignment();
            admin.withTimeout(timeout).listJobs().forEach(job -> printJob(job.getStatus()));
        } catch (JobFailedException e) {
            // The failure outlives a restart, and only a running cluster can resume or delete the job.
            throw new IllegalStateException(
                    "%s. The cluster keeps running, so that you can resume or delete the job with --coordinators %s"
                            .formatted(
                                    e.getMessage(),
                                    String.join(",", cluster.getFile().coordinators())),
                    e);
        } catch (RuntimeException e) {
            LocalCluster.stopProcesses(stoppedProcesses);
            throw e;
        }
    }

    private static void printJob(JobStatus job) {
        System.out.printf(
                "Job %s is %s, with %d of %d writers.%n",
                job.getName(), job.getPhase(), job.getSessionCount(), job.getTargetWriterCount());
    }

    private static int countProcesses(Optional<LocalCluster> cluster, Role role, int defaultCount) {
        return cluster.map(found -> found.getProcesses(role).size())
                .filter(count -> count > 0)
                .orElse(defaultCount);
    }

    /** Stops the running processes whose command has changed, because jobs or processes were added. */
    private static void stopReplacedProcesses(LocalCluster previous, LocalCluster current) {
        List<ProcessHandle> kept = current.getProcesses().stream()
                .flatMap(process -> process.findHandle().stream())
                .toList();
        LocalCluster.stopProcesses(previous.getProcesses().stream()
                .filter(process -> process.findHandle().filter(kept::contains).isEmpty())
                .toList());
    }
}
