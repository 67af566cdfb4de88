package io.epochsink.coordinator.table.plan;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.AdoptableTask;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.MaintenanceSettings.Rewrites;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.Rewrite.ManifestIndex;
import io.epochsink.table.api.StagedFileAge;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts rewrites and holds their results until a view shows that they were committed or have become invalid. It keeps
 * no durable state: a successor adopts the tasks that compactors still have, and orphan removal deletes the outputs of the rest.
 */
final class RewriteScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteScheduler.class);
    private static final Duration MIN_PLANNING_INTERVAL = Duration.ofMillis(200);

    /** Planning takes a few microseconds for each manifest, so a backlog gets a small share of the event loop. */
    private static final Duration PLANNING_INTERVAL_PER_MANIFEST = Duration.ofNanos(50_000);

    private static final int MIN_URGENT_FILE_COUNT = 500;

    /** Until the commit, another client's orphan removal sees the outputs as orphans. */
    private static final Duration MAX_UNVERIFIED_AGE = StagedFileAge.MAX_UNVERIFIED_AGE;

    /** A request is composed without waiting for a verification, so the next one must end before the last one expires. */
    private static final Duration VERIFICATION_INTERVAL = MAX_UNVERIFIED_AGE.dividedBy(2);

    /** A view, with its settings and the manifests of its head. */
    private record Head(TableView view, Rewrites settings, List<LiveManifest> manifests, ManifestIndex index) {}

    private enum AdoptionState {
        NOT_STARTED,
        LISTING,
        FINISHED
    }

    private final class FinishedRewrite {
        final CallSlot verification = new CallSlot(context, "verify a rewrite");
        final long finishedNanos = context.loop().getNanoTime();
        Rewrite rewrite;

        /** When this node last found its files. A compactor's result is no proof of them. */
        @Nullable
        Long verifiedNanos = null;

        FinishedRewrite(Rewrite rewrite) {
            this.rewrite = rewrite;
        }

        /** If it is, the alarm is armed for the end of {@code maxAge}. */
        boolean isVerifiedWithin(Duration maxAge) {
            return verifiedNanos != null && !context.alarm().checkOrArmTimeout(verifiedNanos, maxAge);
        }
    }

    private final PlannerContext context;
    private final RewriteLeases leases;
    private final CallSlot reads;
    private final RewritePlanner planner = new RewritePlanner();
    private final List<RewriteTask> running = new ArrayList<>();
    private final List<FinishedRewrite> finished = new ArrayList<>();
    private @Nullable Head head;
    private AdoptionState adoptionState = AdoptionState.NOT_STARTED;
    private boolean hasNewInput;
    private long readNanos;
    private long plannedNanos;
    private long settledNanos;
    private String taskError = "";

    RewriteScheduler(PlannerContext context, RewriteLeases leases) {
        this.leases = leases;
        this.context = context;
        reads = new CallSlot(context, "read the table's manifest list");
        settledNanos = context.loop().getNanoTime();
    }

    void advanceState(TableView view, Rewrites settings) {
        Head current = head;
        if (reads.isFree()
                && (current == null
                        || (!current.view().equals(view)
                                && context.alarm().checkOrArmTimeout(readNanos, getPlanningInterval(current))))) {
            readHead(view, settings);
        }
        if (current != null
                && (hasNewInput
                        || context.loop().getElapsed(plannedNanos).compareTo(getPlanningInterval(current)) >= 0)) {
            hasNewInput = false;
            plannedNanos = context.loop().getNanoTime();
            settleRewrites(current);
            if (settings.equals(current.settings()) && (settings.mergesManifests() || settings.compactsFiles())) {
                if (adoptionState == AdoptionState.NOT_STARTED) {
                    adoptionState = AdoptionState.LISTING;
                    context.loop()
                            .whenComplete(
                                    context.store().listRewrites(current.view()),
                                    this::adoptTasks,
                                    failure -> adoptTasks(List.of()));
                } else if (adoptionState == AdoptionState.FINISHED) {
                    startTasks(current, settings);
                }
            }
        }
        if (isCommitDue(settings)) {
            renewVerifications();
        }
    }

    Optional<CommitIntent> findIntent(Rewrites settings) {
        if (!isCommitDue(settings)) {
            return Optional.empty();
        }
        // A rewrite waits for up to a third of the interval in any case.
        Duration maxAge =
                StagedFileAge.MAX_UNCOMMITTED_AGE.plus(settings.interval().dividedBy(3));
        hasNewInput |= finished.removeIf(
                entry -> context.loop().getElapsed(entry.finishedNanos).compareTo(maxAge) >= 0);
        renewVerifications();
        List<Rewrite> rewrites = finished.stream()
                .filter(entry -> entry.isVerifiedWithin(MAX_UNVERIFIED_AGE))
                .map(entry -> entry.rewrite)
                .toList();
        return rewrites.isEmpty() ? Optional.empty() : Optional.of(new CommitIntent.Rewrites(rewrites));
    }

    /** Returns the lowest lease of a rewrite that is running or waits for its commit. */
    long getLowestLease() {
        return streamOutstandingTasks()
                .mapToLong(RewriteTask::getMaxBaseSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void populateStatus(TableStatus.Builder status) {
        planner.populateStatus(status, context.loop().getNanoTime());
    }

    String getError() {
        return reads.getError().isEmpty() && planner.hasFailedInput() ? taskError : reads.getError();
    }

    private static Duration getPlanningInterval(Head current) {
        return Comparators.max(
                MIN_PLANNING_INTERVAL,
                PLANNING_INTERVAL_PER_MANIFEST.multipliedBy(current.manifests().size()));
    }

    /** Rewrites share a snapshot, so that they do not crowd epochs out of the retained snapshots. A full batch of manifests or files does not wait, because every query of recent data reads them all. */
    private boolean isCommitDue(Rewrites settings) {
        int inputCount = finished.stream()
                .mapToInt(entry -> entry.rewrite.task().getInputsCount())
                .sum();
        long removedFileCount = finished.stream()
                .mapToLong(entry -> entry.rewrite.result().getRemovedFiles().getDeletedFileCount())
                .sum();
        return inputCount >= CompactionPolicy.NEW_MANIFESTS_PER_BATCH
                || removedFileCount >= MIN_URGENT_FILE_COUNT
                || context.loop()
                                .getElapsed(settledNanos)
                                .compareTo(settings.interval().dividedBy(3))
                        >= 0;
    }

    private void renewVerifications() {
        finished.stream()
                .filter(entry -> !entry.isVerifiedWithin(VERIFICATION_INTERVAL) && entry.verification.isFree())
                .forEach(entry -> verifyRewrite(Objects.requireNonNull(head), entry));
    }

    private void readHead(TableView view, Rewrites settings) {
        readNanos = context.loop().getNanoTime();
        reads.startCall(context.store().readManifests(view), manifests -> {
            head = new Head(
                    view, settings, manifests, ManifestIndex.create(Lists.transform(manifests, LiveManifest::info)));
            planner.setManifests(manifests, context.loop().getNanoTime());
            hasNewInput = true;
        });
    }

    private void settleRewrites(Head current) {
        if (finished.removeIf(
                entry -> !entry.rewrite.isApplicable(current.view().getVersion(), current.index()))) {
            settledNanos = context.loop().getNanoTime();
        }
        planner.retainOutputs(Lists.transform(finished, entry -> entry.rewrite));
        for (FinishedRewrite entry : finished) {
            boolean hasUncheckedDeletes =
                    !entry.rewrite.findUncheckedDeletes(current.index()).isEmpty();
            if ((hasUncheckedDeletes || entry.verifiedNanos == null) && entry.verification.isFree()) {
                verifyRewrite(current, entry);
            }
        }
    }

    private void verifyRewrite(Head current, FinishedRewrite entry) {
        TableView view = current.view();
        List<ManifestInfo> deleteManifests = entry.rewrite.findUncheckedDeletes(current.index());
        entry.verification.startCall(context.store().verifyRewrite(view, entry.rewrite, deleteManifests), isValid -> {
            if (isValid) {
                entry.rewrite = entry.rewrite.withCheckedDeletes(deleteManifests);
                entry.verifiedNanos = context.loop().getNanoTime();
                planner.recordSuccess(entry.rewrite.task());
            } else if (finished.remove(entry)) {
                hasNewInput = true;
                // A conflict with a new delete is no failure.
                if (deleteManifests.isEmpty()) {
                    failTask(entry.rewrite.task(), "an output is missing from object storage, or has another size");
                }
            }
        });
    }

    private Stream<RewriteTask> streamOutstandingTasks() {
        return Stream.concat(running.stream(), finished.stream().map(entry -> entry.rewrite.task()));
    }

    /** Two rewrites of one input would add its rows twice, if they shared a snapshot. */
    private static Set<String> getClaimedLocations(Stream<RewriteTask> tasks) {
        return tasks.flatMap(task ->
                        Stream.concat(task.getInputsList().stream(), task.getUnaffectedManifestsList().stream()))
                .map(ManifestInfo::getLocation)
                .collect(Collectors.toSet());
    }

    /** An adopted result passes the same checks as this term's own. */
    private void adoptTasks(List<AdoptableTask> candidates) {
        Head current = Objects.requireNonNull(head);
        TableVersion version = current.view().getVersion();
        Set<String> claimed = new HashSet<>();
        for (AdoptableTask candidate : candidates) {
            RewriteTask task = candidate.task();
            Set<String> locations = getClaimedLocations(Stream.of(task));
            if (isAdoptable(task, current) && Collections.disjoint(claimed, locations)) {
                claimed.addAll(locations);
                leases.observeLease(task.getMaxBaseSequenceNumber());
                trackTask(version.uuid(), task, candidate.adoption().get());
            }
        }
        if (!running.isEmpty()) {
            LOG.info("Table {}: adopted {} rewrites of an earlier committer", context.table(), running.size());
        }
        adoptionState = AdoptionState.FINISHED;
        hasNewInput = true;
        context.alarm().wakeNow();
    }

    /** A task that drops delete files depends on its committer's analyses, and has no output to save. */
    private static boolean isAdoptable(RewriteTask task, Head current) {
        TableVersion version = current.view().getVersion();
        return !Rewrite.dropsDeleteFiles(task)
                && task.getKeepsFiles() != current.settings().compactsFiles()
                && Rewrite.getLocations(task.getDeleteManifestsList())
                        .equals(Rewrite.getLocations(current.index().deleteManifests()))
                && new Rewrite(version.uuid(), task, RewriteResult.getDefaultInstance(), Set.of())
                        .isApplicable(version, current.index());
    }

    private void startTasks(Head current, Rewrites settings) {
        Set<String> claimed = getClaimedLocations(streamOutstandingTasks());
        int capacity = context.store().getRewriteCapacity();
        // Each kind has a share, so that neither long tasks nor a backlog of short ones starves the other.
        int limit = Math.min(capacity, Math.max(1, capacity / 2));
        Multiset<Boolean> runningByIsMerge = HashMultiset.create(Lists.transform(running, CompactionStage::isMerge));
        for (RewriteTask.Builder planned : planner.planTasks(
                current.view().getVersion(), claimed, settings, context.loop().getNanoTime())) {
            boolean isMerge = CompactionStage.isMerge(planned);
            if (runningByIsMerge.count(isMerge) < limit) {
                runningByIsMerge.add(isMerge);
                startTask(current, planned, settings);
            }
        }
    }

    private void startTask(Head current, RewriteTask.Builder planned, Rewrites settings) {
        TableVersion version = current.view().getVersion();
        RewriteTask task = planned.addAllDeleteManifests(current.index().deleteManifests())
                .setTargetFileBytes(settings.targetFileBytes())
                .setPlannedSequenceNumber(version.lastSequenceNumber().value())
                .setMaxBaseSequenceNumber(leases.issueLease(version, settings))
                .build();
        trackTask(version.uuid(), task, context.store().runRewrite(current.view(), task));
    }

    private void trackTask(String tableUuid, RewriteTask task, CompletableFuture<RewriteResult> execution) {
        running.add(task);
        context.loop()
                .whenComplete(
                        execution,
                        result -> finishTask(new Rewrite(
                                tableUuid, task, result, Rewrite.getLocations(task.getDeleteManifestsList()))),
                        failure ->
                                failTask(task, Throwables.getRootCause(failure).toString()));
    }

    private void finishTask(Rewrite rewrite) {
        RewriteTask task = rewrite.task();
        Optional<String> error = rewrite.findValidationError();
        if (error.isPresent()) {
            planner.discardAnalyses(rewrite.result().getAffectedManifestLocationsList());
            failTask(task, error.get());
            return;
        }
        planner.recordResult(rewrite);
        if (rewrite.hasChanges()) {
            finished.add(new FinishedRewrite(rewrite));
        }
        endTask(task);
        long verifiedCount = rewrite.result().getVerifiedFileCount();
        if (verifiedCount > 0 && head != null && head.settings().compactsFiles()) {
            startTask(
                    head, task.toBuilder().clearDeleteManifests().setVerifiedFileCount(verifiedCount), head.settings());
        }
    }

    private void failTask(RewriteTask task, String cause) {
        taskError = "A rewrite of %d manifests failed and will be retried: %s".formatted(task.getInputsCount(), cause);
        LOG.warn("Table {}: {}", context.table(), taskError);
        planner.recordFailure(task, context.loop().getNanoTime());
        endTask(task);
    }

    private void endTask(RewriteTask task) {
        running.remove(task);
        hasNewInput = true;
        context.alarm().wakeNow();
    }
}
