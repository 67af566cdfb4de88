package io.epochsink.simulation;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.CatalogLimitation;
import io.epochsink.simulation.store.StoreProfile;
import io.epochsink.simulation.writer.SimulatedSource;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link JobFault} to one job of a cluster without other faults, and checks P9 for the other jobs. */
final class JobFaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(JobFaultInjector.class);

    /** The other jobs must save each record within this time. */
    private static final Duration MAX_RECORD_AGE = Duration.ofSeconds(10);

    /** With this profile, no commit call takes a significant part of {@link #MAX_RECORD_AGE}. */
    private static final StoreProfile STORE_PROFILE =
            new StoreProfile(Duration.ofMillis(200), Duration.ofMillis(400), false, false);

    private static final int BACKLOG_RECORD_COUNT = 2_000;

    private final World world;
    private final Scheduler scheduler;
    private final JobSpec job;

    /** {@code world} must just have started. */
    JobFaultInjector(World world, JobSpec job) {
        this.world = world;
        this.job = job;
        scheduler = world.scheduler;
    }

    void injectFault(JobFault kind, Duration duration) {
        String name = job.getName();
        SimulatedSource source = world.getChecker(name).getSource();
        world.tables.values().forEach(table -> table.setProfile(STORE_PROFILE));
        world.runFor(scheduler.drawDuration(100, 5_000));
        LOG.info("Fault {} (job {})", kind, name);
        scheduler.countBranch("job fault: " + kind);
        switch (kind) {
            case ADD_BACKLOG -> {
                source.addRecords(scheduler.getRandom().nextInt(source.getSliceCount()), BACKLOG_RECORD_COUNT);
                repeatAction(duration, () -> {});
            }
            case HOLD_UPLOADS -> {
                world.network.block(name, Network.STORE);
                repeatAction(duration, () -> {});
                world.network.unblock(name, Network.STORE);
            }
            case FAIL_SOURCE -> {
                source.setFailing(true);
                repeatAction(duration, () -> {});
                source.setFailing(false);
            }
            case REQUEST_COLUMNS ->
                repeatAction(duration, () -> new RequestClient(world).requestSchema(name, scheduler.drawChance(0.95)));
            case REQUEST_FORBIDDEN_COLUMNS -> {
                world.getTable(job.getTable()).addLimitation(CatalogLimitation.REFUSES_SCHEMA_CHANGES);
                repeatAction(duration, () -> new RequestClient(world).requestSchema(name, true));
            }
            case ADD_SLICES -> repeatAction(duration, source::addSlice);
            case RESCALE_REPEATEDLY ->
                repeatAction(
                        duration,
                        () -> world.alterJob(createAlteration()
                                .setRescaleToWriterCount(scheduler
                                        .getRandom()
                                        .nextInt(1, world.configuration.getMaxWriterCount() + 1))));
            case PAUSE_REPEATEDLY -> {
                repeatAction(
                        duration,
                        () -> world.alterJob(
                                createAlteration().setPaused(!world.getJob(name).getPaused())));
                world.alterJob(createAlteration().setPaused(false));
            }
            case RESUBMIT_REPEATEDLY ->
                repeatAction(duration, () -> {
                    world.alterJob(
                            createAlteration().setDelete(world.getJob(name).getUuid()));
                    world.submitJob(job);
                });
        }
    }

    /** Runs {@code action} at a random interval, and checks the other jobs after each. */
    private void repeatAction(Duration duration, Runnable action) {
        Duration interval = scheduler.drawDuration(150, 2_000);
        long endNanos = scheduler.getNowNanos() + duration.toNanos();
        while (scheduler.getNowNanos() < endNanos && scheduler.getViolation() == null) {
            action.run();
            world.runFor(interval);
            world.checkers.keySet().stream()
                    .filter(name -> !name.equals(job.getName()))
                    .forEach(this::checkRecordAges);
        }
    }

    private void checkRecordAges(String name) {
        world.getChecker(name).findOldestUnsavedRecords().forEach((slice, record) -> {
            if (scheduler.getNowNanos() - record.arrivalNanos() > MAX_RECORD_AGE.toNanos()) {
                scheduler.reportViolation(
                        "%s: P9: a record of slice %d is unsaved after %d s, while only %s has a fault"
                                .formatted(name, slice, MAX_RECORD_AGE.toSeconds(), job.getName()));
            }
        });
    }

    private AlterJob.Builder createAlteration() {
        return AlterJob.newBuilder().setJob(job.getName());
    }
}
