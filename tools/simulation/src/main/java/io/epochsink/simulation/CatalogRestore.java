package io.epochsink.simulation;

import com.google.common.collect.Lists;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.simulation.check.TablePair;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.writer.SimulatedDisk;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A restore of one table and its dead-letter table from a backup of the catalog, while every process is down. The jobs
 * that lost saved epochs must stop. The operator then submits them again, so that epochs, sequence numbers and metadata
 * versions repeat beside the files and markers of the lost ones.
 */
final class CatalogRestore {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRestore.class);
    /** Longer than any call of a dead process is delayed. */
    private static final Duration DOWNTIME = Duration.ofSeconds(60);

    private CatalogRestore() {}

    static void restoreTables(World world, TablePair tables) {
        Scheduler scheduler = world.scheduler;
        Duration gracePeriod = TableSettings.getGracePeriod(tables.main());
        // The product may delete the files of a backup that is older than the grace period.
        long backupNanos = scheduler.getNowNanos()
                - scheduler.getRandom().nextLong(gracePeriod.minusMillis(1).toNanos());
        stopMachines(world);
        boolean isRestored = tables.isRestorable(backupNanos);
        if (isRestored) {
            LOG.info("The catalog restores table {} to {} ms", tables.main().getName(), backupNanos / 1_000_000);
            scheduler.countBranch("catalog restored");
            Lists.reverse(tables.listTables()).forEach(table -> table.setState(table.getStateBefore(backupNanos)));
            rewindCheckers(world, world.getLog().getState());
        }
        world.listMachines().forEach(Machine::startIfStopped);
        if (isRestored && scheduler.drawChance(0.5)) {
            world.awaitCompletion(() -> world.checkers.values().stream()
                    .filter(JobChecker::isFailureExpected)
                    .filter(checker -> !checker.hasConverged())
                    .findFirst()
                    .map(checker -> checker.describeProgress() + ", and has not stopped"));
            world.runFor(gracePeriod.multipliedBy(2));
        }
        if (isRestored) {
            stopMachines(world);
            rewindCheckers(world, ClusterTransitions.INITIAL_STATE);
            world.replaceClusterState(ClusterTransitions.INITIAL_STATE);
            world.listMachines().forEach(Machine::startIfStopped);
        }
    }

    private static void stopMachines(World world) {
        world.listMachines().forEach(machine -> machine.kill(true));
        world.runFor(DOWNTIME);
        world.writers.forEach(machine -> machine.getDisks().forEach(SimulatedDisk::erase));
    }

    private static void rewindCheckers(World world, ClusterState state) {
        for (JobSpec job : world.configuration.jobs()) {
            world.getChecker(job.getName())
                    .onTableRestored(
                            TablePair.getEpoch(world.getTable(job.getTable()), job.getName()),
                            state.getJobsOrDefault(job.getName(), JobState.getDefaultInstance()));
        }
    }
}
