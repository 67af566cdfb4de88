package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Lists;
import io.epochsink.runtime.Futures;
import io.epochsink.table.api.MaintenanceSettings.Cleanup;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.CollectionMarker;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the passes that delete the table's own files which nothing references and nothing can reference again.
 *
 * <p>Each pass stores a {@link CollectionMarker}, and sweeps by the latest marker that has outlived the grace period.
 * Ages are differences between the storage's own timestamps. {@link DeletionRule} decides about each file.
 */
final class OrphanRemover {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanRemover.class);

    /** While deletion is off or blocked, an operator may add unreferenced files to the table again. */
    private static final Duration MAX_PASS_SUSPENSION = Duration.ofSeconds(15);

    /** Starts the next call of a pass, given the view and the settings at that time. */
    private interface Step {
        void start(TableView view, Cleanup settings);
    }

    /** The markers around that of {@code rule}. {@code previous} is the latest of the older ones, or empty. */
    private record Markers(
            List<String> olderLocations, CollectionMarker previous, DeletionRule rule, List<CollectionMarker> newer) {}

    private final PlannerContext context;
    private final MaintenanceStore store;
    private final CallSlot calls;

    /** The read of all manifests has its own backoff, which the cheap calls before its retry do not reset. */
    private final CallSlot referenceReads;

    /** Null between passes, and after a failed call. */
    private @Nullable Step nextStep;

    /** Whether this pass has stored its marker, so that a retry continues with the choice of the sweep's marker. */
    private boolean hasStoredMarker;

    /** Whether the pass was suspended for too long since it read the references. */
    private boolean isPassOutdated;

    private @Nullable Sweep sweep;
    private long markerNanos;
    private long advancedNanos;
    private long deletedFileCount;
    private String sweepError = "";

    OrphanRemover(PlannerContext context) {
        this.context = context;
        store = context.store();
        calls = new CallSlot(context, "prepare the removal of orphans");
        referenceReads = new CallSlot(context, "read the files that the snapshots reference");
    }

    void advanceState(TableView view, Cleanup settings) {
        if (!settings.removesOrphans() || view.getVersion().firstCommitUnixMillis() == 0) {
            return;
        }
        isPassOutdated |= context.loop().getElapsed(advancedNanos).compareTo(MAX_PASS_SUSPENSION) > 0;
        advancedNanos = context.loop().getNanoTime();
        if (!calls.isFree() || !referenceReads.isFree()) {
            return;
        }
        // A pass that keeps failing gives way to the next, whose later markers supersede a damaged one.
        hasStoredMarker &= calls.getFailureCount() == 0
                || context.loop().getElapsed(markerNanos).compareTo(settings.getPassInterval()) < 0;
        Step step = nextStep;
        nextStep = null;
        if (sweep != null) {
            advanceSweep(sweep, view, settings);
        } else if (step != null) {
            step.start(view, settings);
        } else if (hasStoredMarker) {
            startCall(store.listMarkers(view), markers -> (later, current) -> selectMarker(markers, current));
        } else if (calls.isDue(settings.getCheckInterval())) {
            startCall(store.listMarkers(view), markers -> (later, current) -> storeMarker(markers, later, current));
        }
    }

    long getDeletedFileCount() {
        return deletedFileCount + (sweep == null ? 0 : sweep.getDeletedFileCount());
    }

    String getError() {
        return Stream.of(calls.getError(), referenceReads.getError(), sweep == null ? "" : sweep.getError(), sweepError)
                .filter(error -> !error.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Does nothing if a marker is newer than the pass interval, so a failover does not cause a pass. */
    private void storeMarker(List<StoredFile> markers, TableView view, Cleanup settings) {
        Instant now = Instant.ofEpochMilli(context.loop().getUnixMillis());
        if (markers.stream()
                .allMatch(marker ->
                        Duration.between(marker.modifiedAt(), now).abs().compareTo(settings.getPassInterval()) >= 0)) {
            markerNanos = context.loop().getNanoTime();
            calls.startCall(
                    store.writeMarker(view, DeletionRule.createMarker(view.getVersion())),
                    done -> hasStoredMarker = true);
        }
    }

    private void selectMarker(List<StoredFile> markers, Cleanup settings) {
        Instant now = markers.stream()
                .map(StoredFile::modifiedAt)
                .max(Comparator.naturalOrder())
                .orElse(Instant.EPOCH);
        List<StoredFile> expiredMarkers = markers.stream()
                .filter(marker -> Duration.between(marker.modifiedAt(), now).compareTo(settings.gracePeriod()) >= 0)
                .sorted(Comparator.comparing(StoredFile::modifiedAt))
                .toList();
        if (expiredMarkers.isEmpty()) {
            hasStoredMarker = false;
            return;
        }
        StoredFile selected = expiredMarkers.get(expiredMarkers.size() - 1);
        Duration age = Duration.between(selected.modifiedAt(), now);
        List<String> older =
                Lists.transform(expiredMarkers.subList(0, expiredMarkers.size() - 1), StoredFile::location);
        // An older marker that is unreadable must not prevent its own deletion.
        CompletableFuture<CollectionMarker> previous = older.isEmpty()
                ? CompletableFuture.completedFuture(CollectionMarker.getDefaultInstance())
                : store.readMarker(older.get(older.size() - 1))
                        .exceptionally(failure -> CollectionMarker.getDefaultInstance());
        CompletableFuture<List<CollectionMarker>> contents = Futures.collectResults(Stream.concat(
                        Stream.of(selected),
                        markers.stream().filter(marker -> marker.modifiedAt().isAfter(selected.modifiedAt())))
                .map(marker -> store.readMarker(marker.location()))
                .toList());
        startCall(
                contents.thenCombine(
                        previous,
                        (read, before) -> new Markers(
                                older,
                                before,
                                new DeletionRule(read.get(0), selected, age),
                                read.subList(1, read.size()))),
                read -> (view, current) -> deleteOlderMarkers(read, view, current));
    }

    /** They go before their snapshots' files, so that a deposed sequencer which is reading those notices and stops. */
    private void deleteOlderMarkers(Markers markers, TableView view, Cleanup settings) {
        DeletionRule rule = markers.rule();
        if (rule.marker().getLastSequenceNumber() < markers.previous().getLastSequenceNumber()) {
            // It is of a stale view, so an earlier sweep may have deleted the manifests that tell what it references.
            calls.startCall(
                    store.deleteFiles(Stream.concat(
                                    markers.olderLocations().stream(),
                                    Stream.of(rule.markerFile().location()))
                            .toList()),
                    done -> hasStoredMarker = false);
        } else if (continuePass(rule, view, settings)) {
            startCall(
                    store.deleteFiles(markers.olderLocations()),
                    done -> (later, current) -> readReferences(rule, markers.newer(), later, current));
        }
    }

    /** After a stale load or a restore, a newer marker does not descend from the rule's, and needs its files for its own sweep. */
    private void readReferences(DeletionRule rule, List<CollectionMarker> newer, TableView view, Cleanup settings) {
        if (continuePass(rule, view, settings)) {
            isPassOutdated = false;
            referenceReads.startCall(
                    store.readReferencedFiles(
                            view,
                            Stream.concat(
                                            rule.marker().getManifestListsList().stream(),
                                            newer.stream().flatMap(marker -> marker.getManifestListsList().stream()))
                                    .distinct()
                                    .toList()),
                    isReferenced -> nextStep = (later, current) -> confirmMarker(rule, isReferenced, view));
        }
    }

    /** Without the marker, another sweep may have deleted manifests of its snapshots before they were read. */
    private void confirmMarker(DeletionRule rule, Predicate<String> isReferenced, TableView view) {
        calls.startCall(store.listMarkers(view), markers -> {
            hasStoredMarker = false;
            if (markers.contains(rule.markerFile())) {
                sweep = new Sweep(context, view, rule, isReferenced);
            }
        });
    }

    private void advanceSweep(Sweep current, TableView view, Cleanup settings) {
        if (isPassOutdated
                || !continuePass(current.getRule(), view, settings)
                || current.advanceState(view.getVersion())) {
            LOG.info("Table {}: deleted {} unreferenced files", context.table(), current.getDeletedFileCount());
            deletedFileCount += current.getDeletedFileCount();
            sweepError = current.getError();
            sweep = null;
        }
    }

    /** Ends the pass and returns false if the table was restored to before the marker, or its grace period has grown. */
    private boolean continuePass(DeletionRule rule, TableView view, Cleanup settings) {
        boolean isValid = rule.isValidFor(view.getVersion(), settings.gracePeriod());
        hasStoredMarker &= isValid;
        return isValid;
    }

    private <T> void startCall(CompletableFuture<T> call, Function<T, Step> selectNextStep) {
        calls.startCall(call, result -> nextStep = selectNextStep.apply(result));
    }
}
