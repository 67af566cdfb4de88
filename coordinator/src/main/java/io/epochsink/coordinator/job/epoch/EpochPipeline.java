package io.epochsink.coordinator.job.epoch;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.InvalidJobException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the epochs of one round through the first phase of the commit, and tells the members when they are saved.
 *
 * <p>An epoch is closed, reported, written and prepared before the next one closes. Only prepared epochs queue, and
 * only up to the window, so a slow store or a slow writer makes epochs longer instead of more numerous.
 */
public final class EpochPipeline {
    private static final Logger LOG = LoggerFactory.getLogger(EpochPipeline.class);
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration WRITE_RETRY_DELAY = Duration.ofMillis(250);

    /** The state of the last closed epoch, or of the next one once that is prepared. */
    private enum State {
        /** The next epoch closes when it is due and within the window. */
        OPEN,
        /** Like {@link #OPEN}, but epochs may be skipped: the last one was empty, and no member has had a record since. */
        IDLE,
        COLLECTING_REPORTS,
        /** All reports have arrived. The manifest is written at {@link #nextWriteNanos}. */
        REPORTED,
        WRITING_MANIFEST,
        RECORDING_PREPARED,
        /** The round has ended. Its prepared epochs can still be saved. */
        ENDED
    }

    private final JobContext context;
    private final JobMembership membership;
    private final EpochContext epochs;
    private final RoundId round;
    private final long startNanos;
    /** The job as it was at the alignment. */
    private final JobState alignedJob;

    /** One group of each stream: only a declared group gets a budget, and it is alone on its stream. */
    private final Map<WriterStream, MemberGroup> groupsByStream = new LinkedHashMap<>();

    private final Deque<PendingEpoch> unsavedEpochs = new ArrayDeque<>();
    /** The members whose pages are decoded before an epoch is prepared. */
    private final Set<String> verifiedWriterIds = new HashSet<>();

    private final Progress.Builder progress;
    private Checkpoint lastPrepared;
    private State state = State.OPEN;

    private long nextWriteNanos;
    private @Nullable Throwable writeError;

    public EpochPipeline(
            JobContext context,
            JobMembership membership,
            EpochContext epochs,
            RoundId round,
            List<MemberGroup> groups) {
        this.context = context;
        this.membership = membership;
        this.epochs = epochs;
        this.round = round;
        startNanos = context.loop.getNanoTime();
        groups.forEach(group -> groupsByStream.put(group.stream, group));
        groups.stream()
                .filter(group -> group.stream.needsPageVerification())
                .flatMap(group -> group.members.stream())
                .forEach(member -> verifiedWriterIds.add(member.session.writerId));
        Map<String, Integer> maxFileCounts = new LinkedHashMap<>();
        // One file is reserved for dead letters.
        groups.stream()
                .filter(group -> group.isDeclared)
                .forEach(group -> maxFileCounts.put(group.stream.getProcessId(), group.getMaxFileCount() - 1));
        epochs.budget.setGroups(maxFileCounts);
        alignedJob = context.getJob();
        lastPrepared = alignedJob.getCommitted();
        if (epochs.lastClosedEpoch > lastPrepared.getEpoch()) {
            // That epoch was discarded, as after a schema change. By the next grid point the schema may have changed
            // again.
            epochs.schedule.scheduleImmediateClose();
        }
        if (epochs.lastClosedEpoch == epochs.inheritedEpoch + 1
                && epochs.inheritedEpoch > 0
                && Jobs.getSliceCount(alignedJob) > lastPrepared.getEndOffsetsCount()) {
            // The first listing of a term finds slices that have waited since an earlier term.
            epochs.schedule.scheduleImmediateClose();
        }
        progress = Progress.newBuilder()
                .setRound(round)
                .setClosedEpoch(lastPrepared.getEpoch())
                .setSavedEpoch(lastPrepared.getEpoch());
        nextWriteNanos = context.loop.getNanoTime();
    }

    public long getClosedEpoch() {
        return progress.getClosedEpoch();
    }

    public boolean hasPreparedEpoch() {
        return lastPrepared.getEpoch() > alignedJob.getCommitted().getEpoch();
    }

    public boolean hasUnpreparedEpoch() {
        return lastPrepared.getEpoch() < getClosedEpoch();
    }

    /** Returns the closed epoch that still lacks reports, if there is one. */
    @Nullable
    public PendingEpoch findIncompleteEpoch() {
        return state == State.COLLECTING_REPORTS ? unsavedEpochs.getLast() : null;
    }

    /** Returns the budget of {@code group} for the latest closed epoch. */
    public FileBudget getBudget(MemberGroup group) {
        return epochs.budget.getBudget(group.stream.getProcessId());
    }

    /** Adds a valid report to the incomplete epoch. Returns false, with no effect, if the report memory cannot hold it. */
    public boolean tryAddReport(MemberGroup group, Report report) {
        PendingEpoch epoch = requireNonNull(findIncompleteEpoch());
        long heapBytes = ReportSizes.estimateHeapBytes(report);
        boolean isBudgeted = group.isDeclared
                && report.getFilesCount() <= getBudget(group).getMaxFileCount()
                && report.getDeadLetterFilesCount() <= 1;
        if (!(isBudgeted
                ? epoch.reservation.tryAllocateBudgeted(heapBytes)
                : epoch.reservation.tryAllocate(heapBytes))) {
            return false;
        }
        List<Report> parts = group.acceptReport(report);
        epoch.addReports(group, parts);
        epochs.budget.recordReport(group.stream.getProcessId(), parts, heapBytes);
        if (epoch.isComplete()) {
            state = State.REPORTED;
            context.alarm.wakeNow();
        }
        return true;
    }

    /** Takes the next step with the last closed epoch, if it has all its reports or drafts and is not yet prepared. */
    public void prepareCompleteEpoch() {
        switch (state) {
            case COLLECTING_REPORTS -> writeDrafts(unsavedEpochs.getLast());
            case REPORTED -> writeEpoch(unsavedEpochs.getLast());
            case RECORDING_PREPARED -> prepareEpoch(unsavedEpochs.getLast());
            case OPEN, IDLE, WRITING_MANIFEST, ENDED -> {}
        }
    }

    /** Ends an idle period, because a member has records. */
    public void onRecordsWaiting() {
        if (state == State.IDLE) {
            state = State.OPEN;
            epochs.schedule.scheduleImmediateClose();
            context.alarm.wakeNow();
        }
    }

    /** Tells the members of saved epochs, and closes the next epoch if it is due and within the window. */
    public void announceProgress() {
        boolean saved = removeSavedEpochs();
        if (closeEpochIfDue() || saved) {
            sendProgress();
        }
    }

    /** After the round has ended, tells its members of the epochs that were prepared in it and are saved now. */
    public void announceSavedEpochs() {
        if (removeSavedEpochs()) {
            sendProgress();
        }
    }

    /** Called when the round ends. The records of an epoch that was not prepared are due for the next round. */
    public void abandonUnpreparedEpoch() {
        if (hasUnpreparedEpoch()) {
            epochs.schedule.scheduleImmediateClose();
            if (state != State.WRITING_MANIFEST) {
                unsavedEpochs.getLast().releaseReports();
            }
        }
        state = State.ENDED;
    }

    /** Returns what delays the oldest unsaved epoch once it is complete; empty unless it is overdue. */
    public Optional<Blocker> findBlocker() {
        if (isWaitingForSlices()) {
            return Optional.of(
                    BlockerCause.SOURCE.createBlocker("The writers have found no file or partition in the source"));
        }
        return Optional.ofNullable(unsavedEpochs.peekFirst())
                .filter(oldest -> oldest.isComplete() && isOverdue(oldest))
                .map(this::describeOverdueStep);
    }

    public static Blocker describeUncommittedEpoch(JobState job) {
        return BlockerCause.CATALOG.createBlocker("Epoch %d is prepared, and its commit to table %s is pending"
                .formatted(job.getCommitted().getEpoch() + 1, job.getSpec().getTable()));
    }

    public boolean isOverdue(PendingEpoch epoch) {
        // A healthy catalog's commit call can take 2 s.
        long maxMillis =
                epoch.isPrepared() ? 3_000 : Math.min(alignedJob.getSpec().getEpochIntervalMs(), 1_000);
        return context.loop.getElapsed(epoch.closedNanos).toMillis() > maxMillis;
    }

    private Blocker describeOverdueStep(PendingEpoch epoch) {
        if (epoch.isPrepared()) {
            return describeUncommittedEpoch(context.getJob());
        }
        if (epoch.getWritten() != null) {
            return BlockerCause.REPLICATED_LOG.createBlocker(
                    "The replicated log has not recorded epoch " + epoch.number + " as prepared");
        }
        return BlockerCause.OBJECT_STORAGE.createBlocker(
                writeError == null
                        ? "Object storage has not stored the manifest of epoch " + epoch.number
                        : "Epoch " + epoch.number + " cannot be prepared: " + writeError.getMessage());
    }

    private void writeDrafts(PendingEpoch epoch) {
        // The files of a draft may not be stored yet.
        if (epoch.draft.needsWrite() && verifiedWriterIds.isEmpty()) {
            epoch.draft.startWrite(drafts -> startWrite(epoch, drafts));
        }
    }

    private void prepareEpoch(PendingEpoch epoch) {
        PreparedEpoch written = requireNonNull(epoch.getWritten());
        if (epoch.endsAt(Jobs.getLastPrepared(context.getJob()))) {
            epoch.markPrepared();
            // A writer that forms no group does not answer probes.
            boolean isIdle = alignedJob.getSpec().getIdleEpochIntervalMs() > 0
                    && epoch.limits.isEmpty()
                    && !EpochTimes.awaitsSavedThroughTime(written.getCheckpoint())
                    && !EpochTimes.awaitsListing(alignedJob.getSpec(), written.getCheckpoint())
                    && !EpochTimes.isSamplingStalled(alignedJob.getSpec(), lastPrepared, written)
                    && written.getCheckpoint().getCompleteness().getRemainingOffsetCount() == 0
                    && written.getCheckpoint().getEndOffsetsList().equals(lastPrepared.getEndOffsetsList())
                    && groupsByStream.values().stream().allMatch(group -> group.isDeclared);
            state = isIdle ? State.IDLE : State.OPEN;
            lastPrepared = written.getCheckpoint();
            epochs.window.recordPreparedEpoch(epoch.hasBacklog());
            if (epoch.hasBacklog()) {
                epochs.schedule.scheduleImmediateClose();
            }
        } else if (!membership.storageChecker.hasPendingCheck()) {
            context.proposeRecord(round, CoordinatorRecord.newBuilder().setPrepareEpoch(written));
        }
    }

    private void writeEpoch(PendingEpoch epoch) {
        if (writeError instanceof InvalidJobException invalid) {
            // A process with another object store fails both checks. Its refusal ends the round, and the job continues.
            if (!membership.storageChecker.hasPendingCheck()) {
                context.proposeRecord(
                        round, CoordinatorRecord.newBuilder().setFailJob(String.valueOf(invalid.getMessage())));
            }
            return;
        }
        epoch.getReports().forEach(context.mappingMatches::addReport);
        Optional<String> mappingError = context.mappingMatches.findError(context.getJob(), epoch.getReports());
        if (mappingError.isPresent()) {
            context.proposeRecord(round, CoordinatorRecord.newBuilder().setFailJob(mappingError.get()));
            return;
        }
        if (!context.alarm.checkOrArmDeadline(nextWriteNanos)) {
            return;
        }
        state = State.WRITING_MANIFEST;
        epoch.reservation.releaseUnusedBytes();
        context.loop.whenComplete(
                epoch.draft.takeWrite(epoch.getReports()).orElseGet(() -> startVerifiedWrite(epoch)),
                written -> {
                    epoch.markWritten(
                            context.getStateVersion() >= 5
                                    ? context.mappingMatches.addMatches(written, context.getJob())
                                    : written);
                    finishWrite(null);
                },
                error -> {
                    if (writeError == null) {
                        LOG.warn("Job {}: cannot write epoch {}: {}", context.name, epoch.number, error.toString());
                    }
                    if (state == State.ENDED) {
                        epoch.releaseReports();
                    }
                    nextWriteNanos = context.loop.getNanoTime() + WRITE_RETRY_DELAY.toNanos();
                    finishWrite(error);
                });
    }

    private CompletableFuture<PreparedEpoch> startVerifiedWrite(PendingEpoch epoch) {
        CompletableFuture<PreparedEpoch> write = startWrite(epoch, epoch.getReports());
        for (Report report : epoch.getReports()) {
            if (verifiedWriterIds.contains(report.getWriterId())) {
                write = write.thenCombine(
                        context.environment.warehouse().verifyPages(alignedJob, report),
                        (written, verified) -> written);
            }
        }
        return write;
    }

    private CompletableFuture<PreparedEpoch> startWrite(PendingEpoch epoch, Collection<Report> reports) {
        // The record of a hash does not end the round.
        Map<Integer, Long> hashes = context.getJob().getFirstLinesHashesMap();
        JobState job = hashes.isEmpty()
                ? alignedJob
                : alignedJob.toBuilder().putAllFirstLinesHashes(hashes).build();
        CompletedEpoch completed = epoch.createCompletedEpoch(job, lastPrepared, reports);
        epochs.abandonedEpochs.recordAttempt(round, epoch.number, completed.closedAtUnixMillis());
        return context.environment
                .warehouse()
                .writeEpoch(
                        completed.withExtraRequestCount(epochs.budget.getExtraRequestCount()),
                        encoded -> context.loop.execute(() -> epochs.onEpochEncoded(encoded)));
    }

    private void finishWrite(@Nullable Throwable error) {
        if (state == State.WRITING_MANIFEST) {
            state = error == null ? State.RECORDING_PREPARED : State.REPORTED;
        }
        writeError = error;
        context.alarm.wakeNow();
    }

    /**
     * The digest decides, not the number: after an adoption the committed epoch can be another round's, with other
     * ranges, and members would then drop records that are not in the table.
     */
    private boolean removeSavedEpochs() {
        Checkpoint committed = context.getJob().getCommitted();
        if (unsavedEpochs.stream().noneMatch(epoch -> epoch.endsAt(committed))) {
            return false;
        }
        while (!unsavedEpochs.isEmpty() && unsavedEpochs.getFirst().number <= committed.getEpoch()) {
            PendingEpoch saved = unsavedEpochs.removeFirst();
            if (saved.endsAt(committed) && context.getJob().hasCommitSteps()) {
                saved.setCommitSteps(context.getJob().getCommitSteps());
            }
            context.history.recordSavedEpoch(saved.completeTimeline(), saved.closedNanos, saved.getLastReporter());
            context.history.recordSavedRecords(saved.closedNanos, !saved.limits.isEmpty(), committed.getCompleteness());
            epochs.delayMonitor.recordSavedEpoch(saved);
        }
        progress.setSavedEpoch(committed.getEpoch());
        return true;
    }

    /**
     * Until its source is discovered a job has no slices, and an epoch would cover none of those that exist. Only a source
     * that stays empty, which a topic cannot, needs epochs to advance its source time.
     */
    private boolean isWaitingForSlices() {
        JobSpec spec = alignedJob.getSpec();
        return Jobs.getSliceCount(alignedJob) == 0
                && !(spec.getAdvanceWhenIdle()
                        && !spec.getSource().getType().equals("kafka")
                        && context.alarm.checkOrArmTimeout(
                                startNanos,
                                Duration.ofMillis(spec.getIdleSliceTimeoutMs()).plus(DISCOVERY_TIMEOUT)));
    }

    private boolean closeEpochIfDue() {
        if (isWaitingForSlices()
                || hasUnpreparedEpoch()
                || unsavedEpochs.size() >= epochs.window.getSize(alignedJob.getSpec())
                || !context.alarm.checkOrArmDeadline(membership.memberLimit.getRetryNanos())
                || !context.alarm.checkOrArmDeadline(epochs.schedule.getDueNanos())) {
            return false;
        }
        if (state == State.IDLE
                && !epochs.schedule.isIdleCloseDue(
                        Duration.ofMillis(alignedJob.getSpec().getIdleEpochIntervalMs()))) {
            sendIdleProbe();
            return false;
        }
        if (!epochs.closePermit.test(context.alarm)) {
            return false;
        }
        state = State.COLLECTING_REPORTS;
        PendingEpoch epoch = new PendingEpoch(
                context.loop,
                getClosedEpoch() + 1,
                epochs.schedule.getDueNanos(),
                alignedJob.getMembersCount(),
                epochs.budget.reserveEpoch());
        epochs.schedule.recordClose();
        epochs.lastClosedEpoch = epoch.number;
        membership.lagDetector.recordClose();
        unsavedEpochs.addLast(epoch);
        progress.setClosedEpoch(epoch.number).setScheduledCloseUnixMs(epoch.getScheduledCloseUnixMillis());
        return true;
    }

    /** It is sent instead of a close, so a record that it finds is saved only one round trip later than otherwise. */
    private void sendIdleProbe() {
        long previousNanos = epochs.schedule.skipClose();
        if (unsavedEpochs.isEmpty()) {
            context.history.recordIdleUntil(previousNanos);
            epochs.delayMonitor.recordIdleUntil(previousNanos);
        }
        membership.lagDetector.recordClose();
        context.alarm.wakeAt(epochs.schedule.getDueNanos());
        CoordinatorMessage probe = context.newMessage()
                .setProgress(progress.clone().setIsIdleProbe(true))
                .build();
        groupsByStream.keySet().forEach(stream -> stream.send(probe));
    }

    private void sendProgress() {
        checkState(
                progress.getSavedEpoch() <= context.getJob().getCommitted().getEpoch(),
                "Epoch %s would be announced as saved, but the committed epoch is %s",
                progress.getSavedEpoch(),
                context.getJob().getCommitted().getEpoch());
        PendingEpoch incomplete = findIncompleteEpoch();
        groupsByStream.forEach((stream, group) -> {
            Progress.Builder message = progress.clone().setSentUnixMs(context.loop.getUnixMillis());
            if (incomplete != null && lastPrepared.hasSourceTimeMicros()) {
                message.setSourceTimeMicros(lastPrepared.getSourceTimeMicros());
            }
            if (incomplete != null && group.isDeclared) {
                message.setBudget(getBudget(group));
            }
            stream.send(context.newMessage().setProgress(message).build());
        });
    }
}
