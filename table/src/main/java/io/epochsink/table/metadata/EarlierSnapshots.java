package io.epochsink.table.metadata;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StorageErrors;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.inmemory.InMemoryInputFile;

/** One search for expired snapshots in a table's earlier metadata files, which outlive an expiry. Methods are thread-safe, block, and throw if a read fails; the next call continues with that file. */
public final class EarlierSnapshots {
    /** Any number of other clients' versions may follow epochsink's last commit. It has caused one a second before that. */
    private static final int MAX_OLDER_VERSION_COUNT = 32;

    private final ObjectStorage storage;
    private final long lineageSequenceNumber;
    private final Map<Long, Snapshot> snapshotsById = new HashMap<>();
    private final Set<String> listedLocations = new HashSet<>();
    private final Deque<String> unreadLocations = new ArrayDeque<>();
    private TableMetadata table;
    private int olderVersionCount;
    private long remainingReadCount;

    public EarlierSnapshots(ObjectStorage storage, TableMetadata table) {
        this(storage, table, Long.MAX_VALUE);
    }

    /** The search ends after {@code maxReadCount} metadata files. */
    EarlierSnapshots(ObjectStorage storage, TableMetadata table, long maxReadCount) {
        remainingReadCount = maxReadCount;
        this.storage = storage;
        this.table = table;
        lineageSequenceNumber = getLineageSequenceNumber(table);
        unreadLocations.addAll(addVersion(table));
    }

    /** Extends the search to {@code version}, unless that is of another table or follows another commit of epochsink. */
    public synchronized boolean tryIncludeVersion(TableMetadata version) {
        if (!version.uuid().equals(table.uuid()) || getLineageSequenceNumber(version) != lineageSequenceNumber) {
            return false;
        }
        table = version;
        Lists.reverse(addVersion(version)).forEach(unreadLocations::addFirst);
        return true;
    }

    private static long getLineageSequenceNumber(TableMetadata table) {
        Lineage lineage = Lineage.readFrom(table);
        return lineage.equals(Lineage.EMPTY)
                ? table.lastSequenceNumber()
                : lineage.head().sequenceNumber();
    }

    /** Returns nothing if the file is missing or damaged, as a failed commit can leave it, or is not in a supported storage. */
    public static Optional<TableMetadata> readMetadata(ObjectStorage storage, String location) {
        try {
            return OptionalFiles.readFile(storage, location, content -> {
                try {
                    return TableMetadataParser.read(new InMemoryInputFile(location, content));
                } catch (RuntimeException e) {
                    throw new DamagedFileException(location, content, e.toString());
                }
            });
        } catch (IllegalArgumentException unsupportedLocation) {
            return Optional.empty();
        }
    }

    /**
     * As {@link #readMetadata}, for an earlier version of {@code table}; empty if the catalog keeps its versions in a database.
     * A refused read fails every load, and thus every command, so it is skipped once an operator has removed the lineage.
     */
    public static Optional<TableMetadata> readVersion(ObjectStorage storage, TableMetadata table, String location) {
        try {
            return location.contains(".metadata.json") ? readMetadata(storage, location) : Optional.empty();
        } catch (RuntimeException e) {
            if (!StorageErrors.isRefused(e)) {
                throw e;
            }
            if (!table.properties().containsKey(Lineage.PROPERTY)) {
                return Optional.empty();
            }
            throw new ForbiddenException(
                    e,
                    "Cannot verify other clients' commits, because the read of %s was denied. Grant that access, or accept the table as it is by removing its property %s",
                    location,
                    Lineage.PROPERTY);
        }
    }

    /** Returns the snapshot with {@code snapshotId} and its ancestors, as far as they are found. The stream reads files lazily. */
    public Stream<Snapshot> streamAncestors(long snapshotId) {
        return Stream.iterate(findSnapshot(snapshotId), Optional::isPresent, child -> child.flatMap(this::findParent))
                .map(Optional::orElseThrow);
    }

    private Optional<Snapshot> findParent(Snapshot child) {
        return Optional.ofNullable(child.parentId())
                .flatMap(this::findSnapshot)
                .filter(parent -> parent.sequenceNumber() < child.sequenceNumber());
    }

    public synchronized Optional<Snapshot> findSnapshot(long snapshotId) {
        while (!snapshotsById.containsKey(snapshotId)
                && !unreadLocations.isEmpty()
                && remainingReadCount > 0
                && olderVersionCount < MAX_OLDER_VERSION_COUNT) {
            Optional<TableMetadata> version = readVersion(storage, table, unreadLocations.element());
            unreadLocations.removeFirst();
            remainingReadCount--;
            version.map(this::addVersion).ifPresent(unreadLocations::addAll);
        }
        return Optional.ofNullable(snapshotsById.get(snapshotId));
    }

    /** Returns the locations of earlier versions that were not known yet, newest first. */
    private List<String> addVersion(TableMetadata version) {
        version.snapshots().forEach(snapshot -> snapshotsById.putIfAbsent(snapshot.snapshotId(), snapshot));
        if (version.lastSequenceNumber() < lineageSequenceNumber) {
            olderVersionCount++;
        }
        return Lists.reverse(version.previousFiles()).stream()
                .map(TableMetadata.MetadataLogEntry::file)
                .filter(listedLocations::add)
                .toList();
    }
}
