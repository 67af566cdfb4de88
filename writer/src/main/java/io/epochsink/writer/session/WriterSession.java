package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Leave;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RequestSchema;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.WriterLog;
import io.epochsink.writer.record.SchemaChangeException;
import io.epochsink.writer.staging.BadRecordException;
import java.time.Duration;
import java.time.Instant;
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
        /** The writer has accepted an Align. */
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
    // Of the last Align.
    private RoundId round = RoundId.getDefaultInstance();
    private SourceTimes savedTimes = new SourceTimes();
    private long sourceTimeGeneration;
    private @Nullable StagingGroup group;
    private @Nullable CoverageReporter coverage;
    private boolean hasAnnouncedAssignment;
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
    public void addSlices(AddSlices.Builder message) {
        if (state == State.MEMBER) {
            send(WriterMessage.newBuilder().setAddSlices(message.setJobUuid(jobUuid)));
        }
    }

    public void markSlicesListed(RoundId listedRound, long unixMillis) {
        if (coverage != null && isCurrentRound(listedRound)) {
            coverage.markSlicesListed(unixMillis);
        }
    }

    /** Gives up the round and empties the log, if the writer is a member. */
    public void discardUnsavedRecords() {
        if (state == State.MEMBER) {
            rejoinWithEmptyLog();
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
        logWorker.recover(context.workCount()::incrementAndGet);
    }

    /** Leaves the job permanently, and returns the last sequence. */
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
            invalidateJoinSequence();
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
            invalidateJoinSequence();
        }
        cancelStandbyTimer();
        startJoining(round);
    }

    /** Makes the writer a member and starts to rewind its log, unless the Align is obsolete or invalid. */
    Optional<GroupMember> acceptAlign(Align align, WriterAssignment assignment) {
        if (state == State.MEMBER || assignment.getJoinSequence() != sequence) {
            return Optional.empty();
        }
        Optional<String> problem =
                AlignValidator.findValidationError(align, assignment).or(() -> findStaleAlignError(align));
        if (problem.isPresent()) {
            LOG.error("Writer {} of job {} ignores an Align: {}", writerId, jobName, problem.get());
            rejoinAfter(failureBackoff.nextDelay());
            return Optional.empty();
        }
        boolean isSameJob = align.getJobUuid().equals(jobUuid);
        if (!isSameJob && !jobUuid.isEmpty()) {
            jobFailure = null;
        }
        round = align.getRound();
        jobUuid = align.getJobUuid();
        setSavedEpoch(align.getResumeEpoch() - 1);
        setState(State.MEMBER);
        cancelStandbyTimer();
        lastRefusalCode = null;
        sourceError = "";
        counters.roundCount.incrementAndGet();
        LOG.debug("Writer {} of job {} resumes at epoch {}", writerId, jobName, align.getResumeEpoch());
        GroupMember member = new GroupMember(
                align,
                assignment,
                logWorker.rewind(align, assignment),
                isSameJob && align.getLayout().getSourceTimeGeneration() == sourceTimeGeneration
                        ? savedTimes
                        : new SourceTimes(),
                new MemberSession());
        savedTimes = member.getSavedTimes();
        coverage = member.coverage;
        sourceTimeGeneration = align.getLayout().getSourceTimeGeneration();
        if (jobFailure != null) {
            sendFailJob(jobFailure);
        }
        return Optional.of(member);
    }

    /** Sets the group that stops when this writer gives up its round. */
    void setGroup(StagingGroup stagingGroup) {
        group = stagingGroup;
    }

    /** Returns a future that completes when the listener has been told of the revocation of every announced slice. */
    CompletableFuture<Void> revokeSlicesUnlessMember() {
        if (state == State.MEMBER || !hasAnnouncedAssignment) {
            return CompletableFuture.completedFuture(null);
        }
        logWorker.revokeAppenders();
        return logWorker.whenIdle();
    }

    /** Gives up the round if the listener is so far behind that further epochs would queue calls without bound. */
    void checkListenerQueue() {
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
            invalidateJoinSequence();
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

    private Optional<String> findStaleAlignError(Align align) {
        if (align.getJobUuid().equals(jobUuid) && align.getResumeEpoch() <= savedEpoch) {
            return Optional.of("it resumes at epoch " + align.getResumeEpoch() + ", but epoch " + savedEpoch
                    + " is saved, so the coordinator is stale or the table was rolled back");
        }
        return Optional.empty();
    }

    private boolean isCurrentRound(RoundId other) {
        return round.equals(other);
    }

    /** Makes every answer to the Joins so far obsolete, and stops the writer's group. */
    private void invalidateJoinSequence() {
        sequence++;
        if (group != null) {
            group.stop();
        }
    }

    /** The log may be corrupt, or hold a bad record that an operator corrects in the source. */
    private void rejoinWithEmptyLog() {
        logWorker.discardRecords();
        rejoinAfter(failureBackoff.nextDelay());
    }

    private void rejoinAfter(Duration delay) {
        invalidateJoinSequence();
        scheduleJoin(delay);
    }

    private void scheduleJoin(Duration delay) {
        setState(State.WAITING);
        joinTimer = context.loop().schedule(delay, () -> startJoining(null));
    }

    private void startJoining(@Nullable RoundId round) {
        setState(State.JOINING);
        joinBackoff.reset();
        Join.Builder join =
                Join.newBuilder().setWriterId(writerId).setSequence(sequence).setSupportsGroups(true);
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
        if (state == State.MEMBER) {
            LOG.error("Writer {} fails job {}: {}", writerId, jobName, reason);
            send(WriterMessage.newBuilder()
                    .setFailJob(FailJob.newBuilder()
                            .setWriterId(writerId)
                            .setRound(round)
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

    private final class MemberSession implements GroupMember.Session {
        @Override
        public CompletableFuture<Void> announceAssignment(Align align, WriterAssignment assignment, Rewind rewind) {
            checkMembership(align.getRound());
            hasAnnouncedAssignment = true;
            return listener.onAssigned(align, assignment, rewind);
        }

        @Override
        public void beforeEpochClose() {
            listener.beforeEpochClose();
        }

        @Override
        public String getSourceError() {
            return sourceError;
        }

        @Override
        public void onReported(Report report, Instant scheduledCloseTime) {
            checkMembership(report.getRound());
            counters.countReport(report);
            listener.onReport(report, scheduledCloseTime);
        }

        @Override
        public void onSaved(LogEpoch epoch, Report report, long deadLetterCount, Instant scheduledCloseTime) {
            checkState(
                    report.getEpoch() == savedEpoch + 1,
                    "Epoch %s of writer %s is saved after epoch %s",
                    report.getEpoch(),
                    writerId,
                    savedEpoch);
            setSavedEpoch(report.getEpoch());
            failureBackoff.reset();
            counters.countSaved(epoch.getSummary().recordCount(), deadLetterCount);
            logWorker.markSaved(epoch, report, scheduledCloseTime);
        }

        @Override
        public void onFailure(Throwable error) {
            if (error instanceof BadRecordException badRecord) {
                failJobOnBadRecord(badRecord);
            } else if (error instanceof SchemaChangeException change) {
                // The log is kept, and the round that follows the request stages it again.
                send(WriterMessage.newBuilder()
                        .setRequestSchema(RequestSchema.newBuilder()
                                .setWriterId(writerId)
                                .setRound(round)
                                .setSchemaJson(change.getSchemaJson())));
            } else {
                LOG.error("Writer {} of job {} cannot stage; it reads its source again", writerId, jobName, error);
                rejoinWithEmptyLog();
            }
        }

        private void checkMembership(RoundId expectedRound) {
            checkState(
                    state == State.MEMBER && isCurrentRound(expectedRound),
                    "Writer %s is %s, but its group of round %s is running",
                    writerId,
                    state,
                    expectedRound.getNumber());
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
    }
}
