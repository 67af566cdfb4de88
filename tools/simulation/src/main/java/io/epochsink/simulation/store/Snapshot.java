package io.epochsink.simulation.store;

import io.epochsink.table.api.SnapshotInfo.Origin;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot. Unlike Iceberg's, it keeps its content and its whole ancestry when files are deleted or snapshots expire.
 *
 * @param origin {@code OWN} also after a rollback
 * @param lastEpochs by job name, the last epoch that it or an ancestor added
 */
public record Snapshot(
        long id,
        @Nullable Snapshot parent,
        long sequenceNumber,
        long timestampMillis,
        Origin origin,
        String manifestList,
        List<Manifest> manifests,
        Map<String, Long> lastEpochs) {

    /** Returns the rows that a scan reads, in increasing order. */
    public long[] scanRowIds() {
        return ContentFile.applyDeletes(streamFiles(false), streamFiles(true))
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }

    /** Returns the location of every file that a scan reads. */
    public Stream<String> streamLocations() {
        return Stream.concat(Stream.of(manifestList), manifests.stream().flatMap(Manifest::streamLocations));
    }

    /** Returns this snapshot and all its ancestors, newest first. */
    public Stream<Snapshot> streamAncestors() {
        return Stream.iterate(this, Objects::nonNull, Snapshot::parent);
    }

    Stream<ContentFile> streamFiles(boolean deleteFiles) {
        return manifests.stream()
                .filter(manifest -> manifest.info().getHoldsDeleteFiles() == deleteFiles)
                .flatMap(manifest -> manifest.files().stream());
    }
}
