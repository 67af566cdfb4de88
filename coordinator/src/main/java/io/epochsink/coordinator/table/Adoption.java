package io.epochsink.coordinator.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job continue from the table's watermark: at submission, after coordinator state was lost or restored, and
 * when a prepared epoch must be discarded.
 *
 * <p>A request that nobody remembers may still be in flight, even for a job that looks new. So the watermark is read
 * only from a view whose head is of a request that was built during the adoption, which has invalidated every such
 * request. Any other change of the head could be an old one that a lagging replica of the catalog shows late.
 */
final class Adoption {
    static final ExponentialBackoff BACKOFF = new ExponentialBackoff(Duration.ofMillis(250), Duration.ofSeconds(1));

    /** With a job's name, the table property in which an operator states the source type that its ledger lacks. */
    private static final String SOURCE_TYPE_PREFIX = "epochsink.source-type.";

    /** The columns that a generator of a release before 0.4.0 needed. */
    private static final List<String> EARLY_GENERATOR_COLUMNS = List.of(
            "event_id",
            "job",
            "slice",
            "source_offset",
            "event_time",
            "event_type",
            "entity_id",
            "amount_cents",
            "distance_km",
            "payload");

    private enum Step {
        VALIDATE_TABLE,
        /** Only if the submission could queue no request, as during an upgrade. */
        APPLY_SETTINGS,
        /** A deposed committer also finds the table ahead of its state, and must not disturb its successor. */
        CONFIRM_TERM,
        MOVE_BRANCH,
        READ_POSITION,
        RECORD
    }

    private final CommitContext context;
    private final JobState initialJob;
    private final boolean movesStartOffsets;
    private final CallSlot calls;
    private Step step;

    private long baseLoadNumber;
    /** The last request that was built before the term was confirmed. */
    private long priorRequestNumber;

    /** What the table recorded of the job before the term was confirmed. */
    private Optional<JobSourceTime> confirmedSourceTime = Optional.empty();

    private boolean wasRegistered;

    private @Nullable TableRequest settingsRequest;

    private @Nullable TableView fencedView;
    private JobUpdate.@Nullable Builder update;

    Adoption(CommitContext context, JobState job) {
        this(context, job, /* movesStartOffsets= */ false);
    }

    /** With {@code movesStartOffsets}, a job that has lost all its epochs gets the slices that a submission would give it. */
    Adoption(CommitContext context, JobState job, boolean movesStartOffsets) {
        this.context = context;
        this.movesStartOffsets = movesStartOffsets;
        initialJob = job;
        step = job.getAdopted() ? Step.CONFIRM_TERM : Step.VALIDATE_TABLE;
        calls = new CallSlot(
                context.createPlannerContext(), "continue job " + job.getSpec().getName() + " from its table", BACKOFF);
    }

    /** Returns whether the adoption is recorded, or its condition can no longer hold. */
    boolean isFinished(JobState job) {
        // If the watermark is at the committed epoch, the adoption shows only in the discarded prepared epoch.
        return job.getAdopted() != initialJob.getAdopted()
                || isLayoutRecorded(job)
                || !job.getCommitted().equals(initialJob.getCommitted())
                || (initialJob.getPreparedCount() > 0 && !job.getPreparedList().contains(initialJob.getPrepared(0)));
    }

    boolean needsFence() {
        return step == Step.MOVE_BRANCH && context.loader.hasLoaded(baseLoadNumber);
    }

    /** Returns whether the fence must create the job's watermark, or open that of a resubmitted job. */
    boolean needsRegistration(TableView view) {
        String name = initialJob.getSpec().getName();
        return view.findWatermark(name).isEmpty()
                || view.findSourceTime(name).filter(JobSourceTime::closed).isPresent();
    }

    Optional<TableRequest> findSettingsRequest() {
        return step == Step.APPLY_SETTINGS ? Optional.ofNullable(settingsRequest) : Optional.empty();
    }

    String getError() {
        return calls.getError();
    }

    /** Takes the next step, and returns the update to record once there is one. */
    Optional<JobUpdate.Builder> advanceState(JobState job, TableView view) {
        if (step == Step.VALIDATE_TABLE) {
            startCall(() -> context.environment.warehouse().createOrValidateTable(job.getSpec()), request -> {
                settingsRequest = request.orElse(null);
                step = request.isPresent() ? Step.APPLY_SETTINGS : Step.CONFIRM_TERM;
            });
        }
        if (step == Step.APPLY_SETTINGS) {
            view.getRequestLog().findOutcome(requireNonNull(settingsRequest)).ifPresent(outcome -> {
                if (outcome.getError().isEmpty()) {
                    step = Step.CONFIRM_TERM;
                } else {
                    failJob("Cannot apply the job's table settings: " + outcome.getError());
                }
            });
        }
        Optional<JobSourceTime> sourceTime = view.findSourceTime(job.getSpec().getName());
        boolean isRegistered = view.isRegistered(job.getUuid());
        if (step == Step.MOVE_BRANCH
                && needsRegistration(view)
                && (!sourceTime.equals(confirmedSourceTime) || isRegistered != wasRegistered)) {
            // The job may have been deleted since. A deposed committer must not end its retirement, or restore its
            // removed watermark.
            step = Step.CONFIRM_TERM;
        }
        if (step == Step.CONFIRM_TERM) {
            startCall(this::confirmTerm, confirmed -> {
                // The validation may have created the table.
                baseLoadNumber = context.loader.requestLoad();
                priorRequestNumber = context.builtRequests.getLastNumber();
                confirmedSourceTime = sourceTime;
                wasRegistered = isRegistered;
                step = Step.MOVE_BRANCH;
            });
        }
        if (step == Step.MOVE_BRANCH
                && context.builtRequests.hasHeadAfter(priorRequestNumber, view)
                && !needsRegistration(view)) {
            fencedView = view;
            step = Step.READ_POSITION;
        }
        if (step == Step.READ_POSITION) {
            TableView fenced = requireNonNull(fencedView);
            Watermark watermark = fenced.findWatermark(job.getSpec().getName()).orElseThrow();
            startCall(
                    () -> checkLastEpochs(job, fenced, watermark)
                            .thenCompose(unused -> context.store.readPosition(watermark, job.getCommitted()))
                            .thenCombine(storeJobRecord(job, fenced), (position, stored) -> position),
                    position -> recordPosition(job, fenced, watermark, position));
        }
        if (update != null && update.hasAdoptWatermark()) {
            update.getAdoptWatermarkBuilder()
                    .setExpectedRoundNumber(job.getRound().getNumber())
                    .setSpecTerm(context.getSpecTerm(job));
        }
        return Optional.ofNullable(update);
    }

    /**
     * Checks the files of the epochs that a deleted job, or lost state, can have left unsaved. {@link CommittedFileCheck} covers
     * the prepared epochs of {@code job}. Fails with {@link InvalidJobException} if a file is missing.
     */
    private CompletableFuture<Void> checkLastEpochs(JobState job, TableView view, Watermark watermark) {
        if (watermark.epoch() == 0 || Comparison.compare(job, view) instanceof Comparison.Consistent) {
            return CompletableFuture.completedFuture(null);
        }
        return context.store.findMissingLedgerFile(view, watermark, job).thenAccept(missing -> {
            if (missing.isPresent()) {
                throw new InvalidJobException(
                        "Table %s references the file %s of the job's epochs up to %d, which was deleted or truncated. Restore the file, or remove it from the table and send its records again; then resume the job"
                                .formatted(context.table, missing.get(), watermark.epoch()));
            }
        });
    }

    /** The record precedes the job's first round, and its first round after each retirement. */
    private CompletableFuture<Void> storeJobRecord(JobState job, TableView view) {
        String name = job.getSpec().getName();
        long generation =
                view.findSourceTime(name).map(JobSourceTime::generation).orElse(0L);
        return job.getAdopted() && generation == job.getLayout().getSourceTimeGeneration()
                ? CompletableFuture.completedFuture(null)
                : context.store.recordActivation(view, name);
    }

    /** It is also true if the table has returned to the initial layout, so that the record changes nothing. */
    private boolean isLayoutRecorded(JobState job) {
        if (update == null || !update.hasAdoptWatermark()) {
            return false;
        }
        AdoptWatermark adoption = update.getAdoptWatermark();
        return job.getAdopted()
                && job.getUuid().equals(adoption.getJobUuid())
                && job.getPreparedCount() == 0
                && job.getCommitted().equals(adoption.getCheckpoint())
                && job.getLayout().equals(adoption.getLayout())
                && (!movesStartOffsets || startsWithSlices(job, adoption.getSlicesList()));
    }

    private void recordPosition(JobState job, TableView view, Watermark watermark, JobPosition position) {
        int fixedSliceCount = job.getSpec().getFixedSliceCount();
        int savedSliceCount = position.checkpoint().getEndOffsetsCount();
        // With more fixed slices keys hash differently, and the new slices would read saved records again from offset
        // 0.
        boolean compatible = fixedSliceCount == 0
                ? position.slices().size() == savedSliceCount
                : position.slices().isEmpty() && (savedSliceCount == 0 || fixedSliceCount == savedSliceCount);
        if (!compatible) {
            failJob(("Table %s holds epochs of an earlier job with this name, whose %d slices"
                            + " differ from those of this job's source. Delete the job, and submit it with the earlier source or under another name")
                    .formatted(context.table, savedSliceCount));
            return;
        }
        String sourceType = job.getSpec().getSource().getType();
        if (!position.sourceType().isEmpty() && !position.sourceType().equals(sourceType)) {
            failJob(("Table %s holds epochs of an earlier job with this name, whose source.type is %s, not %s."
                            + " Delete the job, and submit it with the earlier source or under another name")
                    .formatted(context.table, position.sourceType(), sourceType));
            return;
        }
        if (mayFollowGenerator(job, view, position)) {
            failJob(
                    ("Table %s holds epochs of an earlier job with this name, from a release that stored no source.type, and has the columns"
                                    + " of a generator. If that job was a generator, delete this one, and submit it under another name. Otherwise"
                                    + " set the table property %s%s to application, and resume this job")
                            .formatted(
                                    context.table,
                                    SOURCE_TYPE_PREFIX,
                                    job.getSpec().getName()));
            return;
        }
        // The ledger is immutable, so only the table has the result of a reset.
        Checkpoint checkpoint = view.findSourceTime(job.getSpec().getName())
                .map(sourceTime -> sourceTime.applyTo(position.checkpoint()))
                .orElse(position.checkpoint());
        // Other start offsets replace all slices of the state, so those that were discovered since the watermark are
        // included.
        JobPosition latest = movesStartOffsets && startsWithSlices(job, position.slices())
                ? new JobPosition(checkpoint, job.getSlicesList(), List.of(), job.getFirstLinesHashesMap())
                : position;
        update = JobUpdate.newBuilder()
                .setAdoptWatermark(AdoptWatermark.newBuilder()
                        .setExpectedDigest(job.getCommitted().getDigest())
                        .setJobUuid(watermark.jobUuid())
                        .setCheckpoint(checkpoint)
                        .setLostRowCount(job.getLostRowCount()
                                + view.countLostRows(
                                        watermark.jobUuid(), job.getCommitted().getEpoch()))
                        .setHasPreviousInput(InputChanges.hasPreviousInput(job, checkpoint))
                        .setLacksTimes(!InputChanges.hasTimes(view, job))
                        .addAllSlices(selectSlices(job, watermark, latest))
                        .putAllFirstLinesHashes(latest.firstLinesHashes())
                        .setLayout(context.getLayout(view, job)));
        step = Step.RECORD;
    }

    /**
     * Another job may have saved the records of a job whose epochs were all rolled back. So when that is submitted again, or with
     * {@code movesStartOffsets}, its slices start after those records, and every later comparison of the two jobs finds no shared input.
     */
    private List<Slice> selectSlices(JobState job, Watermark watermark, JobPosition position) {
        if (watermark.mayHaveEpochsOnMain()) {
            return position.slices();
        }
        List<Slice> emptySlices = position.withEmptyRanges().slices();
        // Other start offsets than those of the state would discard the slices that were discovered since the
        // watermark.
        boolean keepsLedgerSlices = job.getAdopted() && !movesStartOffsets && !startsWithSlices(job, emptySlices);
        return keepsLedgerSlices ? position.slices() : emptySlices;
    }

    private static boolean startsWithSlices(JobState job, List<Slice> slices) {
        return Collections.indexOfSubList(job.getSlicesList(), slices) == 0;
    }

    /**
     * Returns whether an application would continue from offsets that may be a generator's. Releases before 0.4.0 stored no source
     * type. A generator needs its columns and a fixed slice count, and the other sources have named slices.
     */
    private static boolean mayFollowGenerator(JobState job, TableView view, JobPosition position) {
        return !job.getAdopted()
                && position.checkpoint().getEpoch() > 0
                && position.sourceType().isEmpty()
                && job.getSpec().getSource().getType().equals("application")
                && job.getSpec().getFixedSliceCount() > 0
                && view.hasHadColumns(EARLY_GENERATOR_COLUMNS)
                && !"application"
                        .equals(view.getVersion()
                                .properties()
                                .get(SOURCE_TYPE_PREFIX + job.getSpec().getName()));
    }

    private CompletableFuture<Void> confirmTerm() {
        return context.environment
                .log()
                .append(context.createRecord(List.of()))
                .thenAccept(result -> checkState(result.getRejection().isEmpty(), "%s", result.getRejection()));
    }

    /** Starts the current step's call, unless it is in flight or failed a moment ago. */
    private <T> void startCall(Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess) {
        if (calls.isFree()) {
            CompletableFuture<T> result = call.get();
            calls.startCall(result, value -> {
                try {
                    onSuccess.accept(value);
                } catch (InvalidJobException invalid) {
                    failJob(String.valueOf(invalid.getMessage()));
                }
            });
            context.loop.whenComplete(result, value -> {}, failure -> {
                if (failure instanceof InvalidJobException) {
                    failJob(String.valueOf(failure.getMessage()));
                }
            });
        }
    }

    private void failJob(String reason) {
        update = JobUpdate.newBuilder().setFailJob(reason);
        step = Step.RECORD;
        context.alarm.wakeNow();
    }
}
