package io.epochsink.table.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.commit.EpochAppender;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.definition.MaintenanceSettings;
import io.epochsink.table.definition.MaintenanceSettings.Cleanup;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All maintenance of one table for one committer term. It is driven by the views that the committer loads, and
 * contributes to the requests that the committer builds; it sends none. No method blocks.
 */
public final class TableMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);
    private static final MaintenanceSettings DISABLED =
            MaintenanceSettings.parseProperties(Map.of("epochsink.maintenance.enabled", "false"));
    private static final Duration PLANNING_INTERVAL = Duration.ofMillis(200);
    private static final Duration ATTEMPT_SEARCH_INTERVAL = Duration.ofSeconds(1);
    /** If no request with epochs was built for this long, rewrites get their own. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

    private static final int PASSES_PER_GRACE_PERIOD = 4;
    private static final Duration MIN_CLEANUP_INTERVAL = Duration.ofMillis(250);
    private static final Duration MAX_CLEANUP_INTERVAL = Duration.ofMinutes(10);

    private final TableClient client;
    private final ObjectStorage storage;
    private final ToLongBiFunction<String, JobWatermark> firstNeededLedgerEpoch;
    private final RewriteScheduler rewrites;
    private final BackgroundTask planning;
    private final BackgroundTask cleanup;
    private final Suspension chaining;
    private final Suspension expiring;
    private final HistoryGuard historyGuard;
    private final ReferenceRestorer references;
    private final BackgroundTask referenceSearch;
    private final ExternalCommitWatcher externalCommits;
    private final BackgroundTask attemptSearch;
    private volatile @Nullable LoadedTable latestView;
    private volatile MaintenanceSettings settings = DISABLED;
    private String settingsError = "";
    private long planningNanos = System.nanoTime() - PLANNING_INTERVAL.toNanos();
    private long attemptSearchNanos = System.nanoTime();
    private long cleanupNanos = System.nanoTime();
    private long epochRequestNanos = System.nanoTime();

    /** {@code firstNeededLedgerEpoch} gives, for a job name and its watermark, the first entry that must be kept. */
    public TableMaintenance(
            TableClient client,
            SharedResources resources,
            ToLongBiFunction<String, JobWatermark> firstNeededLedgerEpoch) {
        this.client = client;
        this.firstNeededLedgerEpoch = firstNeededLedgerEpoch;
        storage = resources.storage();
        chaining = new Suspension(
                Suspension.DOUBLING,
                duration -> LOG.info(
                        "Table {}: the catalog refused a request with several snapshots, so rewrites get their own requests for {} min",
                        client.getName(),
                        duration.toMinutes()));
        expiring = new Suspension(
                Suspension.CONSTANT,
                duration -> LOG.warn(
                        "Table {}: the catalog refused a request that removes snapshots, so none expires for {} min",
                        client.getName(),
                        duration.toMinutes()));
        historyGuard = new HistoryGuard(client.getName());
        references = new ReferenceRestorer(client.getName(), storage);
        referenceSearch = new BackgroundTask(
                "Search for removed references of table " + client.getName(),
                resources.threads(),
                () -> references.findRemovedReferences(
                        requireNonNull(latestView), settings.cleanup().gracePeriod()));
        externalCommits = new ExternalCommitWatcher(client.getName(), storage);
        attemptSearch = new BackgroundTask(
                "Search for other clients' commits to table " + client.getName(),
                resources.threads(),
                () -> externalCommits.findAttempts(requireNonNull(latestView)));
        planning = new BackgroundTask(
                "Rewrite planning for table " + client.getName(), resources.threads(), this::planRewrites);
        cleanup = new BackgroundTask("Cleanup of table " + client.getName(), resources.threads(), this::runCleanup);
        rewrites = new RewriteScheduler(
                client, new ObjectStorageFileIO(storage), resources.rewriteExecutor(), planning::requestRun);
    }

    public synchronized void observeView(LoadedTable view) {
        LoadedTable previous = latestView;
        if (previous != null && view.isOlderThan(previous)) {
            return;
        }
        if (!view.equals(previous)) {
            settings = parseSettings(view);
            references.observeView(view);
            latestView = view;
            if (settings.expiry().enabled()) {
                referenceSearch.requestRun();
            }
        }
        if (hasElapsed(planningNanos, PLANNING_INTERVAL)) {
            planningNanos = System.nanoTime();
            planning.requestRun();
        }
        if (!settings.maxPause().isZero() && hasElapsed(attemptSearchNanos, ATTEMPT_SEARCH_INTERVAL)) {
            attemptSearchNanos = System.nanoTime();
            attemptSearch.requestRun();
        }
        if (hasElapsed(cleanupNanos, Comparators.min(getPassInterval(settings.cleanup()), MAX_CLEANUP_INTERVAL))) {
            cleanupNanos = System.nanoTime();
            cleanup.requestRun();
        }
    }

    public boolean isExternalCommitWaiting() {
        LoadedTable view = latestView;
        return view != null && externalCommits.isPauseNeeded(view, settings.maxPause());
    }

    /** Returns whether rewrites or references wait that no request with epochs will carry. */
    public synchronized boolean needsOwnRequest() {
        boolean isIdle = hasElapsed(epochRequestNanos, IDLE_TIMEOUT);
        LoadedTable view = latestView;
        return (rewrites.isCommitDue(settings.rewrites()) && (isIdle || !canChain()))
                || (isIdle && view != null && !references.listRestorable(view).isEmpty());
    }

    /**
     * Adds the pending rewrites to a request as a snapshot before those of its epochs, so they cost no catalog call and
     * never race with an epoch.
     */
    public synchronized void chainRewrites(RequestBuilder request) {
        epochRequestNanos = System.nanoTime();
        if (canChain() && rewrites.isCommitDue(settings.rewrites()) && addRewrites(request)) {
            request.setRefusalListenerIfAbsent(status -> chaining.recordRefusal());
        }
    }

    /** Adds the snapshot of a request that has no epochs, and returns whether there is anything to commit. */
    public boolean addOwnSnapshot(RequestBuilder request) {
        if (!addRewrites(request)
                && !references.listRestorable(request.getBase()).isEmpty()) {
            EpochAppender.appendFence(request, Map.of());
        }
        return request.getSnapshotCount() > 0;
    }

    /** Adds one snapshot with the rewrites that are valid on the request's base, and returns whether there are any. */
    private boolean addRewrites(RequestBuilder request) {
        List<PendingRewrite> valid = rewrites.findValidRewrites(request);
        if (!valid.isEmpty()) {
            request.addSnapshot(PendingRewrite.combineRewrites(valid));
        }
        return !valid.isEmpty();
    }

    /** Call this after the last snapshot of {@code main} was added. */
    public void addExpiry(RequestBuilder request) {
        references.restoreReferences(request);
        MaintenanceSettings.Expiry expiry = settings.expiry();
        if (expiry.enabled() && !expiring.isActive()) {
            historyGuard.expireSnapshots(request, expiry);
        }
        if (request.hasExpiredSnapshots()) {
            // Nearly every request removes a snapshot, so a transient server error would often stop expiry.
            request.setRefusalListenerIfAbsent(status -> {
                if (status != HttpURLConnection.HTTP_INTERNAL_ERROR) {
                    expiring.recordRefusal();
                }
            });
        }
    }

    @Override
    public void close() {
        planning.close();
        cleanup.close();
        referenceSearch.close();
        attemptSearch.close();
        rewrites.cancelTasks();
    }

    private boolean canChain() {
        return settings.rewrites().chainsSnapshots() && !chaining.isActive();
    }

    /** A mistyped setting may have been meant to retain or protect something, so it stops maintenance, not ingestion. */
    private MaintenanceSettings parseSettings(LoadedTable view) {
        try {
            MaintenanceSettings parsed =
                    MaintenanceSettings.parseProperties(view.getMetadata().properties());
            settingsError = "";
            return parsed;
        } catch (InvalidJobException e) {
            if (!settingsError.equals(e.getMessage())) {
                settingsError = String.valueOf(e.getMessage());
                LOG.error("Table {}: maintenance is suspended. {}", view.getName(), settingsError);
            }
            return DISABLED;
        }
    }

    private void planRewrites() {
        rewrites.advance(requireNonNull(latestView), settings.rewrites());
    }

    private void runCleanup() {
        Cleanup current = settings.cleanup();
        if (!(current.removesOrphans() || current.trimsLedger())
                || !(client.loadTable() instanceof LoadedTable table)) {
            return;
        }
        if (current.trimsLedger()) {
            table.getWatermarks().forEach((job, watermark) -> {
                cleanup.throwIfClosed();
                long firstNeededEpoch = firstNeededLedgerEpoch.applyAsLong(job, watermark);
                if (firstNeededEpoch > 1) {
                    LedgerTrimmer.trimLedger(
                            storage,
                            Ledger.openAt(storage, watermark.ledger()),
                            firstNeededEpoch,
                            Instant.now().minus(current.ledgerRetention()));
                }
            });
        }
        if (current.removesOrphans() && !table.getLineage().equals(Lineage.EMPTY)) {
            new OrphanRemover(storage, table, cleanup::throwIfClosed)
                    .runPass(getPassInterval(current), current.gracePeriod());
        }
    }

    private static Duration getPassInterval(Cleanup settings) {
        return Comparators.max(settings.gracePeriod().dividedBy(PASSES_PER_GRACE_PERIOD), MIN_CLEANUP_INTERVAL);
    }

    private static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }
}
