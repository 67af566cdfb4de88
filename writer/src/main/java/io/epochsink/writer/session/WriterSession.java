package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Leave;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RequestSchema;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.runtime.Secrets;
import io.epochsink.writer.log.WriterLog;
import io.epochsink.writer.record.SchemaChangeException;
import io.epochsink.writer.session.SessionState.Connected;
import io.epochsink.writer.session.SessionState.Disconnected;
import io.epochsink.writer.session.SessionState.Joining;
import io.epochsink.writer.session.SessionState.Member;
import io.epochsink.writer.session.SessionState.Waiting;
import io.epochsink.writer.staging.BadRecordException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One writer's membership in one job. Except for the getters and {@link #closeLog}, methods run on the event loop. */
public final class WriterSession {
    private static final Logger LOG = LoggerFactory.getLogger(WriterSession.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
    private static final ExponentialBackoff JOIN_DELAYS =
            new ExponentialBackoff(Duration.ofSeconds(2), Duration.ofSeconds(30));
    // A member that reconnects is refused once, just before its Join opens a round in which it keeps its slices.
    private static final Duration STANDBY_REVOCATION_DELAY = Duration.ofSeconds(5);

    private final SessionContext context;
    private final String jobName;
    private final String writerId;
    private final SessionListener listener;
    private final LogWorker logWorker;
    private final SessionCounters counters = new SessionCounters();

    private final Backoff failureBackoff;
    private final RewindGuard rewindGuard = new RewindGuard();

    private SessionState state = new Disconnected();
    private long sequence;
    private Supplier<ByteString> heldSlicesDigest = () -> ByteString.EMPTY;
    private BooleanSupplier isProcessWarm = () -> false;
    /** Whether the latest Join had {@code is_warming_up}. */
    private boolean hasJoinedCold;
    /** Of the last Align. It outlives the state {@link Member}, because its reported epochs can still be saved. */
    private @Nullable Membership membership;

    private EventLoop.@Nullable Timer standbyTimer;
    private @Nullable String jobFailure;
    /** Of the last RoundOpened or Align; 0 before the first. */
    private long knownRoundNumber;
    /** {@link #knownRoundNumber} when {@link #jobFailure} was set. If that was 0, the next Align replaces it. */
    private long failureRoundNumber;

    private @Nullable RefusalCode lastRefusalCode;

    public WriterSession(
            SessionContext context, String jobName, String writerId, WriterLog log, SessionListener listener) {
        this.context = context;
        this.jobName = jobName;
        this.writerId = writerId;
        this.listener = listener;
        logWorker = new LogWorker(log, listener, context);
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
        if (isMember()) {
            sendToOwner(WriterMessage.newBuilder()
                    .setAddSlices(message.setJobUuid(Objects.requireNonNull(membership).jobUuid)));
        }
    }

    public void markSlicesListed(RoundId listedRound, long unixMillis, long withoutEmptyInputUnixMillis) {
        if (membership != null && isCurrentRound(listedRound)) {
            membership.member.coverage.markSlicesListed(
                    unixMillis, withoutEmptyInputUnixMillis, context.loop().getNanoTime());
        }
    }

    /** Gives up the round and empties the log, if the writer is a member. */
    public void discardUnsavedRecords() {
        if (isMember()) {
            rejoinWithEmptyLog();
        }
    }

    /** Sends FailJob in this round and each later one, until a refusal says that the job is stopped, or an Align that it has been. */
    public void failJob(String reason) {
        if (jobFailure == null) {
            jobFailure = reason;
            failureRoundNumber = knownRoundNumber;
            sendFailJob(reason);
        }
    }

    public void setSourceError(String message) {
        if (membership != null) {
            membership.setSourceError(Ascii.truncate(message, Limits.MAX_TEXT_LENGTH, "..."));
        }
    }

    /** Closes the log after the operations that are queued. The session must have left its job. */
    public CompletableFuture<Void> closeLog(boolean keepsRecords) {
        if (!keepsRecords) {
            logWorker.discardRecords();
        }
        return logWorker.closeLog();
    }

    /** Returns why the writer cannot read, log or stage its records, if it cannot. */
    Optional<String> findError() {
        if (logWorker.isDiskFailing()) {
            return Optional.of("cannot write its log");
        }
        return Optional.ofNullable(membership).flatMap(Membership::findError);
    }

    boolean hasLogOrStagingError() {
        return logWorker.isDiskFailing() || (membership != null && membership.hasStagingError());
    }

    long getJoinSequence() {
        return sequence;
    }

    void start(long firstSequence, Supplier<ByteString> digestSupplier, BooleanSupplier warmSupplier) {
        isProcessWarm = warmSupplier;
        heldSlicesDigest = digestSupplier;
        sequence = firstSequence;
        logWorker.recoverLog(context.workCount()::incrementAndGet);
    }

    /** Leaves the job permanently. */
    void leaveJob() {
        sendToOwner(WriterMessage.newBuilder()
                .setLeave(Leave.newBuilder().setWriterId(writerId).setJoinSequence(sequence)));
        onOwnerLost();
    }

    void onOwnerConnected(NodeConnection connection) {
        startJoining(connection, null);
    }

    void onOwnerLost() {
        if (state instanceof Connected) {
            invalidateJoinSequence();
            setState(new Disconnected());
        }
    }

    /** The owner has repeated its JobOwner. An earlier refusal may precede its term, whose coordinator then does not know this writer. */
    void onOwnerConfirmed(long term) {
        if (isMember() && Objects.requireNonNull(membership).round.getTerm() < term) {
            // Restored coordinator state grants terms again, so the route had this term before the round's term ended.
            invalidateJoinSequence();
            startJoining(getOwner(), null);
        } else if (state instanceof Waiting && lastRefusalCode != null) {
            startJoining(getOwner(), null);
        }
    }

    void onRoundOpened(RoundId round) {
        knownRoundNumber = round.getNumber();
        if (isMember()) {
            if (isCurrentRound(round)) {
                return;
            }
            invalidateJoinSequence();
        }
        cancelStandbyTimer();
        startJoining(getOwner(), round);
    }

    /** Makes the writer a member and starts to rewind its log, unless the Align is obsolete or invalid. */
    Optional<GroupMember> acceptAlign(Align align, WriterAssignment assignment) {
        if (isMember() || assignment.getJoinSequence() != sequence) {
            return Optional.empty();
        }
        Optional<String> problem =
                AlignValidator.findValidationError(align, assignment).or(() -> findStaleAlignError(align));
        if (problem.isPresent()) {
            LOG.error("Writer {} of job {} ignores an Align: {}", writerId, jobName, problem.get());
            rejoinAfter(failureBackoff.nextDelay());
            return Optional.empty();
        }
        Membership previous = membership;
        knownRoundNumber = align.getRound().getNumber();
        if (failureRoundNumber == 0) {
            failureRoundNumber = knownRoundNumber;
        }
        if ((previous != null && !previous.isContinuedBy(align))
                || align.getLastFailedRoundNumber() >= failureRoundNumber) {
            jobFailure = null;
        }
        Membership accepted = new Membership(
                new Membership.Owner(writerId, listener, logWorker, counters, failureBackoff, this::onStagingFailure),
                align,
                assignment,
                previous);
        membership = accepted;
        setState(new Member(getOwner()));
        cancelStandbyTimer();
        lastRefusalCode = null;
        counters.roundCount.incrementAndGet();
        LOG.debug("Writer {} of job {} resumes at epoch {}", writerId, jobName, align.getResumeEpoch());
        if (jobFailure != null) {
            sendFailJob(jobFailure);
        }
        return Optional.of(accepted.member);
    }

    /** Joins again, unless {@code assignment} is obsolete. */
    void rejectAssignment(WriterAssignment assignment) {
        if (!isMember() && assignment.getJoinSequence() == sequence) {
            rejoinAfter(failureBackoff.nextDelay());
        }
    }

    /** Sets the group that stops when this writer gives up its round. */
    void setGroup(StagingGroup stagingGroup) {
        Objects.requireNonNull(membership).setGroup(stagingGroup);
    }

    /** Returns a future that completes when the listener has been told of the revocation of every announced slice. */
    CompletableFuture<Void> revokeSlicesUnlessMember() {
        if (isMember() || membership == null || !membership.hasAnnouncedAssignment()) {
            return CompletableFuture.completedFuture(null);
        }
        logWorker.revokeAppenders();
        return logWorker.whenIdle();
    }

    /** Gives up the round if the listener is so far behind that further epochs would queue calls without bound. */
    void checkListenerQueue() {
        if (isMember() && listener.isQueueFull()) {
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
        if (isMember()) {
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
        repeatOutdatedJoin();
    }

    /** Tells the owner whether the process is warm, if the writer is a standby whose last Join said otherwise. */
    void repeatOutdatedJoin() {
        if (state instanceof Waiting
                && hasJoinedCold == isProcessWarm.getAsBoolean()
                && (lastRefusalCode == RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND
                        || lastRefusalCode == RefusalCode.REFUSAL_CODE_SURPLUS
                        || lastRefusalCode == RefusalCode.REFUSAL_CODE_EXCLUDED)) {
            startJoining(getOwner(), null);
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
            return refusal.getJoinSequence() == sequence && (!isMember() || Refusals.isLossOfSlices(refusal));
        }
        if (refusal.hasRound()) {
            return isMember() && isCurrentRound(refusal.getRound());
        }
        return Refusals.isLossOfSlices(refusal) || refusal.getCode() == RefusalCode.REFUSAL_CODE_NOT_OWNER;
    }

    private Optional<String> findStaleAlignError(Align align) {
        if (membership != null
                && membership.isRewoundBy(align)
                && !rewindGuard.permitRewind(membership.round, align.getRound())) {
            return Optional.of("it resumes at epoch " + align.getResumeEpoch() + ", but epoch "
                    + membership.getSavedEpoch() + " is saved, and the coordinator may have lost its term");
        }
        return Optional.empty();
    }

    private boolean isMember() {
        return state instanceof Member;
    }

    private boolean isCurrentRound(RoundId other) {
        return membership != null && membership.round.equals(other);
    }

    private NodeConnection getOwner() {
        checkState(state instanceof Connected, "Writer %s has no stream to the owner of job %s", writerId, jobName);
        return ((Connected) state).owner();
    }

    /** Makes every answer to the Joins so far obsolete, and stops the writer's group. */
    private void invalidateJoinSequence() {
        sequence++;
        if (membership != null) {
            membership.stopGroup();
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
        setState(new Waiting(getOwner(), context.loop().schedule(delay, () -> startJoining(getOwner(), null))));
    }

    private void startJoining(NodeConnection owner, @Nullable RoundId round) {
        Join.Builder join =
                Join.newBuilder().setWriterId(writerId).setSequence(sequence).setSupportsGroups(true);
        sendJoin(owner, round == null ? join.build() : join.setRound(round).build(), 0);
    }

    /**
     * Repeats an unanswered Join unchanged, so that a slow coordinator still sees one session. Repeats are due at whole
     * seconds, so those of a process share a batch. A node reads one batch at a time, and thousands would delay the reports.
     */
    private void sendJoin(NodeConnection owner, Join join, int repeatCount) {
        Duration delay = JOIN_DELAYS
                .getDelay(repeatCount)
                .minusNanos(Math.floorMod(context.loop().getNanoTime(), TimeUnit.SECONDS.toNanos(1)));
        setState(new Joining(owner, context.loop().schedule(delay, () -> sendJoin(owner, join, repeatCount + 1))));
        if (!listener.isQueueFull()) {
            counters.joinCount.incrementAndGet();
            listener.onJoin(sequence);
            hasJoinedCold = !isProcessWarm.getAsBoolean();
            sendToOwner(WriterMessage.newBuilder()
                    .setJoin(join.toBuilder()
                            .setHeldSlicesDigest(heldSlicesDigest.get())
                            .setIsWarmingUp(hasJoinedCold)));
        }
    }

    private void sendFailJob(String reason) {
        if (isMember()) {
            LOG.error("Writer {} fails job {}: {}", writerId, jobName, reason);
            sendToOwner(WriterMessage.newBuilder()
                    .setFailJob(FailJob.newBuilder()
                            .setWriterId(writerId)
                            .setRound(Objects.requireNonNull(membership).round)
                            .setReason(reason.substring(0, Math.min(reason.length(), Limits.MAX_TEXT_LENGTH)))));
        }
    }

    private void sendToOwner(WriterMessage.Builder message) {
        if (state instanceof Connected connected) {
            connected.owner().send(message.setJob(jobName).build());
        }
    }

    private void setState(SessionState next) {
        state.cancelTimer();
        state = next;
        if (membership != null && !isMember()) {
            membership.markEnded();
        }
        counters.isMember.set(isMember());
    }

    private void cancelStandbyTimer() {
        if (standbyTimer != null) {
            standbyTimer.cancel();
            standbyTimer = null;
        }
    }

    private void onStagingFailure(RoundId round, Throwable error) {
        if (error instanceof BadRecordException badRecord) {
            failJobOnBadRecord(badRecord);
        } else if (error instanceof SchemaChangeException change) {
            // The log is kept, and the round that follows the request stages it again.
            sendToOwner(WriterMessage.newBuilder()
                    .setRequestSchema(RequestSchema.newBuilder()
                            .setWriterId(writerId)
                            .setRound(round)
                            .setSchemaJson(change.getSchemaJson())
                            .setFieldIdentities(change.getFieldIdentities())));
        } else {
            LOG.error("Writer {} of job {} cannot stage; it reads its source again", writerId, jobName, error);
            Objects.requireNonNull(membership).setStagingError("cannot stage: " + Secrets.redactText(error.toString()));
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
}
