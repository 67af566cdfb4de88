package io.epochsink.compaction.rewrite;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.types.Types;

/** The live entries of a manifest that is being rewritten. */
final class InputManifest {
    private static final List<String> PLANNING_COLUMNS = List.of(
            DataFile.FILE_PATH.name(),
            DataFile.FILE_FORMAT.name(),
            DataFile.PARTITION_NAME,
            DataFile.RECORD_COUNT.name(),
            DataFile.FILE_SIZE.name(),
            DataFile.SPLIT_OFFSETS.name(),
            DataFile.SORT_ORDER_ID.name());

    private final TaskContext context;
    private final ManifestInfo info;
    private final VerifiedManifest content;
    private final List<LiveFile> files = new ArrayList<>();

    /** Blocks until the manifest is read and verified. */
    InputManifest(TaskContext context, ManifestInfo info) {
        this.context = context;
        this.info = info;
        content = VerifiedManifest.download(info, context.io());
        CompactionStage stage = CompactionStage.ofLevel(TableLocations.getManifestLevel(info.getLocation()));
        content.forEachDataFile(
                context.specs(),
                PLANNING_COLUMNS,
                file -> files.add(
                        new LiveFile(file, detectEncoding(context, file, stage), context.computeWeightBytes(file))));
        files.forEach(live -> checkPartitionTypes(live.file()));
    }

    /** A value without a type would be written as null. */
    private void checkPartitionTypes(DataFile file) {
        List<Types.NestedField> fields = context.getInputSpec().partitionType().fields();
        for (int index = 0; index < fields.size(); index++) {
            checkArgument(
                    !(fields.get(index).type() instanceof Types.UnknownType)
                            || file.partition().get(index, Object.class) == null,
                    "Cannot rewrite %s: the type of partition field %s is unknown",
                    info.getLocation(),
                    fields.get(index).name());
        }
    }

    /** Returns the files without their column statistics, which take up to a megabyte for each file of a wide table. */
    List<LiveFile> getFiles() {
        return files;
    }

    /** Copies each complete entry to the writer that {@code findWriter} returns for it, if any. */
    void copyEntries(Function<LiveFile, Optional<ManifestWriter<DataFile>>> findWriter) {
        List<Optional<ManifestWriter<DataFile>>> writers =
                files.stream().map(findWriter).toList();
        if (writers.stream().allMatch(Optional::isEmpty)) {
            return;
        }
        List<Long> snapshotIds = info.getExistingFileCount() == 0 ? List.of() : content.readSnapshotIds();
        Iterator<Optional<ManifestWriter<DataFile>>> remaining = writers.iterator();
        content.forEachDataFile(
                context.specs(),
                List.of("*"),
                file -> remaining
                        .next()
                        .ifPresent(writer -> writer.existing(
                                file,
                                snapshotIds.isEmpty()
                                        ? info.getSnapshotId()
                                        : snapshotIds.get(Math.toIntExact(file.pos())),
                                file.dataSequenceNumber(),
                                file.fileSequenceNumber())));
    }

    private static LiveFile.Encoding detectEncoding(TaskContext context, DataFile file, CompactionStage stage) {
        if (!context.locations().isOwnFile(file.location())) {
            return LiveFile.Encoding.FOREIGN;
        }
        // The final files of version 0.1 are plain. An upgrade must not rewrite the whole table.
        boolean isFormerFinalFile = (stage == CompactionStage.OPEN || stage == CompactionStage.FINAL)
                && FileGrouper.isFinalSize(file.fileSizeInBytes(), context.task());
        return isFormerFinalFile || TableLocations.isFinalFileLocation(file.location())
                ? LiveFile.Encoding.FINAL
                : LiveFile.Encoding.PLAIN;
    }
}
