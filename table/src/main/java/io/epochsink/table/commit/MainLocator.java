package io.epochsink.table.commit;

import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Finds epochsink's latest snapshot from which {@code main} descends. It differs from the latest after a rollback. */
final class MainLocator {
    private final FileIO io;
    private final ManifestLists manifestLists;

    MainLocator(FileIO io, ManifestLists manifestLists) {
        this.io = io;
        this.manifestLists = manifestLists;
    }

    /** Returns the snapshot's sequence number, or 0. Reads files only if another client has expired the ancestry. */
    long locateMain(TableMetadata metadata, Lineage lineage) {
        Snapshot snapshot = metadata.currentSnapshot();
        if (lineage.equals(Lineage.EMPTY)) {
            // The operator accepts main as it is by removing the lineage.
            return metadata.lastSequenceNumber();
        }
        while (snapshot != null) {
            if (Summaries.isOwnSnapshot(snapshot)) {
                return Math.min(snapshot.sequenceNumber(), lineage.sequenceNumber());
            }
            OptionalLong restored = Summaries.findRestoredSequenceNumber(snapshot);
            if (restored.isPresent()) {
                return restored.getAsLong();
            }
            Long parentId = snapshot.parentId();
            if (parentId == null) {
                return 0;
            }
            if (parentId == lineage.snapshotId()) {
                return lineage.sequenceNumber();
            }
            // A snapshot of a branch does not descend from the earlier snapshots of main, so its own number is only a
            // limit.
            Snapshot parent = metadata.snapshot(parentId);
            if (parent == null) {
                return snapshot.sequenceNumber() < lineage.sequenceNumber()
                        ? snapshot.sequenceNumber()
                        : locateMainByFiles(metadata, lineage);
            }
            snapshot = parent;
        }
        return 0;
    }

    /**
     * Live files keep the data sequence number of the snapshot that added them. A compacted file has that of the
     * snapshot which its compaction read, and so also proves that the snapshot is an ancestor.
     */
    private long locateMainByFiles(TableMetadata metadata, Lineage lineage) {
        String ownDirectory = TableLocations.readFrom(metadata).getOwnDataDirectory();
        List<ManifestInfo> manifests = manifestLists.readList(metadata.currentSnapshot()).stream()
                .filter(manifest -> !manifest.getHoldsDeleteFiles())
                .sorted(Comparator.comparingLong(ManifestInfo::getSequenceNumber)
                        .reversed())
                .toList();
        AtomicLong highest = new AtomicLong();
        for (ManifestInfo manifest : manifests) {
            if (highest.get() >= Math.min(manifest.getSequenceNumber(), lineage.dataSequenceNumber())) {
                break;
            }
            Manifests.forEachDataFile(manifest, io, metadata.specsById(), file -> {
                boolean isCompacted =
                        file.fileSequenceNumber() != null && file.fileSequenceNumber() > file.dataSequenceNumber();
                if (isCompacted || file.location().startsWith(ownDirectory)) {
                    highest.accumulateAndGet(file.dataSequenceNumber(), Math::max);
                }
            });
        }
        return highest.get() >= lineage.dataSequenceNumber() ? lineage.sequenceNumber() : highest.get();
    }
}
