package io.epochsink.table.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.runtime.Futures;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.util.JsonUtil;

/**
 * Stores the manifests and the manifest list of a {@link LogSnapshot}. Methods block.
 *
 * @param prefix the start of the location of each object
 */
public record SnapshotWriter(
        ObjectStorage storage, Map<Integer, PartitionSpec> specs, String prefix, Executor threads) {
    /** Streams need no column statistics, which are most of an entry and can hold values of erased rows. */
    private static final List<String> COLUMNS = List.of(
            DataFile.FILE_PATH.name(),
            DataFile.FILE_FORMAT.name(),
            DataFile.PARTITION_NAME,
            DataFile.RECORD_COUNT.name(),
            DataFile.FILE_SIZE.name(),
            DataFile.SPLIT_OFFSETS.name(),
            DataFile.SORT_ORDER_ID.name());

    private static final int MAX_FILES_PER_MANIFEST = 100_000;

    /** Of the manifests that one thread holds, to open them as one. */
    private static final int MAX_BATCH_BYTES = 512 << 10;

    /** With storage that takes 30 ms for a read, the manifests of an interval are read in about 12 s. */
    private static final int READS_PER_THREAD = 400;

    private static final int MIN_THREAD_COUNT = 4;
    private static final int MAX_THREAD_COUNT = 128;

    /** The entries of the source manifests that a snapshot adds. */
    public enum Selection {
        /** Those that were added with their manifest. */
        ADDED_FILES,
        LIVE_FILES;

        boolean includesFile(ManifestInfo manifest, DataFile file) {
            return this == LIVE_FILES
                    || manifest.getExistingFileCount() == 0
                    || Long.valueOf(manifest.getSequenceNumber()).equals(file.fileSequenceNumber());
        }

        long countFiles(ManifestInfo manifest) {
            return this == LIVE_FILES ? ManifestCounts.countLiveFiles(manifest) : manifest.getAddedFileCount();
        }
    }

    /**
     * Returns {@code draft} with a new id, its counters, and a list of {@code inherited} and of the selected files of {@code sources}.
     * Throws {@link DamagedFileException} if a source differs from its description.
     */
    public LogSnapshot writeSnapshot(
            LogSnapshot draft, List<ManifestInfo> inherited, List<ManifestInfo> sources, Selection selection) {
        long id = Math.max(1, UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE);
        List<ManifestInfo> added = new ArrayList<>();
        for (ManifestInfo manifest : mergeManifests(sources, selection)) {
            added.add(manifest.toBuilder()
                    .setSnapshotId(id)
                    .setSequenceNumber(draft.getSequenceNumber())
                    .setMinSequenceNumber(draft.getSequenceNumber())
                    .build());
        }
        List<ManifestInfo> manifests = new ArrayList<>(added);
        // The table drops a manifest without live files in its next commit, even an empty one.
        Iterables.addAll(manifests, Iterables.filter(inherited, kept -> ManifestCounts.countLiveFiles(kept) > 0));
        long dataFileCount = Manifests.sumDataManifests(manifests, ManifestCounts::countLiveFiles);
        long fileCount =
                manifests.stream().mapToLong(ManifestCounts::countLiveFiles).sum();
        LogSnapshot snapshot = draft.toBuilder()
                .setId(id)
                .setManifestList(prefix + "list-" + id + ".avro")
                .putSummary(SnapshotSummary.ADDED_FILES_PROP, formatSum(added, ManifestInfo::getAddedFileCount))
                .putSummary(SnapshotSummary.ADDED_RECORDS_PROP, formatSum(added, ManifestInfo::getAddedRowCount))
                .putSummary(SnapshotSummary.TOTAL_RECORDS_PROP, formatSum(manifests, ManifestCounts::countLiveRows))
                .putSummary(SnapshotSummary.TOTAL_DATA_FILES_PROP, Long.toString(dataFileCount))
                .putSummary(SnapshotSummary.TOTAL_DELETE_FILES_PROP, Long.toString(fileCount - dataFileCount))
                .build();
        String header = JsonUtil.mapper()
                .createObjectNode()
                .put("snapshot-id", id)
                .put("sequence-number", snapshot.getSequenceNumber())
                .put("timestamp-ms", snapshot.getTimestampUnixMs())
                .put("manifest-list", snapshot.getManifestList())
                .toString();
        storage.putObject(
                snapshot.getManifestList(),
                new ManifestLists(storage).encodeList(SnapshotParser.fromJson(header), manifests));
        return snapshot;
    }

    private List<ManifestInfo> mergeManifests(List<ManifestInfo> sources, Selection selection) {
        int threadCount = Math.min(MAX_THREAD_COUNT, MIN_THREAD_COUNT + sources.size() / READS_PER_THREAD);
        List<ManifestInfo> merged = new ArrayList<>();
        sources.stream()
                .filter(source -> selection.countFiles(source) > 0)
                .collect(Collectors.groupingBy(ManifestInfo::getSpecId, TreeMap::new, Collectors.toList()))
                .forEach((specId, manifests) -> {
                    PartitionSpec spec = specs.get(specId);
                    if (spec == null) {
                        throw new ValidationException("The table no longer has partition spec %d", specId);
                    }
                    for (List<ManifestInfo> group : groupManifests(manifests)) {
                        merged.add(writeManifest(spec, readFiles(group, selection, threadCount)));
                    }
                });
        return merged;
    }

    /** The files of one group are in memory at a time. */
    private static List<List<ManifestInfo>> groupManifests(List<ManifestInfo> manifests) {
        List<List<ManifestInfo>> groups = new ArrayList<>();
        long fileCount = MAX_FILES_PER_MANIFEST;
        for (ManifestInfo manifest : manifests) {
            if (fileCount >= MAX_FILES_PER_MANIFEST) {
                groups.add(new ArrayList<>());
                fileCount = 0;
            }
            groups.get(groups.size() - 1).add(manifest);
            fileCount += ManifestCounts.countLiveFiles(manifest);
        }
        return groups;
    }

    /** Keeps the order of {@code manifests}, so that a stream gets epochs in their order. */
    private Iterable<DataFile> readFiles(List<ManifestInfo> manifests, Selection selection, int threadCount) {
        List<CompletableFuture<List<DataFile>>> parts =
                Lists.partition(manifests, manifests.size() / threadCount + 1).stream()
                        .map(part -> CompletableFuture.supplyAsync(() -> readPart(part, selection), threads))
                        .toList();
        try {
            return Iterables.concat(Futures.collectResults(parts).join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private List<DataFile> readPart(List<ManifestInfo> manifests, Selection selection) {
        List<DataFile> files = new ArrayList<>();
        List<VerifiedManifest> batch = new ArrayList<>();
        long batchBytes = 0;
        for (int index = 0; index < manifests.size(); index++) {
            batch.add(VerifiedManifest.download(manifests.get(index), new ObjectStorageFileIO(storage)));
            batchBytes += manifests.get(index).getSizeBytes();
            if (batchBytes >= MAX_BATCH_BYTES || index == manifests.size() - 1) {
                VerifiedManifest.concatenateManifests(batch)
                        .forEach(manifest -> files.addAll(selectFiles(manifest, selection)));
                batch.clear();
                batchBytes = 0;
            }
        }
        return files;
    }

    private List<DataFile> selectFiles(VerifiedManifest manifest, Selection selection) {
        ManifestInfo info = manifest.getInfo();
        List<DataFile> files = manifest.readDataFiles(specs, COLUMNS).stream()
                .filter(file -> selection.includesFile(info, file))
                .toList();
        if (files.size() != selection.countFiles(info)) {
            throw new DamagedFileException(
                    info.getLocation(),
                    "it adds %d files, expected %d".formatted(files.size(), selection.countFiles(info)));
        }
        return files;
    }

    private ManifestInfo writeManifest(PartitionSpec spec, Iterable<DataFile> files) {
        InMemoryOutputFile output = new InMemoryOutputFile(prefix + "manifest-" + UUID.randomUUID() + ".avro");
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, output);
        try (writer) {
            files.forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode manifest " + output.location(), e);
        }
        storage.putObject(output.location(), output.toByteArray());
        // Engines order some partition values differently, and a stream reads the whole manifest in any case.
        return Manifests.toInfo(writer.toManifestFile()).toBuilder()
                .clearPartitions()
                .setLacksPartitions(true)
                .build();
    }

    private static String formatSum(List<ManifestInfo> manifests, ToLongFunction<ManifestInfo> counter) {
        return Long.toString(Manifests.sumDataManifests(manifests, counter));
    }
}
