package io.epochsink.table.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PartitionMap;

/** Other clients' delete files, indexed by the data files to which the Iceberg specification applies them. */
public final class DeleteFiles {
    private static final int PATH_FIELD_ID = MetadataColumns.DELETE_FILE_PATH.fieldId();

    private final ListMultimap<String, DeleteFile> filesByDataLocation = ArrayListMultimap.create();
    private final PartitionMap<List<DeleteFile>> filesByPartition;
    private final List<DeleteFile> globalFiles = new ArrayList<>();
    private final Map<Integer, PartitionSpec> specs;

    public DeleteFiles(Collection<DeleteFile> files, Map<Integer, PartitionSpec> specs) {
        this.specs = specs;
        filesByPartition = PartitionMap.create(specs);
        files.forEach(this::addFile);
    }

    /** Returns the live files of the delete manifests {@code manifests}. */
    public static List<DeleteFile> readManifests(
            Collection<ManifestInfo> manifests, FileIO io, Map<Integer, PartitionSpec> specs) {
        return manifests.stream()
                .flatMap(manifest -> VerifiedManifest.download(manifest, io).readDeleteFiles(specs).stream())
                .toList();
    }

    /** Returns whether a position delete may name a row of {@code file}. */
    public boolean mayHavePositionDeletes(DataFile file) {
        return findDeletes(file).stream().anyMatch(delete -> !isEqualityDelete(delete));
    }

    /** Returns the delete files that may name a row of {@code file}. It performs no I/O. */
    List<DeleteFile> findDeletes(DataFile file) {
        ByteBuffer path = StandardCharsets.UTF_8.encode(file.location());
        return Stream.of(
                        filesByDataLocation.get(file.location()),
                        Objects.requireNonNullElse(
                                filesByPartition.get(file.specId(), file.partition()), List.<DeleteFile>of()),
                        globalFiles)
                .flatMap(List::stream)
                .filter(delete -> isEqualityDelete(delete)
                        ? delete.dataSequenceNumber() > file.dataSequenceNumber()
                        : delete.dataSequenceNumber() >= file.dataSequenceNumber() && isWithinBounds(delete, path))
                .toList();
    }

    public static boolean isEqualityDelete(DeleteFile file) {
        return file.content() == FileContent.EQUALITY_DELETES;
    }

    private void addFile(DeleteFile file) {
        String referenced = ContentFileUtil.referencedDataFileLocation(file);
        if (referenced != null) {
            filesByDataLocation.put(referenced, file);
        } else if (isEqualityDelete(file)
                && requireNonNull(specs.get(file.specId())).isUnpartitioned()) {
            globalFiles.add(file);
        } else {
            filesByPartition
                    .computeIfAbsent(file.specId(), file.partition(), ArrayList::new)
                    .add(file);
        }
    }

    private static boolean isWithinBounds(DeleteFile delete, ByteBuffer path) {
        ByteBuffer lower =
                delete.lowerBounds() == null ? null : delete.lowerBounds().get(PATH_FIELD_ID);
        ByteBuffer upper =
                delete.upperBounds() == null ? null : delete.upperBounds().get(PATH_FIELD_ID);
        return (lower == null || Comparators.unsignedBytes().compare(lower, path) <= 0)
                && (upper == null || Comparators.unsignedBytes().compare(path, upper) <= 0);
    }
}
