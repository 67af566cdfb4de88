package io.epochsink.table.maintenance;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.MarkerFiles;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.CollectionMarker;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes epochsink's own files that nothing references and nothing can reference again.
 *
 * <p>Each pass stores a {@link CollectionMarker}, and sweeps by the latest marker that has outlived the grace period.
 * A file is deleted only if its name shows that no request could add it after that marker, and neither the marker's
 * snapshots nor the current ones reference it. Ages are differences between the storage's own timestamps.
 */
public final class OrphanRemover {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanRemover.class);
    private static final int DELETE_BATCH_SIZE = 1_000;
    /** S3 refuses the requests of a client whose clock differs by more. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);

    private static final Pattern METADATA_FILE =
            Pattern.compile(".*/([0-9]{5,18})-[0-9a-f-]{36}(\\.gz)?\\.metadata\\.json");

    private final ObjectStorage storage;
    private final LoadedTable table;
    private final Runnable checkCancellation;
    private final String markerDirectory;

    /** {@code table} is a view that was loaded for this pass. */
    public OrphanRemover(ObjectStorage storage, LoadedTable table, Runnable checkCancellation) {
        this.storage = storage;
        this.table = table;
        this.checkCancellation = checkCancellation;
        markerDirectory = table.getLocations().ledger() + "/markers/";
    }

    /** Does nothing if a marker is younger than {@code passInterval}, so a failover does not cause a pass. */
    public void runPass(Duration passInterval, Duration gracePeriod) {
        if (listMarkers().stream()
                .anyMatch(marker -> Duration.between(marker.modifiedAt(), Instant.now())
                                .abs()
                                .compareTo(passInterval)
                        < 0)) {
            return;
        }
        MarkerFiles.writeMarker(storage, markerDirectory, createMarker());
        List<StoredObject> markers = listMarkers();
        Instant now = markers.get(markers.size() - 1).modifiedAt();
        List<StoredObject> mature = markers.stream()
                .filter(marker -> Duration.between(marker.modifiedAt(), now).compareTo(gracePeriod) >= 0)
                .toList();
        if (mature.isEmpty()) {
            return;
        }
        // Before their snapshots' files, so that a deposed committer which is reading them notices and stops.
        storage.deleteObjects(Lists.transform(mature.subList(0, mature.size() - 1), StoredObject::location));
        sweepByMarker(mature.get(mature.size() - 1));
    }

    private List<StoredObject> listMarkers() {
        List<StoredObject> markers = Lists.newArrayList(storage.listObjects(markerDirectory));
        markers.sort(Comparator.comparing(StoredObject::modifiedAt));
        return markers;
    }

    private CollectionMarker createMarker() {
        TableMetadata metadata = table.getMetadata();
        CollectionMarker.Builder marker = CollectionMarker.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setLastSequenceNumber(metadata.lastSequenceNumber())
                .addAllManifestLists(ReferencedFiles.getManifestLists(metadata));
        table.getWatermarks()
                .values()
                .forEach(watermark -> marker.putCommittedEpochs(watermark.jobUuid(), watermark.epoch()));
        if (!metadata.previousFiles().isEmpty()) {
            parseMetadataVersion(metadata.previousFiles().get(0).file()).ifPresent(marker::setOldestMetadataVersion);
        }
        return marker.build();
    }

    private void sweepByMarker(StoredObject storedMarker) {
        String markerLocation = storedMarker.location();
        CollectionMarker marker = MarkerFiles.readMarker(storage, markerLocation);
        // A deposed committer's view can be older than the marker, which then covers all that the view lacks.
        ReferencedFiles referenced = ReferencedFiles.readSnapshots(
                storage, table.getMetadata(), marker.getManifestListsList(), checkCancellation);
        if (storage.getObjectSize(markerLocation).isEmpty()) {
            return;
        }
        TableLocations locations = table.getLocations();
        long deletedCount = 0;
        for (String directory :
                new TreeSet<>(List.of(locations.getOwnDataDirectory(), locations.getOwnMetadataDirectory()))) {
            // The age matters only if the catalog was restored from a backup, and epochs and sequence numbers repeat.
            deletedCount += deleteObjects(
                    directory,
                    file -> file.modifiedAt().isBefore(storedMarker.modifiedAt())
                            && isSettled(file, marker)
                            && !referenced.mayContain(file.location()));
        }
        if (table.getMetadata().propertyAsBoolean(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, true)) {
            for (char digit = '0'; digit <= '9'; digit++) {
                deletedCount +=
                        deleteObjects(locations.metadata() + "/" + digit, file -> isOldMetadataFile(file, marker));
            }
        }
        LOG.info("Table {}: deleted {} unreferenced files", table.getName(), deletedCount);
    }

    private boolean isSettled(StoredObject object, CollectionMarker marker) {
        TableLocations.FileName name =
                table.getLocations().parseFileName(object.location()).orElse(null);
        if (name instanceof TableLocations.EpochFile file) {
            return file.epoch() <= marker.getCommittedEpochsOrDefault(file.jobUuid(), -1)
                    && !mayBelongToPredecessor(object);
        }
        return name instanceof TableLocations.RequestFile file
                && file.maxBaseSequenceNumber() < marker.getLastSequenceNumber();
    }

    /**
     * A dead-letter table that replaces a renamed one can have its location and its jobs' UUIDs, and so its file names.
     */
    private boolean mayBelongToPredecessor(StoredObject object) {
        return DeadLetterTable.isDeadLetterTable(table.getName())
                && object.modifiedAt().minus(MAX_CLOCK_SKEW).toEpochMilli()
                        < table.getLineage().firstCommitUnixMs();
    }

    /**
     * Only the versions since our first commit, of which we cause one a second, and that have left the log. A renamed
     * table can share the directory, and only a file's content tells to which table it belongs.
     */
    private boolean isOldMetadataFile(StoredObject file, CollectionMarker marker) {
        return file.location().lastIndexOf('/')
                        == table.getLocations().metadata().length()
                && parseMetadataVersion(file.location()).orElse(Long.MAX_VALUE) < marker.getOldestMetadataVersion()
                && file.modifiedAt().toEpochMilli() > table.getLineage().firstCommitUnixMs()
                && MetadataFiles.readMetadata(storage, file.location())
                        .filter(version -> table.getMetadata().uuid().equals(version.uuid()))
                        .isPresent();
    }

    private long deleteObjects(String prefix, Predicate<StoredObject> isOrphan) {
        long count = 0;
        Iterator<List<StoredObject>> pages = Iterators.partition(storage.listObjects(prefix), DELETE_BATCH_SIZE);
        while (pages.hasNext()) {
            checkCancellation.run();
            List<String> orphans = pages.next().stream()
                    .filter(isOrphan)
                    .map(StoredObject::location)
                    .toList();
            storage.deleteObjects(orphans);
            count += orphans.size();
        }
        return count;
    }

    private static OptionalLong parseMetadataVersion(String location) {
        Matcher name = METADATA_FILE.matcher(location);
        return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }
}
