package io.epochsink.table.commit;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.MainObservations.Observation;
import io.epochsink.table.metadata.EarlierSnapshots;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.MainPosition;
import io.epochsink.table.metadata.ManifestListHeader;
import io.epochsink.table.metadata.ParentCounts;
import io.epochsink.table.metadata.Rollbacks;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.Witnesses;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Finds epochsink's latest snapshot from which {@code main} descends. It follows parent ids, which come from the
 * metadata, the stored observation, the headers of manifest lists, and earlier metadata files. Before it reads those files, it
 * looks for {@link Witnesses}.
 */
final class MainLocator {
    private final ObjectStorage storage;
    private final MainObservations observations;
    /** Shared by overlapping loads, and kept after one has failed or timed out. */
    private final AtomicReference<@Nullable EarlierSnapshots> unfinishedSearch = new AtomicReference<>();

    MainLocator(ObjectStorage storage, MainObservations observations) {
        this.storage = storage;
        this.observations = observations;
    }

    /** An ancestor of {@code main}. If {@code isOwn}, it is, or is known to descend from, epochsink's snapshot with {@code sequenceNumber}. */
    private record Ancestor(long sequenceNumber, boolean isOwn, Optional<Long> parentId) {
        static Ancestor createOwn(long sequenceNumber) {
            return new Ancestor(sequenceNumber, true, Optional.empty());
        }
    }

    /** Reads files only if the metadata lacks a part of the ancestry, and throws if a read fails. The next call does not read the same metadata files again. */
    MainPosition locateMain(TableMetadata table, Lineage lineage) {
        Snapshot head = table.currentSnapshot();
        if (head == null) {
            return MainPosition.createLocated(0);
        }
        MainPosition position = new Search(table, lineage, head).followParents();
        unfinishedSearch.set(null);
        if (position.isLocated()
                && !lineage.equals(Lineage.EMPTY)
                && head.snapshotId() != lineage.head().snapshotId()) {
            observations.recordObservation(
                    table,
                    new Observation(lineage.head().snapshotId(), head.snapshotId(), position.sequenceNumber(), true));
        }
        return position;
    }

    private EarlierSnapshots continueSearch(TableMetadata table) {
        EarlierSnapshots search = unfinishedSearch.get();
        if (search == null || !search.tryIncludeVersion(table)) {
            search = new EarlierSnapshots(storage, table);
            unfinishedSearch.set(search);
        }
        return search;
    }

    private final class Search {
        private final TableMetadata table;
        private final Lineage lineage;
        private final Snapshot head;
        private final Supplier<Optional<Observation>> observation;
        private final Supplier<EarlierSnapshots> earlierSnapshots;
        private final Supplier<Boolean> hasWitness;
        private final Set<Long> visitedIds = new HashSet<>();
        private long upperBound;

        Search(TableMetadata table, Lineage lineage, Snapshot head) {
            this.head = head;
            upperBound = table.lastSequenceNumber();
            this.table = table;
            this.lineage = lineage;
            observation = Suppliers.memoize(() -> observations.findObservation(table, lineage))::get;
            earlierSnapshots = Suppliers.memoize(() -> continueSearch(table))::get;
            // The oldest retained ancestor has lost the fewest files to corrections and compaction.
            hasWitness = Suppliers.memoize(() -> Witnesses.readFrom(table, lineage)
                    .hasDescendant(storage, Rollbacks.findLastOwnAncestor(table).orElse(head)))::get;
        }

        MainPosition followParents() {
            visitedIds.add(head.snapshotId());
            Optional<Ancestor> next = findAncestor(head.snapshotId());
            while (next.isPresent()) {
                Ancestor ancestor = next.get();
                if (ancestor.isOwn()) {
                    return MainPosition.createLocated(ancestor.sequenceNumber());
                }
                upperBound = Math.min(upperBound, ancestor.sequenceNumber() - 1);
                next = ancestor.parentId().filter(visitedIds::add).flatMap(this::findAncestor);
            }
            // Also for a snapshot without a parent: one that has replaced main can hold copies of any earlier rows.
            return isEquivalentToLineageHead()
                    ? MainPosition.createLocated(lineage.head().sequenceNumber())
                    : MainPosition.createUpperBound(upperBound);
        }

        /** A rollback that this overlooks has removed only snapshots that added no rows. */
        private boolean isEquivalentToLineageHead() {
            return upperBound >= lineage.head().sequenceNumber() && hasWitness.get();
        }

        private Optional<Ancestor> findAncestor(long id) {
            return Optional.ofNullable(table.snapshot(id))
                    .map(this::describeSnapshot)
                    .or(() -> findRecordedSequenceNumber(id).map(Ancestor::createOwn))
                    .or(() -> readLastAttempt(id))
                    .or(() -> isEquivalentToLineageHead()
                            ? Optional.empty()
                            : earlierSnapshots.get().findSnapshot(id).map(this::describeSnapshot));
        }

        /** The observed head may be a retained descendant of the snapshot with {@code id}. */
        private Optional<Long> findRecordedSequenceNumber(long id) {
            if (id == lineage.head().snapshotId()) {
                return Optional.of(lineage.head().sequenceNumber());
            }
            return ParentCounts.readFrom(table)
                    .findEntry(id)
                    .map(ParentCounts.Entry::sequenceNumber)
                    .or(() -> observation
                            .get()
                            .filter(observed -> visitedIds.contains(observed.headSnapshotId()))
                            .map(Observation::mainSequenceNumber));
        }

        private Ancestor describeSnapshot(Snapshot snapshot) {
            OptionalLong restored = Summaries.findRestoredSequenceNumber(snapshot);
            if (restored.isPresent() || Summaries.isOwnSnapshot(snapshot)) {
                return Ancestor.createOwn(restored.orElse(snapshot.sequenceNumber()));
            }
            // Nessie omits the parent's id, and PyIceberg removes that of an expired parent.
            Optional<Long> parentId = Optional.ofNullable(snapshot.parentId())
                    .or(() -> Optional.ofNullable(snapshot.manifestListLocation())
                            .flatMap(location -> ManifestListHeader.findHeader(storage, location))
                            .flatMap(ManifestListHeader::parentId));
            return new Ancestor(snapshot.sequenceNumber(), false, parentId);
        }

        /**
         * Iceberg's libraries name a list {@code snap-SNAPSHOT_ID-ATTEMPT-UUID.avro}. Only the last attempt was committed.
         * PyIceberg numbers every attempt 0, so among those the sequence number decides.
         */
        private Optional<Ancestor> readLastAttempt(long id) {
            String prefix = TableLocations.readFrom(table).metadata() + "/snap-" + id + "-";
            TreeMap<Long, List<String>> locationsByAttempt = new TreeMap<>();
            storage.listObjects(prefix).forEachRemaining(list -> {
                Long attempt = Longs.tryParse(
                        list.location().substring(prefix.length()).replaceFirst("-.*", ""));
                if (attempt != null) {
                    locationsByAttempt
                            .computeIfAbsent(attempt, unused -> new ArrayList<>())
                            .add(list.location());
                }
            });
            if (locationsByAttempt.isEmpty()) {
                return Optional.empty();
            }
            Set<Ancestor> attempts = new HashSet<>();
            for (String location : locationsByAttempt.lastEntry().getValue()) {
                Optional<ManifestListHeader> header = ManifestListHeader.findHeader(storage, location);
                if (header.isEmpty()) {
                    return Optional.empty();
                }
                attempts.add(new Ancestor(
                        header.get().sequenceNumber().orElse(Long.MAX_VALUE),
                        false,
                        header.get().parentId()));
            }
            // Attempts with one sequence number and different parents were separated by a rollback, in an unknown
            // order.
            return attempts.stream()
                    .filter(last -> attempts.stream()
                            .allMatch(other -> other.equals(last) || other.sequenceNumber() < last.sequenceNumber()))
                    .findAny()
                    .filter(last -> last.parentId().isPresent());
        }
    }
}
