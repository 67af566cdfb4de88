package io.epochsink.simulation;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.simulation.check.TablePair;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A restore of a table, its dead-letter table or both from a backup of the catalog, while the coordinators are down. The
 * jobs that lost saved epochs must stop. The operator then submits them again, so that epochs, sequence numbers and metadata
 * versions repeat beside the files and markers of the lost ones.
 */
final class CatalogRestore {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRestore.class);

    /** Longer than any deletion of a dead process is delayed. A catalog that serializes commit calls can delay those longer. */
    private static final Duration DOWNTIME = Duration.ofSeconds(60);

    private final World world;

    CatalogRestore(World world) {
        this.world = world;
    }

    /** Draws the time of the backup and the operator's reaction. */
    void runRandomRestore(TablePair tables) {
        Scheduler scheduler = world.scheduler;
        Duration gracePeriod = TableSettings.getGracePeriod(tables.main());
        // The product may delete the files of a backup that is older than the grace period.
        long backupNanos = scheduler.getNowNanos()
                - scheduler.getRandom().nextLong(gracePeriod.minusMillis(1).toNanos());
        List<SimulatedTable> restored = scheduler.drawElement(
                List.of(tables.listTables(), List.of(tables.main()), List.of(tables.deadLetters())));
        stopMachines(scheduler.drawChance(0.5));
        if (!tables.isRestorable(restored, backupNanos)) {
            startMachines();
            return;
        }
        restoreTables(restored, backupNanos);
        startMachines();
        if (scheduler.drawChance(0.5)) {
            awaitStoppedJobs();
            world.runFor(gracePeriod.multipliedBy(2));
        }
        if (scheduler.drawChance(0.5)) {
            resubmitAffectedJobs();
        } else {
            stopMachines(scheduler.drawChance(0.5));
            world.checkers.values().forEach(JobChecker::onLossAccepted);
            world.replaceClusterState(ClusterTransitions.INITIAL_STATE);
            startMachines();
        }
        restored.forEach(CatalogRestore::enableDeletion);
    }

    /** The backup can be from a time when a fault had disabled deletion. */
    private static void enableDeletion(SimulatedTable table) {
        Map<String, String> properties = table.getState().getVersion().properties();
        if (!properties.getOrDefault(TableSettings.GC_ENABLED, "true").equals("true")) {
            table.getExternalClient().setProperty(TableSettings.GC_ENABLED, "true");
        }
        if (TableSettings.FOREIGN_OWNER.equals(properties.get(TableSettings.OWNER))) {
            table.getExternalClient().setProperty(TableSettings.OWNER, table.getName());
        }
    }

    void stopMachines(boolean keepsWritersRunning) {
        (keepsWritersRunning ? world.coordinators : world.listMachines()).forEach(machine -> machine.kill(true));
        world.runFor(DOWNTIME);
    }

    void startMachines() {
        world.listMachines().forEach(Machine::startIfStopped);
    }

    void restoreTables(List<SimulatedTable> tables, long backupNanos) {
        world.scheduler.countBranch("catalog restored");
        for (SimulatedTable table : tables) {
            LOG.info("The catalog restores table {} to {} ms", table.getName(), backupNanos / 1_000_000);
            table.setState(table.getStateBefore(backupNanos));
            for (JobSpec job : world.configuration.jobs()) {
                if (job.getTable().equals(table.getName())) {
                    world.getChecker(job.getName()).onTableRestored(table.getState(), world.getJob(job.getName()));
                }
            }
        }
    }

    void awaitStoppedJobs() {
        world.awaitCompletion(() -> world.checkers.values().stream()
                .filter(JobChecker::isFailureExpected)
                .filter(checker -> !checker.hasConverged())
                .findFirst()
                .map(checker -> checker.describeProgress() + ", and has not stopped"));
    }

    void resubmitAffectedJobs() {
        for (JobSpec job : world.configuration.jobs()) {
            JobChecker checker = world.getChecker(job.getName());
            if (checker.lacksCommittedEpoch()) {
                LOG.info("Job {} is deleted and submitted again", job.getName());
                world.alterJob(AlterJob.newBuilder()
                        .setJob(job.getName())
                        .setDelete(world.getJob(job.getName()).getUuid()));
                checker.onLossAccepted();
                world.submitJob(job);
            }
        }
    }
}
