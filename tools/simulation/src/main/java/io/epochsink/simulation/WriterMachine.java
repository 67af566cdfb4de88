package io.epochsink.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.simulation.writer.SimulatedApplication;
import io.epochsink.simulation.writer.SimulatedDisk;
import io.epochsink.simulation.writer.SimulatedStager;
import io.epochsink.writer.PoolHost;
import io.epochsink.writer.Writer;
import io.epochsink.writer.WriterClient;
import io.epochsink.writer.WriterEnvironment;
import io.epochsink.writer.session.SessionContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a production writer client, with writers of every job. */
final class WriterMachine extends Machine {
    /** For one record. */
    Duration encodingTime = Duration.ZERO;
    /** If false, its streams behave as if the writer or the coordinator were of a release without staging groups. */
    boolean supportsGroups = true;

    /** If it is not null, the first log operation of the next process, which is a recovery, waits for it. */
    @Nullable
    CompletableFuture<Void> recoveryGate;

    private final String writerIdPrefix;
    private final Map<String, SimulatedDisk> disks = new TreeMap<>();
    private final List<SimulatedApplication> applications = new ArrayList<>();

    WriterMachine(World world, String name, String writerIdPrefix) {
        super(world, name);
        this.writerIdPrefix = writerIdPrefix;
    }

    Collection<SimulatedDisk> getDisks() {
        return disks.values();
    }

    /** Returns whether a writer whose latest assignment has {@code slice} of job {@code jobName} has a full disk. */
    boolean hasFullDisk(String jobName, int slice) {
        return applications.stream()
                .filter(application -> application.getWriter().getJobName().equals(jobName)
                        && application.getSlices().stream().anyMatch(assigned -> assigned.getSlice() == slice))
                .anyMatch(application ->
                        getDisk(jobName, application.getWriter().getWriterId()).isFull());
    }

    List<SimulatedApplication> getApplications() {
        return applications;
    }

    @Override
    void startProgram(SimulatedProcess process) {
        SessionContext session = new SessionContext(
                getLoop(),
                (address, listener) -> new SimulatedStream(world, this, world.getCoordinator(address), listener),
                new SimulatedStager(
                        world.scheduler,
                        world.network,
                        process,
                        name,
                        world.objects,
                        world.configuration.partitionCount(),
                        world.configuration.columnCount(),
                        () -> encodingTime),
                task -> runLogOperation(process, task),
                world.scheduler.splitRandom());
        WriterEnvironment environment = new WriterEnvironment(session, this::getDisk, process, process, () -> {});
        List<String> seeds = world.scheduler.drawChance(0.5)
                ? world.coordinators.stream().map(machine -> machine.name).toList()
                : List.of(world.scheduler.drawElement(world.coordinators).name);
        WriterClient client = WriterClient.create(environment, seeds, world.configuration.maxLogBytes(), name);
        applications.clear();
        Host host = new Host(process, client);
        String pool = world.configuration.jobs().get(0).getPool();
        if (!pool.isEmpty()) {
            client.joinPool(new PoolHost.Identity(pool, getZone(), writerIdPrefix, 1), host);
            return;
        }
        for (JobSpec job : world.configuration.jobs()) {
            for (int index = 0; index < world.configuration.writersPerProcess(); index++) {
                host.startWriter(job.getName(), writerIdPrefix + "-" + index);
            }
        }
    }

    String getZone() {
        return "z" + Math.floorMod(writerIdPrefix.hashCode(), 3);
    }

    private SimulatedDisk getDisk(String jobName, String writerId) {
        return disks.computeIfAbsent(jobName + "/" + writerId, key -> new SimulatedDisk(world.scheduler));
    }

    private void runLogOperation(SimulatedProcess process, Runnable task) {
        if (recoveryGate == null) {
            process.execute(task);
        } else {
            var unused = recoveryGate.thenRun(() -> process.execute(task));
            recoveryGate = null;
        }
    }

    private final class Host implements PoolHost {
        /** So high that the simulated loads fill a process. It is only reported, and delays nothing. */
        private static final Duration RECORD_CPU_TIME = Duration.ofMillis(10);

        private final SimulatedProcess process;
        private final WriterClient client;
        private long closedRecordCount;

        Host(SimulatedProcess process, WriterClient client) {
            this.process = process;
            this.client = client;
        }

        @Override
        @CanIgnoreReturnValue
        public Writer startWriter(String jobName, String writerId) {
            JobChecker checker = world.getChecker(jobName);
            SimulatedApplication application = new SimulatedApplication(
                    world.scheduler, process, client, jobName, writerId, checker.getSource(), checker::onSaved);
            applications.add(application);
            return application.getWriter();
        }

        @Override
        public void onWriterClosed(Writer writer) {
            closedRecordCount += writer.getStatistics().appendedRecordCount();
            applications.removeIf(application -> application.getWriter().equals(writer));
        }

        @Override
        public Duration getCpuTime() {
            return RECORD_CPU_TIME.multipliedBy(closedRecordCount
                    + applications.stream()
                            .mapToLong(application ->
                                    application.getWriter().getStatistics().appendedRecordCount())
                            .sum());
        }
    }
}
