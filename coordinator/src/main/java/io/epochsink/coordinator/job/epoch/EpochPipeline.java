package io.epochsink.coordinator.job.epoch;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.table.api.InvalidJobException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private static final Duration WRITE_RETRY_DELAY = Duration.ofMillis(250);

    /** With fewer processes, combining their rows saves at most one file of each partition. */
    private static final int MIN_COMBINED_PROCESS_COUNT = 3;
    /**
     * The inline limit grows with the process count. A few processes upload large outputs sooner than one coordinator
     * encodes them, and at nearly the same price; see journal/inline-rows.md.
     */
    private static final int INLINE_BYTES_PER_PROCESS = 32 << 10;

    private final JobContext context;
    private final JobMembership membership;
    private final EpochContext epochs;
    private final RoundId round;
    /** The job as it was at the alignment. */
    private final JobState alignedJob;

    /** One group of each stream: only a declared group gets a budget, and it is alone on its stream. */
    private final Map<WriterStream, MemberGroup> groupsByStream = new LinkedHashMap<>();

    private final Deque<PendingEpoch> unsavedEpochs = new ArrayDeque<>();
    private final Progress.Builder progress;
    private Checkpoint lastPrepared;
    private boolean writing;
    private boolean isAbandoned;
    private boolean hasBacklog;
    /** Whether epochs may be skipped, because the last one was empty and no member has had a record since. */
    private boolean isIdle;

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
        groups.forEach(group -> groupsByStream.put(group.stream, group));
        alignedJob = context.getJob();
        lastPrepared = alignedJob.getCommitted();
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
        PendingEpoch last = unsavedEpochs.peekLast();
        return last == null || last.isComplete() ? null : last;
    }

    /** Takes the next step with the last closed epoch, if it has all its reports or drafts and is not yet prepared. */
    public void prepareCompleteEpoch() {
        PendingEpoch last = unsavedEpochs.peekLast();
        if (last != null && last.isComplete() && !last.isPrepared()) {
            prepareEpoch(last);
        } else if (last != null && !last.isComplete() && last.draft.needsWrite()) {
            last.draft.startWrite(drafts -> startWrite(last, drafts));
        }
    }

    /** Ends an idle period, because a member has records. */
    public void onRecordsWaiting() {
        if (isIdle) {
            isIdle = false;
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
            isAbandoned = true;
            if (!writing) {
                unsavedEpochs.getLast().releaseReports();
            }
        }
    }

    /** Returns what delays the oldest unsaved epoch once it is complete; empty if that is less than an interval. */
    public String describeDelay() {
        if (Jobs.getSliceCount(alignedJob) == 0) {
            return "The writers have found no file or partition in the source";
        }
        PendingEpoch oldest = unsavedEpochs.peekFirst();
        if (oldest == null || !oldest.isComplete() || !isOverdue(oldest)) {
            return "";
        }
        if (oldest.isPrepared()) {
            return describeUncommittedEpoch(context.getJob());
        }
        if (oldest.getWritten() != null) {
            return "The replicated log has not recorded epoch " + oldest.number + " as prepared";
        }
        if (writeError != null) {
            return "Epoch " + oldest.number + " cannot be prepared: " + writeError.getMessage();
        }
        return "Object storage has not stored the manifest of epoch " + oldest.number;
    }

    public static String describeUncommittedEpoch(JobState job) {
        return "Epoch %d is prepared, and its commit to table %s is pending"
                .formatted(job.getCommitted().getEpoch() + 1, job.getSpec().getTable());
    }

    public boolean isOverdue(PendingEpoch epoch) {
        return context.loop.getElapsed(epoch.closedNanos).toMillis()
                > Math.min(alignedJob.getSpec().getEpochIntervalMs(), 1_000);
    }

    private void prepareEpoch(PendingEpoch epoch) {
        PreparedEpoch written = epoch.getWritten();
        if (written == null) {
            writeEpoch(epoch);
        } else if (epoch.endsAt(Jobs.getLastPrepared(context.getJob()))) {
            epoch.markPrepared();
            // A writer that forms no group does not answer probes.
            isIdle = alignedJob.getSpec().getIdleEpochIntervalMs() > 0
                    && written.getCheckpoint().getEndOffsetsList().equals(lastPrepared.getEndOffsetsList())
                    && groupsByStream.values().stream().allMatch(group -> group.isDeclared);
            lastPrepared = written.getCheckpoint();
            hasBacklog = epoch.hasBacklog();
            if (hasBacklog) {
                epochs.schedule.scheduleImmediateClose();
            }
        } else if (!membership.storageChecker.hasPendingCheck()) {
            context.proposeRecord(round, CoordinatorRecord.newBuilder().setPrepareEpoch(written));
        }
    }

    private void writeEpoch(PendingEpoch epoch) {
        if (writeError instanceof InvalidJobException invalid) {
            context.proposeRecord(
                    round, CoordinatorRecord.newBuilder().setFailJob(String.valueOf(invalid.getMessage())));
            return;
        }
        if (writing || !context.alarm.checkOrArmDeadline(nextWriteNanos)) {
            return;
        }
        writing = true;
        epoch.reservation.releaseUnusedBytes();
        context.loop.whenComplete(
                epoch.draft.takeWrite(epoch.getReports()).orElseGet(() -> startWrite(epoch, epoch.getReports())),
                written -> {
                    epoch.markWritten(written);
                    finishWrite(null);
                },
                error -> {
                    if (writeError == null) {
                        LOG.warn("Job {}: cannot write epoch {}: {}", context.name, epoch.number, error.toString());
                    }
                    if (isAbandoned) {
                        epoch.releaseReports();
                    }
                    nextWriteNanos = context.loop.getNanoTime() + WRITE_RETRY_DELAY.toNanos();
                    finishWrite(error);
                });
    }

    private CompletableFuture<PreparedEpoch> startWrite(PendingEpoch epoch, Collection<Report> reports) {
        return context.environment
                .warehouse()
                .writeEpoch(
                        epoch.createCompletedEpoch(alignedJob, lastPrepared, reports),
                        encoded -> context.loop.execute(() -> epochs.onEpochEncoded(encoded)));
    }

    private void finishWrite(@Nullable Throwable error) {
        writing = false;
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
            context.history.recordSavedEpoch(saved.completeTimeline(), saved.closedNanos, saved.getLastReporter());
        }
        progress.setSavedEpoch(committed.getEpoch());
        return true;
    }

    private boolean closeEpochIfDue() {
        // Until its source is discovered a job has no slices, and an epoch would cover none of those that exist.
        if (Jobs.getSliceCount(alignedJob) == 0
                || hasUnpreparedEpoch()
                || unsavedEpochs.size() >= getWindow()
                || !context.alarm.checkOrArmDeadline(membership.memberLimit.getRetryNanos())
                || !context.alarm.checkOrArmDeadline(epochs.schedule.getDueNanos())) {
            return false;
        }
        if (isIdle
                && !epochs.schedule.isIdleCloseDue(
                        Duration.ofMillis(alignedJob.getSpec().getIdleEpochIntervalMs()))) {
            sendIdleProbe();
            return false;
        }
        isIdle = false;
        PendingEpoch epoch = new PendingEpoch(
                context.loop,
                getClosedEpoch() + 1,
                epochs.schedule.getDueNanos(),
                alignedJob.getMembersCount(),
                epochs.reportMemory.reserveEpoch(hasBacklog));
        grantBudgets(epoch);
        epochs.schedule.recordClose();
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
        }
        membership.lagDetector.recordClose();
        context.alarm.wakeAt(epochs.schedule.getDueNanos());
        CoordinatorMessage probe = context.newMessage()
                .setProgress(progress.clone().setIsIdleProbe(true))
                .build();
        groupsByStream.keySet().forEach(stream -> stream.send(probe));
    }

    /**
     * Returns the most epochs that may be closed and unsaved.
     *
     * <p>An epoch that closes while its predecessor is being committed only waits, and makes later records wait for a
     * further call. It pays off only where the next call would otherwise leave without it: on a shared table, or in a
     * chain of snapshots.
     */
    private int getWindow() {
        int chainLength = alignedJob.getSpec().getMaxSnapshotsPerRequest();
        return chainLength > 1 || epochs.isTableShared() ? 2 * chainLength : 1;
    }

    private void grantBudgets(PendingEpoch epoch) {
        long recordCount = groupsByStream.values().stream()
                .mapToLong(MemberGroup::getLastRecordCount)
                .sum();
        int maxInlinePartitionBytes = groupsByStream.size() < MIN_COMBINED_PROCESS_COUNT
                ? 0
                : Math.min(
                        INLINE_BYTES_PER_PROCESS * groupsByStream.size(),
                        context.environment.settings().maxInlineBytes());
        groupsByStream.values().stream()
                .filter(group -> group.isDeclared)
                .forEach(group -> group.grantBudget(epoch.reservation, recordCount, maxInlinePartitionBytes));
    }

    private void sendProgress() {
        checkState(
                progress.getSavedEpoch() <= context.getJob().getCommitted().getEpoch(),
                "Epoch %s would be announced as saved, but the committed epoch is %s",
                progress.getSavedEpoch(),
                context.getJob().getCommitted().getEpoch());
        PendingEpoch incomplete = findIncompleteEpoch();
        groupsByStream.forEach((stream, group) -> {
            Progress.Builder message = progress.clone();
            if (incomplete != null && group.isDeclared) {
                message.setBudget(group.getBudget());
            }
            stream.send(context.newMessage().setProgress(message).build());
        });
    }
}
