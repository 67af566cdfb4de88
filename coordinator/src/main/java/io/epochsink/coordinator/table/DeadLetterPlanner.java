package io.epochsink.coordinator.table;

import com.google.common.collect.Maps;
import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.RetainedEpochs;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

    /**
     * By job UUID, the published count in the last view of a table that existed. With it, a dropped table stays away
     * until there is a new dead letter.
     */
    private final Map<String, Long> publishedCounts = new HashMap<>();

    // The loads that show the created table, or are later than the watermarks that the next request replaces.
    private long mainLoadNumber;
    private long loadNumber;

    private List<Watermark> replacedWatermarks = List.of();
    private String watermarkError = "";

    /** The locations of the dead-letter table that this planner last created or validated. */
    private String validatedLocations = "";

    /** {@code main} and {@code mainPlanner} are those of the main table, which must have been loaded. */
    DeadLetterPlanner(CommitContext main, DataPlanner mainPlanner, CommitContext context) {
        this.main = main;
        this.mainPlanner = mainPlanner;
        this.context = context;
        creation = new CallSlot(context.createPlannerContext(), "create the dead-letter table");
    }

    /** Returns the watermarks in the latest view of the context's table, by job name. */
    static Map<String, Watermark> getWatermarks(CommitContext context) {
        return findVersion(context).map(TableVersion::watermarks).orElse(Map.of());
    }

    @Override
    public Optional<CommitIntent> planIntent(TableView view) {
        Optional<TableVersion> base = view.findVersion();
        base.ifPresent(version -> {
            publishedCounts.clear();
            version.watermarks()
                    .values()
                    .forEach(watermark -> publishedCounts.put(watermark.jobUuid(), watermark.deadLetterCount()));
        });
        // To take an unreadable watermark for absent would publish everything again.
        watermarkError = base.flatMap(
                        version -> version.watermarkErrors().values().stream().findFirst())
                .orElse("");
        Map<String, Watermark> backlog =
                Maps.filterValues(getWatermarks(main), committed -> countUnpublished(committed) > 0);
        requestLoadBeforeReplacement(backlog);
        if (backlog.isEmpty()
                || !watermarkError.isEmpty()
                || !main.loader.hasLoaded(mainLoadNumber)
                || !context.loader.hasLoaded(loadNumber)) {
            return Optional.empty();
        }
        if (base.filter(version -> isLinked(version) || version.locations().equals(validatedLocations))
                .isEmpty()) {
            createTable();
            return Optional.empty();
        }
        return Optional.of(new CommitIntent.DeadLetters(backlog.entrySet().stream()
                .map(job -> new CommitIntent.JobDeadLetters(
                        job.getKey(), getPublishedEpoch(job.getKey(), job.getValue()), job.getValue()))
                .toList()));
    }

    @Override
    public long getFirstNeededEpoch(String job, Watermark committed) {
        return countUnpublished(committed) == 0
                ? committed.epoch()
                : Math.min(committed.epoch(), getPublishedEpoch(job, committed));
    }

    @Override
    public String getDeletionBlocker() {
        return mainPlanner.getDeletionBlocker();
    }

    @Override
    public String describeDelay() {
        return watermarkError.isEmpty() && countUnpublished() > 0 ? creation.getError() : watermarkError;
    }

    /** Returns the setting that points the main table's writers to a new dead-letter table. A rolled-back table is left as it is. */
    Optional<TableSettings> findMissingLink() {
        return findVersion(context)
                .filter(version -> version.locations().equals(validatedLocations) && !isLinked(version))
                .filter(version -> findVersion(main).isPresent()
                        && getWatermarks(main).values().stream().noneMatch(Watermark::isRolledBack))
                .map(version -> TableSettings.newBuilder()
                        .setDeadLetterLocations(validatedLocations)
                        .build());
    }

    long countUnpublished() {
        return getWatermarks(main).values().stream()
                .mapToLong(this::countUnpublished)
                .sum();
    }

    private long countUnpublished(Watermark committed) {
        return Math.max(0, committed.deadLetterCount() - publishedCounts.getOrDefault(committed.jobUuid(), 0L));
    }

    private long getPublishedEpoch(String job, Watermark committed) {
        Watermark published = getWatermarks(context).get(job);
        return published != null && published.jobUuid().equals(committed.jobUuid()) ? published.epoch() : 0;
    }

    /** A watermark with another UUID is of an earlier job of this name, unless the view of the main table is the older. */
    private void requestLoadBeforeReplacement(Map<String, Watermark> backlog) {
        List<Watermark> replaced = List.copyOf(Maps.filterKeys(
                        getWatermarks(context),
                        job -> backlog.containsKey(job) && getPublishedEpoch(job, backlog.get(job)) == 0)
                .values());
        if (!replacedWatermarks.containsAll(replaced)) {
            mainLoadNumber = main.loader.requestLoad();
        }
        replacedWatermarks = replaced;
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
                validatedLocations = locations;
                loadNumber = context.loader.requestLoad();
            });
        }
    }

    private static Optional<TableVersion> findVersion(CommitContext context) {
        return Optional.ofNullable(context.loader.getView()).flatMap(TableView::findVersion);
    }
}
