package io.epochsink.table.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.iceberg.Snapshot;

/** Checks the retained snapshots of {@code main} against the ledger. */
final class SnapshotAuditor {
    private final LoadedTable table;
    private final ObjectStorage storage;
    private final List<Snapshot> oldestFirst;
    private final Map<Long, List<ManifestInfo>> addedManifests = new ConcurrentHashMap<>();
    private final Map<Long, RuntimeException> prefetchFailures = new ConcurrentHashMap<>();

    private final TableClient client;
    private LoadedTable latestTable;

    SnapshotAuditor(TableClient client, LoadedTable table, ObjectStorage storage) {
        this.client = client;
        latestTable = table;
        this.table = table;
        this.storage = storage;
        oldestFirst = table.getMetadata().snapshots().stream()
                .filter(snapshot -> Summaries.isOwnSnapshot(snapshot) && table.isOnMain(snapshot.sequenceNumber()))
                .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                .toList();
    }

    /** Reads the manifest lists of the snapshots with epochs in parallel. {@link #checkManifests} gets the failure of a read. */
    void prefetchManifests(Executor executor) {
        oldestFirst.stream()
                .filter(snapshot -> table.getJobNames().stream()
                        .anyMatch(job -> Summaries.findEpoch(snapshot, job).isPresent()))
                .map(snapshot -> CompletableFuture.runAsync(() -> prefetchManifestList(snapshot), executor))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void prefetchManifestList(Snapshot snapshot) {
        try {
            var unused = readAddedManifests(snapshot);
        } catch (RuntimeException error) {
            prefetchFailures.put(snapshot.snapshotId(), error);
        }
    }

    /**
     * Returns the snapshots that add the job's epochs, by epoch, after checking their order. Those of an earlier job with
     * the same name are left out.
     */
    Map<Long, Snapshot> findEpochSnapshots(String job, JobWatermark watermark) {
        Map<Long, Snapshot> result = new TreeMap<>();
        long laterEpoch = watermark.epoch() + 1;
        boolean isHistoryComplete = true;
        Snapshot child = null;
        for (Snapshot snapshot : Lists.reverse(oldestFirst)) {
            if (snapshot.sequenceNumber() < watermark.firstSequenceNumber()) {
                break;
            }
            isHistoryComplete &= child == null
                    ? snapshot.snapshotId() == table.getLineage().head().snapshotId()
                    : Objects.equals(child.parentId(), snapshot.snapshotId());
            child = snapshot;
            OptionalLong epoch = Summaries.findEpoch(snapshot, job);
            if (epoch.isEmpty()) {
                continue;
            }
            if (epoch.getAsLong() >= laterEpoch || (isHistoryComplete && epoch.getAsLong() != laterEpoch - 1)) {
                throw new DiscrepancyException("job %s: snapshot %d adds epoch %d, expected epoch %d"
                        .formatted(job, snapshot.snapshotId(), epoch.getAsLong(), laterEpoch - 1));
            }
            laterEpoch = epoch.getAsLong();
            isHistoryComplete = true;
            result.put(laterEpoch, snapshot);
        }
        return result;
    }

    /**
     * Checks that each snapshot adds, of the job's files, exactly the manifest that the ledger has for its epoch. Returns how
     * many it has checked, which excludes those that have expired during the audit.
     */
    int checkManifests(
            String job,
            JobWatermark watermark,
            Map<Long, Snapshot> snapshots,
            Map<Long, EpochManifest> ledgerManifests) {
        int checkedCount = 0;
        for (long epoch : new TreeSet<>(ledgerManifests.keySet())) {
            EpochManifest manifest = requireNonNull(ledgerManifests.get(epoch));
            Snapshot snapshot = requireNonNull(snapshots.get(epoch));
            Optional<List<ManifestInfo>> manifests = findAddedManifests(snapshot);
            if (manifests.isEmpty()) {
                continue;
            }
            List<String> expected =
                    manifest.hasManifest() ? List.of(describeManifest(manifest.getManifest())) : List.of();
            String directory = "/" + watermark.jobUuid() + "/";
            List<String> actual = manifests.get().stream()
                    .filter(added -> added.getLocation().contains(directory))
                    .map(SnapshotAuditor::describeManifest)
                    .toList();
            if (!actual.equals(expected)) {
                throw new DiscrepancyException("job %s, epoch %d: snapshot %d adds manifests %s, and the ledger has %s"
                        .formatted(job, epoch, snapshot.snapshotId(), actual, expected));
            }
            checkedCount++;
        }
        return checkedCount;
    }

    /** Returns nothing if {@code snapshot} has expired since the audit's load, after which its files may be deleted. */
    private Optional<List<ManifestInfo>> findAddedManifests(Snapshot snapshot) {
        if (hasExpired(snapshot)) {
            return Optional.empty();
        }
        try {
            return Optional.of(readAddedManifests(snapshot));
        } catch (RuntimeException e) {
            if (client.loadTable() instanceof LoadedTable current) {
                latestTable = current;
            }
            if (!hasExpired(snapshot)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private boolean hasExpired(Snapshot snapshot) {
        return latestTable.getMetadata().snapshot(snapshot.snapshotId()) == null;
    }

    private List<ManifestInfo> readAddedManifests(Snapshot snapshot) {
        long id = snapshot.snapshotId();
        RuntimeException failure = prefetchFailures.remove(id);
        if (failure != null) {
            throw failure;
        }
        List<ManifestInfo> added = addedManifests.get(id);
        if (added == null) {
            added = new SnapshotTotals(storage, table.getName(), table.getMetadata())
                    .readRetainedList(snapshot).stream()
                            .filter(manifest -> manifest.getSnapshotId() == id)
                            .toList();
            addedManifests.put(id, added);
        }
        return added;
    }

    private static String describeManifest(ManifestInfo manifest) {
        return manifest.getLocation() + " (" + manifest.getAddedRowCount() + " rows)";
    }
}
