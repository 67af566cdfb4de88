package io.epochsink.simulation;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Rebalance;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.writer.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies random faults. Each lasts a random time, so faults overlap each other and each other's recovery. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

    private final World world;
    private final Scheduler scheduler;
    private final Map<Integer, Runnable> pendingRepairs = new TreeMap<>();
    private int nextRepairId;
    private ClusterState backup = ClusterTransitions.INITIAL_STATE;
    private int duplicateProcessCount;

    /** Another client's orphan removal must spare the files of the last 5 s, by the clock of every node. */
    private Duration minOrphanAge = Duration.ofSeconds(5);

    FaultInjector(World world) {
        this.world = world;
        scheduler = world.scheduler;
    }

    /** A run has only some kinds of fault, because with all of them at once few runs would get far enough. */
    List<Fault> drawFaultKinds() {
        double share = scheduler.drawElement(List.of(0.1, 0.25, 0.6));
        List<Fault> kinds = new ArrayList<>(Arrays.stream(Fault.values())
                .filter(kind -> scheduler.drawChance(share))
                .toList());
        kinds.add(scheduler.drawElement(List.of(Fault.KILL_PROCESS, Fault.RESCALE, Fault.SUSPECT_NODE)));
        return kinds;
    }

    /** Injects faults for {@code duration}, and then repairs all that remain. */
    void injectFaults(List<Fault> kinds, Duration duration) {
        world.setMessageFaultProbability(scheduler.drawElement(List.of(0.0, 0.01, 0.08)));
        TableFaultInjector tableFaults = new TableFaultInjector(world, this::repairLater);
        tableFaults.startInjecting();
        double meanGapMillis = scheduler.drawElement(List.of(400, 1_500, 4_000));
        long endNanos = scheduler.getNowNanos() + duration.toNanos();
        while (scheduler.getNowNanos() < endNanos && scheduler.getViolation() == null) {
            world.runFor(Duration.ofNanos((long) (scheduler.getRandom().nextExponential() * meanGapMillis * 1e6)));
            if (scheduler.drawChance(0.2)) {
                backup = world.getLog().getState();
                world.writers.forEach(machine -> machine.getDisks().forEach(SimulatedDisk::takeBackup));
            }
            injectFault(scheduler.drawElement(kinds));
        }
        tableFaults.stopInjecting();
        world.setMessageFaultProbability(0);
        List.copyOf(pendingRepairs.keySet()).forEach(this::runRepair);
    }

    void injectFault(Fault kind) {
        Machine machine = scheduler.drawElement(world.listMachines());
        WriterMachine writer = scheduler.drawElement(world.writers);
        JobSpec job = scheduler.drawElement(world.configuration.jobs());
        SimulatedTable table = world.getTable(job.getTable());
        LOG.info("Fault {} (machine {}, writer machine {}, job {})", kind, machine.name, writer.name, job.getName());
        scheduler.countBranch("fault: " + kind);
        switch (kind) {
            case KILL_PROCESS -> restartMachine(machine, true);
            case LOSE_MACHINE -> restartMachine(machine, false);
            case LOSE_POWER_EVERYWHERE -> {
                world.listMachines().forEach(each -> restartMachine(each, false));
                world.writers.forEach(each -> each.getDisks().forEach(SimulatedDisk::losePower));
            }
            case PAUSE_PROCESS -> {
                SimulatedProcess process = machine.getProcess();
                process.pause();
                repairLater(process::resume);
            }
            case THROW_EXCEPTION ->
                machine.getLoop().injectAfter(scheduler.getRandom().nextInt(200));
            case PARTITION -> partitionMachine(machine);
            case SLOW_NETWORK -> {
                world.network.setExtraDelay(machine.name, scheduler.drawDuration(50, 5_000));
                repairLater(() -> world.network.setExtraDelay(machine.name, Duration.ZERO));
            }
            case SKEW_CLOCK -> {
                Duration skew = Duration.ofMillis(scheduler.getRandom().nextLong(-3_600_000, 3_600_000));
                machine.getProcess().setClockSkew(skew);
                minOrphanAge = minOrphanAge.plus(skew.abs());
            }
            case SUSPECT_NODE -> scheduler.drawElement(world.coordinators).expireNode();
            case REBALANCE ->
                world.getLog()
                        .applyRecord(ClusterTransitions.newRecord()
                                .setRebalance(Rebalance.getDefaultInstance())
                                .build());
            case DAMAGE_DISK -> damageDisks(writer);
            case FILL_DISK -> {
                writer.getDisks().forEach(disk -> disk.setFull(true));
                repairLater(() -> writer.getDisks().forEach(disk -> disk.setFull(false)));
            }
            case DUPLICATE_WRITER_ID -> {
                WriterMachine duplicateProcess = new WriterMachine(world, "x" + duplicateProcessCount++, writer.name);
                duplicateProcess.startIfStopped();
                repairLater(() -> duplicateProcess.kill(true));
            }
            case STOP_WRITER -> stopWriter(writer);
            case RESCALE ->
                world.alterJob(createAlteration(job)
                        .setRescaleToWriterCount(
                                scheduler.getRandom().nextInt(1, world.configuration.getMaxWriterCount() + 1)));
            case PAUSE_JOB -> {
                world.alterJob(createAlteration(job).setPaused(true));
                repairLater(() -> world.alterJob(createAlteration(job).setPaused(false)));
            }
            case RESUBMIT_JOB -> resubmitJob(job);
            case RETIRE_JOB -> {
                resubmitJob(job);
                new RequestClient(world).retireJob(job);
            }
            case SUBMIT_REQUEST ->
                IntStream.range(0, scheduler.getRandom().nextInt(1, 5))
                        .forEach(index -> new RequestClient(world).submitRandomRequest(job));
            case REQUEST_SCHEMA -> new RequestClient(world).requestSchema(job.getName(), scheduler.drawChance(0.7));
            case ADD_SLICE -> world.getChecker(job.getName()).getSource().addSlice();
            case STORE_OUTAGE -> world.listMachines().forEach(each -> blockLink(each.name, Network.STORE));
            case CHANGE_STORE_PROFILE -> table.setProfile(Configuration.drawStoreProfile(scheduler));
            case CHANGE_SCHEMA -> {
                if (scheduler.drawChance(0.5)) {
                    table.getExternalClient().addColumn(scheduler.drawElement(ObjectStore.Row.EXTRA_KEYS));
                } else {
                    table.getExternalClient().changeSchema();
                }
            }
            case DELETE_STAGED_FILES -> world.objects.deleteUnrequestedFiles(minOrphanAge);
            case LOSE_COORDINATOR_STATE -> world.replaceClusterState(ClusterTransitions.INITIAL_STATE);
            case RESTORE_COORDINATOR_STATE -> {
                world.replaceClusterState(backup);
                world.configuration
                        .jobs()
                        .forEach(each -> world.alterJob(createAlteration(each).setPaused(false)));
            }
        }
    }

    private void restartMachine(Machine machine, boolean resetConnections) {
        machine.kill(resetConnections);
        repairLater(machine::startIfStopped);
    }

    private void partitionMachine(Machine machine) {
        List<String> peers = new ArrayList<>(List.of(Network.LOG, Network.STORE));
        world.listMachines().forEach(each -> peers.add(each.name));
        boolean complete = scheduler.drawChance(0.4);
        for (String peer : peers) {
            if (complete || scheduler.drawChance(0.3)) {
                blockLink(machine.name, peer);
            }
            if (complete || scheduler.drawChance(0.3)) {
                blockLink(peer, machine.name);
            }
        }
    }

    private void blockLink(String from, String to) {
        world.network.block(from, to);
        repairLater(() -> world.network.unblock(from, to));
    }

    private void damageDisks(WriterMachine writer) {
        List<Consumer<SimulatedDisk>> damages = List.of(
                SimulatedDisk::losePower, SimulatedDisk::erase, SimulatedDisk::restoreBackup, SimulatedDisk::flipBit);
        if (scheduler.drawChance(0.8)) {
            restartMachine(writer, true);
            writer.getDisks().forEach(disk -> scheduler.drawElement(damages).accept(disk));
        } else {
            writer.getDisks().forEach(SimulatedDisk::flipBit);
        }
    }

    private void stopWriter(WriterMachine writer) {
        if (writer.isRunning() && !writer.getApplications().isEmpty()) {
            var unused =
                    scheduler.drawElement(writer.getApplications()).getWriter().close(scheduler.drawDuration(1, 3_000));
            repairLater(() -> {
                writer.kill(true);
                writer.startIfStopped();
            });
        }
    }

    private void resubmitJob(JobSpec job) {
        ClusterState state = world.getLog().getState();
        if (state.containsJobs(job.getName())) {
            world.alterJob(createAlteration(job)
                    .setDelete(state.getJobsOrThrow(job.getName()).getUuid()));
            repairLater(() -> world.submitJob(job));
        }
    }

    private void repairLater(Runnable repair) {
        int repairId = nextRepairId++;
        pendingRepairs.put(repairId, repair);
        scheduler.schedule(scheduler.drawDuration(20, 25_000), () -> runRepair(repairId));
    }

    private void runRepair(int repairId) {
        Runnable repair = pendingRepairs.remove(repairId);
        if (repair != null) {
            repair.run();
        }
    }

    private static AlterJob.Builder createAlteration(JobSpec job) {
        return AlterJob.newBuilder().setJob(job.getName());
    }
}
