package io.epochsink.table.deadletter;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.TableView;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.maintenance.BackgroundTask;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.maintenance.TableMaintenance;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.EpochManifest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the dead-letter table follow the main table's committed epochs, in the background.
 *
 * <p>The dead-letter table has its own watermark for each job, which moves in the pinned request that adds the
 * manifests. All else comes from the ledger, so any number of publishers may run at once, and any may stop at any time.
 */
public final class DeadLetterPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetterPublisher.class);
    private static final int MAX_EPOCHS_PER_JOB_AND_REQUEST = 100;
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

    private final TableClient mainTable;
    private final TableClient client;
    private final SharedResources resources;
    private final Consumer<TableMetadata> linkTable;
    private final DeadLetterBacklog backlog;
    private final StagedFileVerifier verifier;
    private final TableMaintenance maintenance;
    private final BackgroundTask task;
    /** By job UUID, the total count up to which nothing is left to publish. */
    private final Map<String, Long> settledCounts = new ConcurrentHashMap<>();

    private volatile Map<String, JobWatermark> published = Map.of();
    private volatile long lastRunNanos = System.nanoTime();

    /** {@code linkTable} creates the dead-letter table if it is missing, and records it in the given main table. */
    public DeadLetterPublisher(
            CatalogClient catalog,
            TableClient mainTable,
            SharedResources resources,
            Consumer<TableMetadata> linkTable) {
        this.linkTable = linkTable;
        this.mainTable = mainTable;
        this.resources = resources;
        client = new TableClient(catalog, resources.storage(), DeadLetterTable.getTableName(mainTable.getName()));
        backlog = new DeadLetterBacklog(resources.storage());
        verifier = new StagedFileVerifier(resources.storage(), resources.threads());
        // The ledger belongs to the main table, whose maintenance trims it.
        maintenance = new TableMaintenance(client, resources, (job, watermark) -> 0);
        task = new BackgroundTask(
                "Publication to table " + client.getName(), resources.threads(), this::publishBacklog);
    }

    /** Does not block. */
    public void observeMainTable(LoadedTable view) {
        boolean isMaintenanceDue = !published.isEmpty()
                && (maintenance.needsOwnRequest() || System.nanoTime() - lastRunNanos > IDLE_INTERVAL.toNanos());
        if (isMaintenanceDue || hasBacklog(view)) {
            task.requestRun();
        }
    }

    /** Returns the first ledger entry of a job that the watermark or its unpublished dead letters need. */
    public long getFirstNeededEpoch(String job, JobWatermark committed) {
        return isSettled(committed)
                ? committed.epoch()
                : Math.min(
                        committed.epoch(),
                        findPublished(published, job, committed)
                                .map(JobWatermark::epoch)
                                .orElse(0L));
    }

    @Override
    public void close() {
        task.close();
        maintenance.close();
    }

    private boolean hasBacklog(LoadedTable main) {
        return !main.getWatermarks().values().stream().allMatch(this::isSettled);
    }

    private static boolean isLinked(LoadedTable main, LoadedTable deadLetters) {
        return deadLetters
                .getLocations()
                .toJson()
                .equals(main.getMetadata().properties().get(TableLocations.DEAD_LETTER_PROPERTY));
    }

    private boolean isSettled(JobWatermark committed) {
        return committed.deadLetterCount() <= settledCounts.getOrDefault(committed.jobUuid(), 0L);
    }

    private void publishBacklog() {
        lastRunNanos = System.nanoTime();
        TableView view = loadTable();
        // After the base, so that the main table is never older than what the base was published from.
        if (!(mainTable.loadTable() instanceof LoadedTable main)) {
            return;
        }
        if (!(view instanceof LoadedTable base) || !isLinked(main, base)) {
            // A dropped table stays away until there is a new dead letter. Its successor is filled from the ledger.
            if (hasBacklog(main)) {
                linkTable.accept(main.getMetadata());
                task.requestRun();
            }
            return;
        }
        RequestBuilder request = client.startRequest(base);
        Map<String, List<DeadLetterBacklog.Epoch>> epochs = readBacklog(base, main);
        if (!epochs.isEmpty()) {
            maintenance.chainRewrites(request);
            appendEpochs(request, main, epochs);
        } else {
            backlog.clearCache();
            if (!maintenance.needsOwnRequest() || !maintenance.addOwnSnapshot(request)) {
                return;
            }
        }
        maintenance.addExpiry(request);
        CallOutcome outcome = client.sendRequest(request.buildRequest(resources.uploader()));
        checkState(
                loadTable().getHeadSnapshotId() != base.getHeadSnapshotId(),
                "The request was not applied: %s",
                outcome);
        task.requestRun();
    }

    private TableView loadTable() {
        TableView view = client.loadTable();
        if (view instanceof LoadedTable table) {
            published = table.getWatermarks();
            maintenance.observeView(table);
        } else {
            published = Map.of();
        }
        return view;
    }

    private Map<String, List<DeadLetterBacklog.Epoch>> readBacklog(LoadedTable base, LoadedTable main) {
        // An unreadable watermark throws here. To take it for absent would publish everything again.
        base.getJobNames().forEach(base::findWatermark);
        Map<String, List<DeadLetterBacklog.Epoch>> result = new TreeMap<>();
        main.getWatermarks().forEach((job, committed) -> {
            Optional<JobWatermark> last = findPublished(base.getWatermarks(), job, committed);
            List<DeadLetterBacklog.Epoch> epochs = committed.deadLetterCount()
                            <= last.map(JobWatermark::deadLetterCount).orElse(0L)
                    ? List.of()
                    : backlog.readEpochs(
                            committed, last.map(JobWatermark::epoch).orElse(0L));
            if (epochs.isEmpty()) {
                settledCounts.put(committed.jobUuid(), committed.deadLetterCount());
            } else {
                result.put(job, epochs.subList(0, Math.min(epochs.size(), MAX_EPOCHS_PER_JOB_AND_REQUEST)));
            }
        });
        return result;
    }

    private void appendEpochs(
            RequestBuilder request, LoadedTable main, Map<String, List<DeadLetterBacklog.Epoch>> epochsByJob) {
        LoadedTable base = request.getBase();
        Map<String, List<EpochManifest>> manifests = new TreeMap<>();
        epochsByJob.forEach((job, epochs) -> manifests.put(
                job,
                epochs.stream()
                        .filter(epoch -> hasAllFiles(base, job, epoch))
                        .map(DeadLetterBacklog.Epoch::manifest)
                        .toList()));
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(
                manifests.values().stream().flatMap(List::stream).toList(), Map.of()));
        epochsByJob.forEach((job, epochs) -> {
            JobWatermark committed = requireNonNull(main.getWatermarks().get(job));
            DeadLetterBacklog.Epoch last = epochs.get(epochs.size() - 1);
            JobWatermark previous = findPublished(base.getWatermarks(), job, committed)
                    .orElseGet(() -> JobWatermark.createInitial(committed.jobUuid(), snapshot));
            long rowCount = previous.rowCount()
                    + requireNonNull(manifests.get(job)).stream()
                            .mapToLong(added -> added.getManifest().getAddedRowCount())
                            .sum();
            request.setWatermark(
                    job,
                    new JobWatermark(
                            committed.jobUuid(),
                            last.reference().getEpoch(),
                            HexFormat.of()
                                    .formatHex(last.reference().getDigest().toByteArray()),
                            snapshot.snapshotId(),
                            snapshot.sequenceNumber(),
                            previous.firstSequenceNumber(),
                            Ledger.openAt(resources.storage(), committed.ledger())
                                    .getEntryLocation(last.reference()),
                            rowCount,
                            last.totalCount(),
                            null));
        });
    }

    /** A missing file would make the whole table unreadable. The audit reports the dead letters that are skipped. */
    private boolean hasAllFiles(LoadedTable base, String job, DeadLetterBacklog.Epoch epoch) {
        // The files of a dropped table may have been purged with it, whatever their age.
        Optional<String> missing =
                epoch.manifest().getTableUuid().equals(base.getMetadata().uuid())
                                && StagedFileVerifier.isRecent(epoch.closedAtUnixMillis())
                        ? Optional.empty()
                        : verifier.findMissingFile(
                                epoch.manifest().getManifest(),
                                base.getMetadata().specsById());
        missing.ifPresent(location -> LOG.error(
                "Job {}: the dead letters of epoch {} are lost, because another client deleted {}",
                job,
                epoch.reference().getEpoch(),
                location));
        return missing.isEmpty();
    }

    private static Optional<JobWatermark> findPublished(
            Map<String, JobWatermark> watermarks, String job, JobWatermark committed) {
        return Optional.ofNullable(watermarks.get(job))
                .filter(watermark -> watermark.jobUuid().equals(committed.jobUuid()));
    }
}
