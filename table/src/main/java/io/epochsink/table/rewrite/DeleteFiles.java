package io.epochsink.table.rewrite;

import static java.util.Objects.requireNonNull;

import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Other clients' delete files, as far as they restrict compaction. Compaction never applies a delete file, so no
 * deleted row can come back: it skips the files that a position delete may name, and gives its output a sequence number
 * to which the same equality deletes apply as to its inputs.
 */
public final class DeleteFiles {
    private static final int PATH_FIELD_ID = MetadataColumns.DELETE_FILE_PATH.fieldId();

    private final Map<Integer, PartitionSpec> specs;
    private final Set<String> referencedLocations = new HashSet<>();
    private final List<DeleteFile> multiFileDeletes = new ArrayList<>();
    private final TreeSet<Long> equalitySequenceNumbers = new TreeSet<>();

    private DeleteFiles(Map<Integer, PartitionSpec> specs) {
        this.specs = specs;
    }

    public static DeleteFiles readManifests(
            List<ManifestInfo> manifests, FileIO io, Map<Integer, PartitionSpec> specs) {
        DeleteFiles result = new DeleteFiles(specs);
        for (ManifestInfo manifest : manifests) {
            VerifiedManifest.download(manifest, io).readDeleteFiles(specs).forEach(result::addFile);
        }
        return result;
    }

    /** Returns whether a position delete may name a row of {@code file}. */
    public boolean mayHavePositionDeletes(DataFile file) {
        if (referencedLocations.contains(file.location())) {
            return true;
        }
        ByteBuffer path = StandardCharsets.UTF_8.encode(file.location());
        return multiFileDeletes.stream()
                .anyMatch(delete -> delete.dataSequenceNumber() >= file.dataSequenceNumber()
                        && isSamePartition(delete, file)
                        && isWithinBounds(delete, path));
    }

    /** Returns a number that is equal for two data sequence numbers only if the same equality deletes apply to both. */
    public long getEqualityDeleteGeneration(long dataSequenceNumber) {
        return Objects.requireNonNullElse(equalitySequenceNumbers.higher(dataSequenceNumber), Long.MAX_VALUE);
    }

    private void addFile(DeleteFile file) {
        if (file.content() == FileContent.EQUALITY_DELETES) {
            equalitySequenceNumbers.add(file.dataSequenceNumber());
            return;
        }
        String referenced = ContentFileUtil.referencedDataFileLocation(file);
        if (referenced == null) {
            multiFileDeletes.add(file);
        } else {
            referencedLocations.add(referenced);
        }
    }

    private boolean isSamePartition(DeleteFile delete, DataFile file) {
        return delete.specId() == file.specId()
                && Comparators.forType(requireNonNull(specs.get(file.specId())).partitionType())
                                .compare(delete.partition(), file.partition())
                        == 0;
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
