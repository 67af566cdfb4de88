package io.epochsink.coordinator.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.RetainedEpochs;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.PublicationException;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the dead-letter table follow the main table's committed epochs.
 *
 * <p>The dead-letter table has its own watermark for each job, which moves in the pinned request that adds the
 * manifests. All else comes from the ledger, so any number of planners may run at once, and any may stop at any time.
 */
final class DeadLetterPlanner implements DataPlanner, RetainedEpochs {
    private final CommitContext main;
    private final CommitContext context;
    private final DataPlanner mainPlanner;
    private final CallSlot creation;
    private final RemovedJobs removedJobs;
    private final FailedPublications failures;

    private final Map<String, JobPublication> publications = new TreeMap<>();

    /** The last view of a table that existed. With it, a dropped table stays away until there is a new dead letter. */
    private @Nullable TableView publishedView;

    /** The load that shows the created table, or the changes before {@link #reloadTable}. */
    private long loadNumber;

    /** The only snapshot of the table when a second was last requested; empty once a load has shown two. */
    private OptionalLong fencedHeadId = OptionalLong.empty();

    private String watermarkError = "";
    private boolean hasIncompleteEarlierJob;

    /** For the dead-letter table that this planner last created or validated. */
    private TableRequest linkRequest = TableRequest.getDefaultInstance();

    /** {@code main} and {@code mainPlanner} are those of the main table, which must have been loaded. */
    DeadLetterPlanner(CommitContext main, DataPlanner mainPlanner, CommitContext context) {
        this.main = main;
        this.mainPlanner = mainPlanner;
        this.context = context;
        creation = new CallSlot(context.createPlannerContext(), "create the dead-letter table");
        removedJobs = new RemovedJobs(main, context);
        failures = new FailedPublications(context);
    }

    /** Returns the watermarks in the latest view of the context's table, by job name. */
    static Map<String, Watermark> getWatermarks(CommitContext context) {
        return findVersion(context).map(TableVersion::watermarks).orElse(Map.of());
    }

    @Override
    public Optional<CommitIntent> planIntent(TableView view) {
        Optional<TableVersion> base = view.findVersion();
        if (base.isPresent() || publishedView == null || !watermarkError.isEmpty()) {
            publishedView = view;
        }
        // To take an unreadable watermark for absent would publish everything again.

        watermarkError = base.flatMap(
                        version -> version.watermarkErrors().values().stream().findFirst())
                .or(() -> base.flatMap(version -> findUnknownRollback(view)))
                .orElse("");
        if (!watermarkError.isEmpty()) {
            return Optional.empty();
        }
        List<CommitIntent.JobDeadLetters> backlog = planJobs(publishedView);
        failures.retainJobs(backlog);
        if (base.filter(this::needsSecondSnapshot).isPresent() && backlog.isEmpty() && isComplete()) {
            fencedHeadId = OptionalLong.of(view.getHeadSnapshotId());
            return Optional.of(new CommitIntent.Fence(Map.of()));
        }
        if (base.filter(version -> version.snapshots().size() > 1).isPresent()) {
            fencedHeadId = OptionalLong.empty();
        }
        if (backlog.isEmpty() || !context.loader.hasLoaded(loadNumber)) {
            return Optional.empty();
        }
        if (base.filter(version -> isLinked(version) || isValidated(version)).isEmpty()) {
            createTable();
            return Optional.empty();
        }
        return Optional.of(failures.selectJobs(backlog))
                .filter(jobs -> !jobs.isEmpty())
                .map(CommitIntent.DeadLetters::new);
    }

    @Override
    public Optional<CommitIntent> startCall(TableView base, CommitIntent planned) {
        if (planned instanceof CommitIntent.DeadLetters deadLetters) {
            failures.recordCall(deadLetters.jobs());
        }
        return Optional.of(planned);
    }

    @Override
    public void onCallEnded(List<CommitIntent> intents, CallOutcome outcome) {
        if (!(outcome instanceof CallOutcome.Failed)) {
            Iterables.filter(intents, CommitIntent.DeadLetters.class)
                    .forEach(intent -> failures.recordSuccess(intent.jobs()));
        }
    }

    @Override
    public void onBuildFailed(Throwable failure) {
        if (failure instanceof PublicationException error) {
            failures.recordFailure(error);
        }
    }

    @Override
    public boolean isDelayedByStorage() {
        return !failures.getError().isEmpty() && describeDelay().equals(failures.getError());
    }

    @Override
    public long getFirstNeededEpoch(String job, Watermark committed) {

        JobPublication publication = publications.get(job);
        return publication == null || !watermarkError.isEmpty() ? 0 : publication.getFirstNeededEpoch(committed);
    }

    /** Returns how far back the dead-letter table keeps snapshots, to which it can be rolled back. */
    Duration getHistoryRetention() {
        try {
            return MaintenanceSettings.parseProperties(
                            findVersion(context).map(TableVersion::properties).orElse(Map.of()))
                    .expiry()
                    .historyRetention();
        } catch (InvalidJobException invalidSetting) {
            // That table's maintenance is suspended, and reports the setting.
            return ChronoUnit.FOREVER.getDuration();
        }
    }

    @Override
    public String getDeletionBlocker() {
        // Orphan removal takes the files of every epoch up to the watermark for settled.
        return streamPublications()
                .filter(job -> job.mayHaveDiverged() && !job.isComplete())
                .map(job -> "The dead letters of job %s may not be published up to its watermark"
                        .formatted(job.getJobName()))
                .findFirst()
                .orElseGet(mainPlanner::getDeletionBlocker);
    }

    @Override
    public String describeDelay() {
        return Stream.concat(
                        Stream.of(
                                watermarkError, countUnpublished() > 0 ? creation.getError() : "", failures.getError()),
                        streamPublications().map(JobPublication::getError))
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Returns whether, as of the last plan, the table has all dead letters of {@code job} up to {@code committed}. */
    boolean isPublished(String job, Watermark committed) {
        JobPublication publication = publications.get(job);
        return committed.deadLetterCount() == 0
                || (watermarkError.isEmpty() && publication != null && publication.isCompleteUpTo(committed));
    }

    /** Returns whether {@code view} has no dead letter of the job and can get none up to {@code committed}, as after a drop with a trimmed ledger. */
    boolean isUnpublishable(TableView view, String job, Watermark committed) {
        return view.equals(publishedView)
                && watermarkError.isEmpty()
                && view.findVersion().isPresent()
                && view.findWatermark(job)
                        .filter(published -> published.jobUuid().equals(committed.jobUuid()))
                        .isEmpty()
                && (isPublished(job, committed) || removedJobs.isComplete(committed));
    }

    /**
     * Returns how many dead letters of {@code published} are of epochs that a restore has removed from the chain of {@code
     * committed}; empty if that is unknown.
     */
    OptionalLong countSuperseded(String job, Watermark published, Watermark committed) {
        long surplusCount = published.deadLetterCount() - committed.deadLetterCount();
        if (surplusCount <= 0
                && Stream.concat(Stream.ofNullable(publications.get(job)), removedJobs.getPublications().stream())
                        .anyMatch(publication -> publication.hasPublishedEpochs(committed))) {
            return OptionalLong.of(0);
        }
        return isPublished(job, committed) || removedJobs.isComplete(committed)
                ? OptionalLong.of(Math.max(0, surplusCount))
                : OptionalLong.empty();
    }

    /** Returns the request that points the main table's writers to a new dead-letter table. */
    Optional<TableRequest> findMissingLink() {
        return findVersion(context)
                .filter(version -> isValidated(version) && !isLinked(version))
                .map(version -> linkRequest);
    }

    /** Makes {@link #isComplete} wait for a load that starts now, which shows a recent rollback. */
    void reloadTable() {
        loadNumber = context.loader.requestLoad();
    }

    /** Returns whether, as of the last plan, every dead letter is published. */
    boolean isComplete() {
        return publishedView != null
                && context.loader.hasLoaded(loadNumber)
                && watermarkError.isEmpty()
                && !hasIncompleteEarlierJob
                && listUnpublishedRemovedJobs().isEmpty()
                && publications.values().stream().allMatch(JobPublication::isComplete);
    }

    /** After a restore or a rollback the result is a lower bound: the number of unpublished epochs. */
    long countUnpublished() {
        Map<String, Watermark> stored = Optional.ofNullable(publishedView)
                .flatMap(TableView::findVersion)
                .map(TableVersion::watermarks)
                .orElse(Map.of());
        long removedCount = listUnpublishedRemovedJobs().stream()
                .mapToLong(removed -> Math.max(
                        0,
                        removed.deadLetterCount()
                                - stored.values().stream()
                                        .filter(published -> published.jobUuid().equals(removed.jobUuid()))
                                        .mapToLong(Watermark::deadLetterCount)
                                        .sum()))
                .sum();
        return removedCount
                + getWatermarks(main).entrySet().stream()
                        .filter(job ->
                                publishedView == null || !isUnpublishable(publishedView, job.getKey(), job.getValue()))
                        .mapToLong(job -> {
                            Watermark committed = job.getValue();
                            Watermark published = stored.get(job.getKey());
                            JobPublication publication = publications.get(job.getKey());
                            return Math.max(
                                    publication == null ? 0 : publication.countEpochs(),
                                    committed.deadLetterCount()
                                            - (published != null
                                                            && published
                                                                    .jobUuid()
                                                                    .equals(committed.jobUuid())
                                                    ? published.deadLetterCount()
                                                    : 0));
                        })
                        .sum();
    }

    /** Returns the removed watermarks whose dead letters are not proven to be published. */
    List<Watermark> listUnpublishedRemovedJobs() {
        return removedJobs.listIncomplete();
    }

    private Stream<JobPublication> streamPublications() {
        return Stream.concat(removedJobs.getPublications().stream(), publications.values().stream());
    }

    private List<CommitIntent.JobDeadLetters> planJobs(TableView view) {
        Map<String, Watermark> jobs =
                new TreeMap<>(Maps.filterValues(getWatermarks(main), committed -> committed.deadLetterCount() > 0));
        List<CommitIntent.JobDeadLetters> backlog = new ArrayList<>();
        for (String job : view.findVersion()
                .map(TableVersion::watermarks)
                .orElse(Map.of())
                .keySet()) {
            view.findEarlierJob(
                            job,
                            Optional.ofNullable(jobs.get(job))
                                    .map(Watermark::jobUuid)
                                    .orElse(""))
                    .ifPresent(backlog::add);
        }
        hasIncompleteEarlierJob = !backlog.isEmpty();
        Set<String> repairedJobs =
                backlog.stream().map(CommitIntent.JobDeadLetters::job).collect(Collectors.toSet());
        jobs.keySet().removeAll(removedJobs.planPublications(view, repairedJobs, backlog::add));
        publications.keySet().retainAll(jobs.keySet());
        jobs.forEach((job, committed) -> publications
                .computeIfAbsent(job, name -> new JobPublication(name, main, context))
                .planPublication(
                        DeadLetterBacklog.compareTables(job, committed, view).orElseThrow(), view.findWatermark(job))
                .ifPresent(backlog::add));
        return backlog;
    }

    /** Only an operator knows whether the rows that such a head lacks were rolled back, or deleted on purpose. */
    private Optional<String> findUnknownRollback(TableView view) {
        try {
            return view.getVersion().watermarks().keySet().stream()
                    .filter(job -> view.findPublishedEpoch(job).isEmpty())
                    .findFirst()
                    .map(job ->
                            "The history of table %s does not show which dead letters of job %s were published to its main branch. To keep it as it is, run: epochsink table accept-rollback %s %d. Add --republish to publish every dead letter that it lacks, deleted ones included"
                                    .formatted(context.table, job, context.table, view.getRollbackTargetId()));
        } catch (InvalidJobException unreadable) {
            return Optional.of(String.valueOf(unreadable.getMessage()));
        }
    }

    /**
     * Maintenance deletes files only while a load shows two snapshots. If the catalog returns those of the main table, another
     * client has expired the others.
     */
    private boolean needsSecondSnapshot(TableVersion deadLetters) {
        return deadLetters.snapshots().size() == 1
                && deadLetters.lastSequenceNumber().value() > 1
                && fencedHeadId.orElse(deadLetters.headSnapshotId()) == deadLetters.headSnapshotId()
                && isLinked(deadLetters)
                && !deadLetters.watermarks().isEmpty()
                && deadLetters.watermarks().values().stream().noneMatch(Watermark::isRolledBack)
                && findVersion(main)
                        .filter(version -> version.snapshots().size() > 1)
                        .isPresent();
    }

    private boolean isValidated(TableVersion deadLetters) {
        return deadLetters.locations().equals(linkRequest.getSettings().getDeadLetterLocations());
    }

    private boolean isLinked(TableVersion deadLetters) {
        return findVersion(main)
                .filter(version ->
                        deadLetters.locations().equals(version.properties().get(TableVersion.DEAD_LETTER_PROPERTY)))
                .isPresent();
    }

    /** The successor of a dropped table is filled from the ledger. */
    private void createTable() {
        if (creation.isFree()) {
            creation.startCall(main.store.createDeadLetterTable(), locations -> {
                TableVersion version = findVersion(main).orElseThrow();
                linkRequest = TableRequest.newBuilder()
                        .setId("link-%d-%08x"
                                .formatted(version.lastSequenceNumber().value(), locations.hashCode()))
                        .setTable(main.table)
                        .setTableUuid(version.uuid())
                        .setBaseSequenceNumber(version.lastSequenceNumber().value())
                        .setSettings(TableSettings.newBuilder().setDeadLetterLocations(locations))
                        .build();
                loadNumber = context.loader.requestLoad();
            });
        }
    }

    private static Optional<TableVersion> findVersion(CommitContext context) {
        return Optional.ofNullable(context.loader.getView()).flatMap(TableView::findVersion);
    }
}
