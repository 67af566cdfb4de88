package io.epochsink.harness.fault;

import io.epochsink.admin.AdminException;
import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.scenario.FaultSpec;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Disturbances by operators and by other clients of the cluster or the table. */
final class ClientFaults {
    private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROCESS_START_TIME = Duration.ofSeconds(2);

    private final FaultContext context;
    private final OutsideCommitter outsideCommitter;
    private final JobUpdates jobUpdates;
    private final DeadLetterReplays replays;
    private final AtomicInteger unsolicitedProcessCount = new AtomicInteger();

    ClientFaults(FaultContext context) {
        this.context = context;
        this.outsideCommitter =
                new OutsideCommitter(context.tables(), context.plan().createOutsideLoad());
        this.jobUpdates = new JobUpdates(context);
        this.replays = new DeadLetterReplays(context, outsideCommitter);
    }

    DeadLetterReplays getReplays() {
        return replays;
    }

    ActiveFault startFault(FaultSpec fault, SplittableRandom random) {
        List<String> jobs = context.getJobNames();
        String job = jobs.get(random.nextInt(jobs.size()));
        return switch (fault.type()) {
            case RESCALE -> {
                int writerCount = Objects.requireNonNull(fault.writers()).get(0);
                context.admin().rescaleJob(job, writerCount);
                yield ActiveFault.createInstant(job + " to " + writerCount + " writers");
            }
            case PAUSE_JOB -> pauseJob(job);
            case UNSOLICITED_WRITER -> startUnsolicitedWriters(job);
            case OUTSIDE_COMMIT -> ActiveFault.createInstant(outsideCommitter.appendRow());
            case OUTSIDE_DELETE -> ActiveFault.createInstant(outsideCommitter.deleteRow(random));
            case OUTSIDE_REWRITE -> ActiveFault.createInstant(outsideCommitter.rewriteFile(random));
            case SCHEMA_CHANGE -> ActiveFault.createInstant(outsideCommitter.changeSchema(random));
            case JOB_UPDATE -> ActiveFault.createInstant(jobUpdates.changeEpochInterval(job, random));
            case ADD_TOPIC -> {
                jobUpdates.addTopics();
                yield ActiveFault.createInstant("");
            }
            case REPLAY -> ActiveFault.createInstant(replays.replaySavedDeadLetters(random));
            default -> throw new IllegalArgumentException(fault.type() + " is not a client fault");
        };
    }

    private ActiveFault pauseJob(String job) {
        Runnable resume = () -> WallClock.waitUntil(RESUME_TIMEOUT, () -> tryResumeJob(job));
        try {
            context.admin().pauseJob(job);
            return new ActiveFault(job, resume);
        } catch (AdminException e) {
            // The request may still take effect, so the job is resumed in any case.
            return new ActiveFault(job + " (unconfirmed)", resume);
        }
    }

    private boolean tryResumeJob(String job) {
        try {
            // Resuming would also clear a failure, which the run must show.
            if (context.admin().getJob(job).getFailure().isEmpty()) {
                context.admin().resumeJob(job);
            }
            return true;
        } catch (AdminException e) {
            return false;
        }
    }

    private ActiveFault startUnsolicitedWriters(String job) {
        String id = "unsolicited" + unsolicitedProcessCount.getAndIncrement();
        ClusterProcess process =
                context.cluster().addProcess(context.planner().planWriter(id, List.of("--job", job + "=2")));
        process.startProcess();
        WallClock.sleepFor(PROCESS_START_TIME);
        return new ActiveFault(id + " of " + job, process::killProcess);
    }
}
