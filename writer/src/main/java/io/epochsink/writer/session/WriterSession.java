package io.epochsink.writer.session;

import com.google.common.base.Ascii;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Leave;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.WriterLog;
import io.epochsink.writer.staging.BadRecordException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One writer's membership in one job. Except for the getters and {@link #closeLog}, methods run on the event loop. */
public final class WriterSession {
    private static final Logger LOG = LoggerFactory.getLogger(WriterSession.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
    // A member that reconnects is refused once, just before its Join opens a round in which it keeps its slices.
    private static final Duration STANDBY_REVOCATION_DELAY = Duration.ofSeconds(5);

    private enum State {
        /** There is no stream to the job's owner. */
        DISCONNECTED,
        /** The next Join is due after a delay. An Align for an earlier Join of this sequence is still accepted. */
        WAITING,
        /** A Join is unanswered. */
        JOINING,
        /** The pipeline runs. */
        MEMBER
    }

    private final SessionContext context;
    private final String jobName;
    private final String writerId;
    private final SessionListener listener;
    private final LogWorker logWorker;
    private final SessionCounters counters = new SessionCounters();

    private final Backoff joinBackoff;
    private final Backoff failureBackoff;
    private State state = State.DISCONNECTED;
    private long sequence;
    private @Nullable NodeConnection owner;
    private EventLoop.@Nullable Timer joinTimer;
    private EventLoop.@Nullable Timer standbyTimer;
    // Of the last Align. It outlives the membership, because its reported epochs can be saved until the next Align.
    private @Nullable EpochPipeline pipeline;
    private String jobUuid = "";
    private long savedEpoch = -1;
    private @Nullable String jobFailure;
    private String sourceError = "";
    private @Nullable RefusalCode lastRefusalCode;

    public WriterSession(
            SessionContext context, String jobName, String writerId, WriterLog log, SessionListener listener) {
        this.context = context;
        this.jobName = jobName;
        this.writerId = writerId;
        this.listener = listener;
        logWorker = new LogWorker(log, listener, context.logExecutor());
        joinBackoff = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(30), context.random());
        failureBackoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(10), context.random());
    }

    public String getJobName() {
        return jobName;
    }

    public String getWriterId() {
        return writerId;
    }

    public SessionCounters getCounters() {
        return counters;
    }

    /** Sends AddSlices, if the writer is a member. */
    public void addSlices(List<Slice> slices) {
        if (state == State.MEMBER) {
            send(WriterMessage.newBuilder()
                    .setAddSlices(AddSlices.newBuilder().setJobUuid(jobUuid).addAllSlices(slices)));
        }
    }

    /** Sends FailJob in this round and each later one, until a refusal says that the job is stopped. */
    public void failJob(String reason) {
        if (jobFailure == null) {
            jobFailure = reason;
            sendFailJob(reason);
        }
    }

    public void setSourceError(String message) {
        sourceError = Ascii.truncate(message, Limits.MAX_TEXT_LENGTH, "...");
    }

    /** Closes the log after the operations that are queued. The session must have left its job. */
    public CompletableFuture<Void> closeLog() {
        return logWorker.closeLog();
    }

    void start(long firstSequence) {
        sequence = firstSequence;
        logWorker.recover();
    }

    /** Leaves the job for good, and returns the last sequence. */
    long leave() {
        long lastSequence = sequence;
        send(WriterMessage.newBuilder()
                .setLeave(Leave.newBuilder().setWriterId(writerId).setJoinSequence(sequence)));
        onOwnerLost();
        return lastSequence;
    }

    void onOwnerConnected(NodeConnection connection) {
        owner = connection;
        startJoining(null);
    }

    void onOwnerLost() {
        if (state != State.DISCONNECTED) {
            giveUpSequence();
            setState(State.DISCONNECTED);
            owner = null;
        }
    }

    /** The owner has repeated its JobOwner, so it may now be ready for a writer that it refused as not the owner. */
    void onOwnerConfirmed() {
        if (state == State.WAITING && lastRefusalCode == RefusalCode.REFUSAL_CODE_NOT_OWNER) {
            startJoining(null);
        }
    }

    void onRoundOpened(RoundId round) {
        if (state == State.MEMBER) {
            if (isCurrentRound(round)) {
                return;
            }
            giveUpSequence();
        }
        cancelStandbyTimer();
        startJoining(round);
    }

    void onAlign(Align align, WriterAssignment assignment) {
        if (state == State.MEMBER || assignment.getJoinSequence() != sequence) {
            return;
        }
        Optional<String> problem = AlignValidator.findProblem(align, assignment).or(() -> findStaleness(align));
        if (problem.isPresent()) {
            LOG.error("Writer {} of job {} ignores an Align: {}", writerId, jobName, problem.get());
            rejoinAfter(failureBackoff.nextDelay());
            return;
        }
        boolean isSameJob = align.getJobUuid().equals(jobUuid);
        if (!isSameJob && !jobUuid.isEmpty()) {
            jobFailure = null;
        }
        SourceTimes savedTimes = isSameJob && pipeline != null ? pipeline.getSavedTimes() : new SourceTimes();
        jobUuid = align.getJobUuid();
        setSavedEpoch(align.getResumeEpoch() - 1);
        setState(State.MEMBER);
        cancelStandbyTimer();
        lastRefusalCode = null;
        sourceError = "";
        counters.roundCount.incrementAndGet();
        LOG.debug("Writer {} of job {} resumes at epoch {}", writerId, jobName, align.getResumeEpoch());
        pipeline = new EpochPipeline(context, logWorker, align, assignment, savedTimes, new PipelineObserver());
        pipeline.start();
        context.stager().warmUp(align);
        if (jobFailure != null) {
            sendFailJob(jobFailure);
        }
    }

    void onProgress(Progress progress) {
        if (pipeline != null && isCurrentRound(progress.getRound())) {
            pipeline.onProgress(progress);
        }
        if (state == State.MEMBER && listener.isQueueFull()) {
            LOG.error(
                    "Writer {} of job {} gives up its round until its listener, which is blocked, has caught up",
                    writerId,
                    jobName);
            rejoinAfter(failureBackoff.nextDelay());
        }
    }

    void onRefusal(Refusal refusal) {
        notifyRefusal(refusal);
        if (!isAffectedBy(refusal)) {
            return;
        }
        if (refusal.getCode() == RefusalCode.REFUSAL_CODE_JOB_STOPPED) {
            jobFailure = null;
        }
        if (state == State.MEMBER) {
            giveUpSequence();
        }
        scheduleJoin(Refusals.getRetryDelay(refusal, MIN_RETRY_DELAY));
        if (refusal.getCode() == RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND) {
            if (standbyTimer == null) {
                standbyTimer = context.loop().schedule(STANDBY_REVOCATION_DELAY, logWorker::revokeAppenders);
            }
        } else if (Refusals.isLossOfSlices(refusal)) {
            logWorker.revokeAppenders();
        }
    }

    void notifyRefusal(Refusal refusal) {
        Level level = Refusals.isRoutine(refusal) ? Level.INFO : Level.WARN;
        LOG.atLevel(refusal.getCode() == lastRefusalCode ? Level.DEBUG : level)
                .log("Writer {} of job {} got {}: {}", writerId, jobName, refusal.getCode(), refusal.getReason());
        lastRefusalCode = refusal.getCode();
        counters.refusalCount.incrementAndGet();
        logWorker.notifyRefusal(refusal);
    }

    private boolean isAffectedBy(Refusal refusal) {
        if (refusal.getCode() == RefusalCode.REFUSAL_CODE_LATE_JOIN) {
            return false;
        }
        if (refusal.getJoinSequence() != 0) {
            return refusal.getJoinSequence() == sequence && (state != State.MEMBER || Refusals.isLossOfSlices(refusal));
        }
        if (refusal.hasRound()) {
            return state == State.MEMBER && isCurrentRound(refusal.getRound());
        }
        return Refusals.isLossOfSlices(refusal) || refusal.getCode() == RefusalCode.REFUSAL_CODE_NOT_OWNER;
    }

    private Optional<String> findStaleness(Align align) {
        if (align.getJobUuid().equals(jobUuid) && align.getResumeEpoch() <= savedEpoch) {
            return Optional.of("it resumes at epoch " + align.getResumeEpoch() + ", but epoch " + savedEpoch
                    + " is saved, so the coordinator is stale or the table was rolled back");
        }
        return Optional.empty();
    }

    private boolean isCurrentRound(RoundId round) {
        return pipeline != null && pipeline.getRound().equals(round);
    }

    /** Makes every answer to the Joins so far obsolete, and stops the pipeline. */
    private void giveUpSequence() {
        sequence++;
        if (pipeline != null) {
            pipeline.stop();
        }
    }

    private void rejoinAfter(Duration delay) {
        giveUpSequence();
        scheduleJoin(delay);
    }

    private void scheduleJoin(Duration delay) {
        setState(State.WAITING);
        joinTimer = context.loop().schedule(delay, () -> startJoining(null));
    }

    private void startJoining(@Nullable RoundId round) {
        setState(State.JOINING);
        joinBackoff.reset();
        Join.Builder join = Join.newBuilder().setWriterId(writerId).setSequence(sequence);
        sendJoin(round == null ? join.build() : join.setRound(round).build());
    }

    /** Repeats an unanswered Join unchanged, so that a slow coordinator still sees one session. */
    private void sendJoin(Join join) {
        if (!listener.isQueueFull()) {
            counters.joinCount.incrementAndGet();
            listener.onJoin(sequence);
            send(WriterMessage.newBuilder().setJoin(join));
        }
        joinTimer = context.loop().schedule(joinBackoff.nextDelay(), () -> sendJoin(join));
    }

    private void sendFailJob(String reason) {
        if (state == State.MEMBER && pipeline != null) {
            LOG.error("Writer {} fails job {}: {}", writerId, jobName, reason);
            send(WriterMessage.newBuilder()
                    .setFailJob(FailJob.newBuilder()
                            .setWriterId(writerId)
                            .setRound(pipeline.getRound())
                            .setReason(reason.substring(0, Math.min(reason.length(), Limits.MAX_TEXT_LENGTH)))));
        }
    }

    private void send(WriterMessage.Builder message) {
        if (owner != null) {
            owner.send(message.setJob(jobName).build());
        }
    }

    private void setState(State next) {
        if (joinTimer != null) {
            joinTimer.cancel();
        }
        state = next;
        counters.isMember.set(next == State.MEMBER);
    }

    private void cancelStandbyTimer() {
        if (standbyTimer != null) {
            standbyTimer.cancel();
            standbyTimer = null;
        }
    }

    private void setSavedEpoch(long epoch) {
        savedEpoch = epoch;
        counters.savedEpoch.set(Math.max(0, epoch));
    }

    private final class PipelineObserver implements EpochPipeline.Observer {
        @Override
        public void onReportReady(Report report, Instant scheduledCloseTime) {
            counters.countReport(report);
            listener.onReport(report, scheduledCloseTime);
            send(WriterMessage.newBuilder()
                    .setReport(
                            sourceError.isEmpty()
                                    ? report
                                    : report.toBuilder()
                                            .setSourceError(sourceError)
                                            .build()));
        }

        @Override
        public void onSaved(LogEpoch epoch, Report report, Instant scheduledCloseTime) {
            setSavedEpoch(report.getEpoch());
            failureBackoff.reset();
            counters.countSaved(report);
            logWorker.markSaved(epoch, report, scheduledCloseTime);
        }

        @Override
        public void onFailure(Throwable error) {
            if (error instanceof BadRecordException badRecord) {
                failJobOnBadRecord(badRecord);
            } else {
                LOG.error("Writer {} of job {} cannot stage; it reads its source again", writerId, jobName, error);
                rejoinWithEmptyLog();
            }
        }

        private void failJobOnBadRecord(BadRecordException error) {
            long failedSequence = sequence;
            context.loop()
                    .whenComplete(
                            logWorker.describeRecord(error.getSlice(), error.getOffset()),
                            location -> {
                                // In a later round the replay finds the record again.
                                if (sequence == failedSequence) {
                                    sendFailJob("Bad record at " + location + ": " + error.getMessage());
                                    rejoinWithEmptyLog();
                                }
                            },
                            failure -> LOG.error("Cannot describe a bad record of job {}", jobName, failure));
        }

        /** The log may be corrupt, or hold a bad record that an operator corrects in the source. */
        private void rejoinWithEmptyLog() {
            logWorker.discardRecords();
            rejoinAfter(failureBackoff.nextDelay());
        }
    }
}
