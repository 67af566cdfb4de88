package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.ClosedDeadLetters;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Counts the dead letters that other clients have deleted, as rows or as staged files. It scans their table only after such a change, and reads the replay ledger after a replay. */
final class DeletedDeadLetters {
    /** What the counts depend on. A publication changes none of it, unless it lacks a staged file or supersedes epochs. */
    private record Inputs(
            String tableUuid, Optional<String> deletionState, long rollbackSequenceNumber, List<JobInputs> jobs) {}

    private record JobInputs(
            String jobUuid, OptionalLong replayedCount, String replayState, long lostCount, String supersededEpochs) {}

    private final CommitContext main;
    private final CommitContext context;
    private final DeadLetterPlanner planner;
    private final CallSlot scans;
    private List<TableView> checkedViews = List.of();
    private @Nullable Inputs scannedInputs;
    private Map<String, ClosedDeadLetters> countsByJobUuid = Map.of();

    /** {@code context} is that of the dead-letter table. */
    DeletedDeadLetters(CommitContext main, CommitContext context, DeadLetterPlanner planner) {
        this.planner = planner;
        this.main = main;
        this.context = context;
        scans = new CallSlot(context.createPlannerContext(), "count the deleted dead letters");
    }

    void startDueScan() {
        TableView mainView = main.loader.getView();
        TableView view = findSettledView().orElse(null);
        if (view == null
                || mainView == null
                || mainView.findVersion().isEmpty()
                || checkedViews.equals(List.of(view, mainView))
                || !scans.isFree()) {
            return;
        }
        Inputs inputs = findInputs(view, mainView).orElse(null);
        if (inputs == null || inputs.equals(scannedInputs)) {
            checkedViews = List.of(view, mainView);
        } else if (!mayLackReplayedRows(view, mainView)) {
            scans.startCall(context.store.countClosedDeadLetters(view, mainView), counts -> {
                scannedInputs = inputs;
                countsByJobUuid = counts;
            });
        }
    }

    /** Returns, by job UUID, the counts above 0 of the closed dead letters that {@link TableView#findReplayedCount} of {@code mainView} omits. */
    Map<String, Long> findCounts(TableView mainView) {
        Map<String, Long> counts = new HashMap<>();
        findClosedCounts(mainView)
                .forEach((uuid, closed) -> counts.put(
                        uuid,
                        closed.deletedCount().orElse(0) + closed.replayedCount().orElse(0)));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    /** Returns false while a load, a read of a ledger or a scan is pending that may add to {@link #findCounts}. */
    boolean isUpToDate(TableView mainView) {
        TableView view = findSettledView().orElse(null);
        if (view == null) {
            return Optional.ofNullable(context.loader.getView())
                    .flatMap(TableView::findVersion)
                    .isPresent();
        }
        return planner.isComplete()
                && findInputs(view, mainView)
                        .filter(current -> !current.equals(scannedInputs))
                        .isEmpty();
    }

    /** Returns, by job UUID, what is known for the epochs and the replays of {@code mainView}. */
    private Map<String, ClosedDeadLetters> findClosedCounts(TableView mainView) {
        TableView view = findSettledView().orElse(null);
        if (view == null || mainView.findVersion().isEmpty()) {
            return Map.of();
        }
        Map<String, ClosedDeadLetters> scannedCounts = !countsByJobUuid.isEmpty()
                        && findInputs(view, mainView)
                                .filter(current -> current.equals(scannedInputs))
                                .isPresent()
                ? countsByJobUuid
                : Map.of();
        Map<String, ClosedDeadLetters> counts = new HashMap<>();
        mainView.listCountedWatermarks().forEach((job, committed) -> {
            ClosedDeadLetters scanned = scannedCounts.getOrDefault(committed.jobUuid(), ClosedDeadLetters.UNKNOWN);
            counts.put(
                    committed.jobUuid(),
                    new ClosedDeadLetters(
                            findDeletedCount(view, mainView, job, committed, scanned.deletedCount()),
                            scanned.replayedCount()));
        });
        return counts;
    }

    private OptionalLong findDeletedCount(
            TableView view, TableView mainView, String job, Watermark committed, OptionalLong scannedCount) {
        Watermark published = view.getVersion().watermarks().get(job);
        if (published == null || !published.jobUuid().equals(committed.jobUuid())) {
            return OptionalLong.of(
                    countUnpublishable(view, mainView, job, committed).orElse(0L));
        }
        if (view.findDeletionState().isEmpty()
                && mainView.findReplayedCount(job, committed.jobUuid()).orElse(0) == 0
                && view.countLostDeadLetters(job) == 0) {
            return OptionalLong.of(0);
        }
        if (scannedCount.orElse(0) == 0) {
            return scannedCount;
        }
        // Any of the deleted dead letters can be of an epoch that a restore has removed.
        return planner.countSuperseded(job, published, committed).stream()
                .map(supersededCount -> Math.max(0, scannedCount.getAsLong() - supersededCount))
                .findFirst();
    }

    private Optional<Long> countUnpublishable(TableView view, TableView mainView, String job, Watermark watermark) {
        return Optional.of(watermark)
                .filter(committed -> committed.deadLetterCount() > 0 && planner.isUnpublishable(view, job, committed))
                .map(committed -> committed.deadLetterCount()
                        - mainView.findReplayedCount(job, committed.jobUuid()).orElse(0))
                .filter(count -> count > 0);
    }

    /** Adds each known count to the job's entry in {@code status}. */
    void populateStatus(TableStatus.Builder status) {
        boolean hasRegainedRows = Optional.ofNullable(context.loader.getView())
                .filter(TableView::hasRegainedLostDeadLetters)
                .isPresent();
        Map<String, ClosedDeadLetters> closedCounts = Optional.ofNullable(main.loader.getView())
                .map(this::findClosedCounts)
                .orElse(Map.of());
        Map.copyOf(status.getDeadLettersMap()).forEach((job, counts) -> {
            DeadLetterCounts.Builder completed =
                    counts.toBuilder().setLostCount(hasRegainedRows ? 0 : countLostRows(job, counts));
            ClosedDeadLetters closed = closedCounts.getOrDefault(counts.getJobUuid(), ClosedDeadLetters.UNKNOWN);
            closed.deletedCount().ifPresent(completed::setDeletedCount);
            closed.replayedCount().ifPresent(completed::setReplayedCount);
            status.putDeadLetters(job, completed.build());
        });
    }

    private long countLostRows(String job, DeadLetterCounts counts) {
        TableView view = context.loader.getView();
        Watermark published = DeadLetterPlanner.getWatermarks(context).get(job);
        return view != null && published != null && published.jobUuid().equals(counts.getJobUuid())
                ? view.countLostDeadLetters(job)
                : 0;
    }

    /** Returns nothing while the table is missing, or lacks rows that a watermark counts. */
    private Optional<TableView> findSettledView() {
        return Optional.ofNullable(context.loader.getView())
                .filter(view -> view.findVersion()
                        .filter(version -> version.watermarkErrors().isEmpty()
                                && version.watermarks().values().stream().noneMatch(Watermark::isRolledBack))
                        .isPresent());
    }

    /** While the successor of a dropped table is filled, replayed dead letters can be above its watermark. A scan would take them for lost ones. */
    private static boolean mayLackReplayedRows(TableView view, TableView mainView) {
        return view.getVersion().watermarks().entrySet().stream().anyMatch(job -> {
            Watermark published = job.getValue();
            return view.countLostDeadLetters(job.getKey()) > 0
                    && mainView.findReplayedCount(job.getKey(), published.jobUuid())
                                    .orElse(Long.MAX_VALUE)
                            > 0
                    && Optional.ofNullable(mainView.getVersion().watermarks().get(job.getKey()))
                            .filter(committed -> committed.jobUuid().equals(published.jobUuid())
                                    && committed.deadLetterCount() > published.deadLetterCount())
                            .isPresent();
        });
    }

    /** Returns nothing if no other client has deleted a row, no dead letter is lost, and no job has a replay. */
    private static Optional<Inputs> findInputs(TableView view, TableView mainView) {
        List<JobInputs> jobs = view.getVersion().watermarks().entrySet().stream()
                .map(job -> {
                    OptionalLong replayedCount = mainView.findReplayedCount(
                            job.getKey(), job.getValue().jobUuid());
                    return new JobInputs(
                            job.getValue().jobUuid(),
                            replayedCount,
                            replayedCount.isPresent() ? "" : mainView.describeReplayState(job.getKey()),
                            view.countLostDeadLetters(job.getKey()),
                            view.getVersion()
                                    .properties()
                                    .getOrDefault(TableVersion.SUPERSEDED_EPOCHS_PREFIX + job.getKey(), ""));
                })
                .toList();
        Optional<String> deletionState = view.findDeletionState();
        return deletionState.isEmpty()
                        && jobs.stream()
                                .allMatch(job -> job.replayedCount().orElse(0) == 0
                                        && job.replayState().isEmpty()
                                        && job.lostCount() == 0)
                ? Optional.empty()
                : Optional.of(new Inputs(
                        view.getVersion().uuid(),
                        deletionState,
                        view.getVersion().rollbackSequenceNumber(),
                        jobs));
    }
}
