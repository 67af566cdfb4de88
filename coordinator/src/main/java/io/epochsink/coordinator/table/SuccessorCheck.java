package io.epochsink.coordinator.table;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.state.FileDetails;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.state.RepeatedInput;
import io.epochsink.coordinator.state.SavedRanges;
import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.runtime.Futures;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the job that has taken over the input of a job which is submitted again, or which restored state has brought back.
 * It also compares a running job with the epochs that the replicated state lacks.
 * A result holds for one view. Every request is pinned to its view, so a stale one lets no epoch pass.
 */
final class SuccessorCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorCheck.class);
    private static final JobPosition NO_POSITION = new JobPosition(Checkpoint.getDefaultInstance(), List.of());

    /** After this time, a read no longer delays a job that can do without it. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    /** The position at the epoch with {@code digest}. {@code lastEpochBeforeLoss} is 0 for one from the replicated state. */
    private record Entry(ByteString digest, long lastEpochBeforeLoss, JobPosition position, SavedRanges ranges) {
        Entry(ByteString digest, long lastEpochBeforeLoss, JobPosition position) {
            this(
                    digest,
                    lastEpochBeforeLoss,
                    position,
                    new SavedRanges(position.slices(), position.checkpoint(), position.firstLinesHashes()));
        }
    }

    /** The inputs of a comparison that a job has passed. Its later epochs cannot change the result. */
    private record PassedCheck(String jobUuid, int sliceCount, Map<String, Watermark> unknownWatermarks) {}

    private final CommitContext context;
    private final Map<String, PassedCheck> passedChecksByJob = new HashMap<>();
    private final Map<String, Long> lastEpochsByUuid = new HashMap<>();
    private final Map<String, Entry> entriesByJob = new HashMap<>();
    private final Map<String, CallSlot> readsByJob = new TreeMap<>();
    private List<JobState> jobs = List.of();
    private List<JobState> deletedJobs = List.of();

    SuccessorCheck(CommitContext context) {
        this.context = context;
    }

    void setJobs(List<JobState> next) {
        jobs = next;
        lastEpochsByUuid.clear();
        jobs.forEach(job ->
                lastEpochsByUuid.put(job.getUuid(), Jobs.getLastPrepared(job).getEpoch()));
    }

    /** Takes the jobs whose deletion is not finished. */
    void setDeletedJobs(List<JobState> next) {
        deletedJobs = next;
    }

    /**
     * Returns whether {@code job} may continue on {@code view}; false until the ledger has been read, which wakes the alarm.
     *
     * @throws InvalidJobException if the job would save another job's records again
     */
    boolean checkJob(JobState job, TableView view) {
        return compareJob(job, view, getSavedWatermarks(view));
    }

    /**
     * As {@link #checkJob}, but only for the watermarks that the replicated state lacks. Either this committer was deposed
     * and has missed a successor, or they are of deleted jobs, whose last request can be applied after {@code job} added a slice.
     */
    boolean checkUnknownEpochs(JobState job, TableView view) {
        if (!job.getAdopted() || job.getSlicesCount() == 0 || !RepeatedInput.hasComparableSlices(job.getSpec())) {
            return true;
        }
        String name = job.getSpec().getName();
        Map<String, Watermark> saved = getSavedWatermarks(view);
        Map<String, Watermark> unknown = new TreeMap<>(Maps.filterValues(
                saved, watermark -> watermark.epoch() > lastEpochsByUuid.getOrDefault(watermark.jobUuid(), 0L)));
        unknown.remove(name);
        PassedCheck check = new PassedCheck(job.getUuid(), job.getSlicesCount(), unknown);
        if (unknown.isEmpty() || check.equals(passedChecksByJob.get(name))) {
            return true;
        }
        if (!compareJob(job, view, unknown)) {
            return false;
        }
        if (Comparison.compare(job, view) instanceof Comparison.Consistent consistent) {
            checkNewSlices(job, consistent.inTable(), unknown);
            passedChecksByJob.put(name, check);
        }
        return true;
    }

    /**
     * Returns whether {@code job} has lost all its epochs up to {@code inTable}, and another job has some of their offsets on {@code main}.
     * It uses the positions that {@link #checkUnknownEpochs} has read for {@code view}.
     */
    boolean hasOverlapInLostEpochs(JobState job, Checkpoint inTable, TableView view) {
        if (inTable.getEpoch() == 0
                || view.findWatermark(job.getSpec().getName()).orElseThrow().mayHaveEpochsOnMain()) {
            return false;
        }
        SavedRanges lost = new SavedRanges(job.getSlicesList(), inTable, job.getFirstLinesHashesMap());
        return getSavedWatermarks(view).entrySet().stream().anyMatch(other -> {
            Entry entry = entriesByJob.get(other.getKey());
            return entry != null && entry.digest().equals(other.getValue().digest()) && lost.overlaps(entry.ranges());
        });
    }

    /** Repeats, for the slices that {@code inTable} lacks, the comparison with deleted jobs that preceded their addition. */
    private void checkNewSlices(JobState job, Checkpoint inTable, Map<String, Watermark> unknown) {
        List<Slice> slices = job.getSlicesList();
        int savedCount = Math.min(inTable.getEndOffsetsCount(), slices.size());
        if (savedCount == slices.size()) {
            return;
        }
        RepeatedInput input = new RepeatedInput(
                job.toBuilder()
                        .clearSlices()
                        .addAllSlices(slices.subList(0, savedCount))
                        .build(),
                slices.subList(savedCount, slices.size()),
                FileDetails.NONE);
        Set<Long> newHashes = Set.copyOf(Maps.filterKeys(job.getFirstLinesHashesMap(), index -> index >= savedCount)
                .values());
        unknown.forEach((other, watermark) -> {
            JobPosition position =
                    Objects.requireNonNull(entriesByJob.get(other)).position();
            if (!lastEpochsByUuid.containsKey(watermark.jobUuid())
                    && !position.repeatsInputOf().contains(job.getSpec().getName())) {
                input.findErrorOfDeletedJob(
                                other, position.slices(), position.checkpoint(), position.firstLinesHashes(), newHashes)
                        .ifPresent(error -> {
                            throw new InvalidJobException(error);
                        });
            }
        });
    }

    private static Map<String, Watermark> getSavedWatermarks(TableView view) {
        return Maps.filterValues(
                view.findVersion().map(TableVersion::watermarks).orElse(Map.of()), Watermark::mayHaveEpochsOnMain);
    }

    private boolean compareJob(JobState job, TableView view, Map<String, Watermark> watermarks) {
        String name = job.getSpec().getName();
        Optional<Watermark> ownWatermark = view.findWatermark(name).filter(watermark -> watermark.epoch() > 0);
        Map<String, Watermark> others = Maps.filterKeys(watermarks, other -> !other.equals(name));
        if (others.isEmpty() || (ownWatermark.isEmpty() && job.getSlicesCount() == 0)) {
            return true;
        }
        Map<String, Entry> entries = new TreeMap<>();
        others.forEach(
                (other, watermark) -> pollEntry(other, watermark, view).ifPresent(entry -> entries.put(other, entry)));
        Optional<SavedRanges> saved = ownWatermark.isEmpty()
                ? Optional.of(new SavedRanges(List.of(), Checkpoint.getDefaultInstance()))
                : pollOwnRanges(name, ownWatermark.get(), view);
        if (saved.isEmpty()
                || !others.keySet().stream()
                        .allMatch(other -> entries.containsKey(other) || canSkipUnreadable(job, other, view))) {
            return false;
        }
        SavedRanges own = saved.get().withUnreadSlices(job.getSlicesList());
        entries.forEach(
                (other, entry) -> own.findSuccessorError(job.getSpec(), other, entry.ranges(), FormatVersions.LATEST)
                        .filter(error -> !entry.position().repeatsInputOf().contains(name))
                        .ifPresent(error -> {
                            throw new InvalidJobException(error);
                        }));
        return true;
    }

    /**
     * Returns whether {@code other}'s position is unreadable, and cannot stop {@code job}. The request with the job's last epoch has
     * passed the comparison with that position, for the same slices. A read still comes first, since an earlier release may have sent it.
     */
    private boolean canSkipUnreadable(JobState job, String other, TableView view) {
        CallSlot read = readsByJob.get(other);
        return read != null
                && read.hasFailedOrExceeded(READ_TIMEOUT)
                && view.hasEpochSince(job.getSpec().getName(), other)
                && Comparison.compare(job, view) instanceof Comparison.Consistent consistent
                && consistent.inTable().getEndOffsetsCount() >= job.getSlicesCount();
    }

    /** A job whose epochs were all rolled back has saved no record, and still continues after them. */
    private Optional<SavedRanges> pollOwnRanges(String name, Watermark watermark, TableView view) {
        return pollEntry(name, watermark, view)
                .map(entry -> watermark.mayHaveEpochsOnMain()
                        ? entry
                        : new Entry(entry.digest(), 0, entry.position().withEmptyRanges()))
                .map(Entry::ranges);
    }

    /** Returns why a read of the ledger has failed; empty if none has. */
    String getError() {
        return readsByJob.values().stream()
                .map(CallSlot::getError)
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** The watermark of a running job changes faster than it can be read, so the replicated state has precedence. */
    private Optional<Entry> pollEntry(String name, Watermark watermark, TableView view) {
        Entry cached = entriesByJob.get(name);
        // Only the ledger has the start offsets of epochs that have returned to main. A running job excludes others
        // without them.
        boolean isRunning = lastEpochsByUuid.containsKey(watermark.jobUuid());
        if (cached != null
                && cached.digest().equals(watermark.digest())
                && (isRunning || cached.lastEpochBeforeLoss() == watermark.lastEpochBeforeLoss())) {
            return Optional.of(cached);
        }
        JobPosition known =
                isRunning || watermark.lastEpochBeforeLoss() == 0 ? findPositionInState(name, watermark, view) : null;
        if (known != null) {
            // After a restore the state is ahead of the watermark, and its offsets must not outlive the job's deletion.
            entriesByJob.put(name, new Entry(known.checkpoint().getDigest(), 0, known));
            return Optional.ofNullable(entriesByJob.get(name));
        }
        startRead(name, watermark, view);
        return Optional.empty();
    }

    private @Nullable JobPosition findPositionInState(String name, Watermark watermark, TableView view) {
        for (JobState job : jobs) {
            if (job.getSpec().getName().equals(name) && job.getUuid().equals(watermark.jobUuid())) {
                Comparison comparison = Comparison.compare(job, view);
                if (job.getAdopted() && !(comparison instanceof Comparison.TableAhead)) {
                    return new JobPosition(
                            comparison instanceof Comparison.Consistent consistent
                                    ? consistent.inTable()
                                    : job.getCommitted(),
                            job.getSlicesList(),
                            job.getSpec().getRepeatsInputOfList(),
                            job.getFirstLinesHashesMap());
                }
            }
        }
        for (JobState job : deletedJobs) {
            if (job.getSpec().getName().equals(name)
                    && Comparison.compare(job, view) instanceof Comparison.Consistent consistent) {
                // As in its ledger entry, the slices that no saved epoch has are absent.
                int sliceCount = Math.min(consistent.inTable().getEndOffsetsCount(), job.getSlicesCount());
                return new JobPosition(
                        consistent.inTable(),
                        job.getSlicesList().subList(0, sliceCount),
                        job.getSpec().getRepeatsInputOfList(),
                        Map.copyOf(Maps.filterKeys(job.getFirstLinesHashesMap(), index -> index < sliceCount)));
            }
        }
        return null;
    }

    private void startRead(String name, Watermark watermark, TableView view) {
        CallSlot read = readsByJob.computeIfAbsent(
                name,
                unused -> new CallSlot(
                        context.createPlannerContext(), "read the position of job " + name, Adoption.BACKOFF));
        if (read.isFree()) {
            read.startCall(
                    context.store
                            .readSavedPosition(view, name, watermark)
                            .exceptionallyCompose(failure -> skipLostLedger(name, failure)),
                    position -> entriesByJob.put(
                            name, new Entry(watermark.digest(), watermark.lastEpochBeforeLoss(), position)));
        }
    }

    /** Otherwise one job's lost ledger would stop every other job of the table. */
    private CompletableFuture<JobPosition> skipLostLedger(String name, Throwable failure) {
        if (Futures.unwrapError(failure) instanceof InvalidJobException lost) {
            LOG.warn(
                    "Table {}: cannot tell which records job {} has saved: {}", context.table, name, lost.getMessage());
            return CompletableFuture.completedFuture(NO_POSITION);
        }
        return CompletableFuture.failedFuture(failure);
    }
}
