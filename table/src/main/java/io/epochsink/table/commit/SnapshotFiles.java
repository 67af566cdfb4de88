package io.epochsink.table.commit;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/** Checks that the files of a snapshot exist. */
public final class SnapshotFiles {
    private SnapshotFiles() {}

    /** Blocks. The files of {@code headManifests} are not checked, because no expiry deletes them. */
    public static Optional<String> findMissingFile(
            ObjectStorage storage,
            Executor executor,
            LoadedTable table,
            List<ManifestInfo> headManifests,
            long snapshotId) {
        String list = table.getMetadata().snapshot(snapshotId).manifestListLocation();
        Set<String> headLocations = Set.copyOf(Rewrite.getLocations(headManifests));
        return findMissingFile(
                storage,
                executor,
                table,
                ManifestLists.parseList(list, storage.getObject(list)).stream()
                        .filter(manifest -> !headLocations.contains(manifest.getLocation()))
                        .toList(),
                file -> true);
    }

    /** Blocks. Returns one of {@code manifests}, or of their live files for which {@code isRequired} holds, that is missing or has another size. */
    public static Optional<String> findMissingFile(
            ObjectStorage storage,
            Executor executor,
            LoadedTable table,
            List<ManifestInfo> manifests,
            Predicate<ContentFile<?>> isRequired) {
        Map<Integer, PartitionSpec> specs = table.getMetadata().specsById();
        FileIO io = new ObjectStorageFileIO(storage);
        Map<String, Long> sizesByLocation = new ConcurrentHashMap<>();
        Consumer<ContentFile<?>> addFile = file -> {
            if (isRequired.test(file)) {
                sizesByLocation.put(file.location(), file.fileSizeInBytes());
            }
        };
        return ObjectSizeChecker.runInParallel(
                        executor,
                        manifests,
                        part -> part.filter(manifest -> !readManifest(manifest, io, specs, addFile)))
                .stream()
                .map(ManifestInfo::getLocation)
                .findFirst()
                .or(() -> new ObjectSizeChecker(storage, executor).findMismatch(sizesByLocation));
    }

    /** Blocks. Returns those of {@code files} that are missing or have another size. */
    public static <F extends ContentFile<?>> List<F> listMissingFiles(
            ObjectStorage storage, Executor executor, List<F> files) {
        return ObjectSizeChecker.runInParallel(
                executor,
                files,
                part -> part.filter(
                        file -> storage.getObjectSize(file.location()).orElse(-1) != file.fileSizeInBytes()));
    }

    /** Blocks. It does not read {@code manifests}. */
    public static Optional<String> findMissingManifest(
            ObjectStorage storage, Executor executor, List<ManifestInfo> manifests) {
        return new ObjectSizeChecker(storage, executor)
                .findMismatch(manifests.stream()
                        .collect(Collectors.toMap(ManifestInfo::getLocation, ManifestInfo::getSizeBytes)));
    }

    /** Returns false if {@code manifest} does not exist. */
    private static boolean readManifest(
            ManifestInfo manifest, FileIO io, Map<Integer, PartitionSpec> specs, Consumer<ContentFile<?>> action) {
        try {
            if (manifest.getHoldsDeleteFiles()) {
                VerifiedManifest.download(manifest, io).readDeleteFiles(specs).forEach(action);
            } else {
                Manifests.forEachDataFile(manifest, io, specs, action::accept);
            }
            return true;
        } catch (NotFoundException missing) {
            return false;
        }
    }
}
