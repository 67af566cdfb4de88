package io.epochsink.compaction.rewrite;

import com.google.common.collect.Lists;
import io.epochsink.compaction.rewrite.rows.OutputFormat;
import io.epochsink.compaction.rewrite.rows.RowRewriter;
import io.epochsink.parquet.ParquetMerger;
import io.epochsink.storage.Prefetcher;
import io.epochsink.table.api.ManifestLevels;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.rows.DeletedRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.SortOrderParser;

/** Writes the output of each group of a task. Thread-safe. */
final class GroupCompactor implements AutoCloseable {
    /** Small groups, such as the late events of many partitions, wait mostly for storage. */
    private static final Prefetcher.Window GROUP_WINDOW = new Prefetcher.Window(8, 8 << 20);

    private static final Prefetcher.Window DELETE_WINDOW = new Prefetcher.Window(16, 8 << 20);

    private static final long BYTES_PER_KEY = 200;

    private final ParquetMerger merger = new ParquetMerger();
    private final RowRewriter rewriter = new RowRewriter();
    private final ExecutorService threads;

    /** {@code added} has the rows of {@code removed}, except {@code purgedRowCount} deleted ones. */
    record Replacement(List<LiveFile> removed, List<DataFile> added, long purgedRowCount) {
        /** Every delete up to this number has been applied, and every later one applies to the output as to its inputs. */
        long getDataSequenceNumber() {
            return removed.stream()
                    .mapToLong(LiveFile::getDataSequenceNumber)
                    .max()
                    .orElseThrow();
        }
    }

    /** Calls on {@code threads} wait for other calls on them, so they must have no queue. */
    GroupCompactor(ExecutorService threads) {
        this.threads = threads;
    }

    /** Omits a group of one file that has the final encoding and turns out to have no deleted row. */
    List<Replacement> compactGroups(TaskContext context, List<List<LiveFile>> groups, DeletedRows deletes) {
        return new Prefetcher<>(
                        groups,
                        LiveFile::sumBytes,
                        group -> compactGroup(context, group, deletes),
                        GROUP_WINDOW,
                        threads)
                .takeAll().stream().flatMap(Optional::stream).toList();
    }

    /** Requires {@link DeletedRows#canResolve} for each of {@code files}. */
    boolean hasDeletedRows(List<DataFile> files, DeletedRows deletes) {
        return new Prefetcher<>(
                        files,
                        file -> estimateResolutionBytes(file, deletes),
                        file -> deletes.findPositions(file).isEmpty(),
                        DELETE_WINDOW,
                        threads)
                .takeAll()
                .contains(false);
    }

    @Override
    public void close() {
        merger.close();
        rewriter.close();
    }

    private Optional<Replacement> compactGroup(TaskContext context, List<LiveFile> group, DeletedRows deletes) {
        List<DataFile> files = Lists.transform(group, LiveFile::file);
        List<RowRewriter.Input> inputs = resolveDeletes(files, deletes);
        long purgedRowCount = inputs.stream()
                .mapToLong(input -> input.deletedPositions().cardinality())
                .sum();
        if (purgedRowCount == 0 && group.size() == 1 && !group.get(0).isPlain()) {
            return Optional.empty();
        }
        DataFiles.Builder partition = DataFiles.builder(context.getInputSpec());
        if (context.getInputSpec().isPartitioned()) {
            partition.withPartition(files.get(0).partition());
        }
        List<DataFile> added = purgedRowCount == 0 && context.task().getLevel() == ManifestLevels.MERGED
                ? concatenateFiles(context, files, partition)
                : rewriter.rewriteFiles(
                        context.storage(), inputs, createFormat(context), createOutput(context, group, partition));
        return Optional.of(new Replacement(group, added, purgedRowCount));
    }

    private List<RowRewriter.Input> resolveDeletes(List<DataFile> files, DeletedRows deletes) {
        Function<DataFile, RowRewriter.Input> resolver =
                file -> new RowRewriter.Input(file, deletes.findPositions(file));
        return files.stream().allMatch(file -> deletes.findCandidates(file).isEmpty())
                ? files.stream().map(resolver).toList()
                : new Prefetcher<>(
                                files, file -> estimateResolutionBytes(file, deletes), resolver, DELETE_WINDOW, threads)
                        .takeAll();
    }

    /** Counts the delete files, so that only one large set of keys is in memory at a time. */
    private static long estimateResolutionBytes(DataFile file, DeletedRows deletes) {
        return file.fileSizeInBytes()
                + deletes.findCandidates(file).stream()
                                .mapToLong(DeleteFile::recordCount)
                                .sum()
                        * BYTES_PER_KEY;
    }

    private List<DataFile> concatenateFiles(TaskContext context, List<DataFile> files, DataFiles.Builder partition) {
        return merger
                .mergeFiles(
                        context.storage(),
                        files.stream()
                                .map(file -> new ParquetMerger.Input(
                                        file.location(), file.fileSizeInBytes(), file.recordCount()))
                                .toList(),
                        context.schema(),
                        context.task().getWritePropertiesMap(),
                        () -> context.locations()
                                .createCompactedFileLocation(context.task().getMaxBaseSequenceNumber()))
                .stream()
                .map(output -> StagedFiles.toDataFile(partition, output.location(), output.description()))
                .toList();
    }

    private static OutputFormat createFormat(TaskContext context) {
        return new OutputFormat(
                context.schema(),
                SortOrderParser.fromJson(context.schema(), context.task().getSortOrderJson()),
                context.task().getWritePropertiesMap());
    }

    /** Only a group that was packed by an estimate is split. Splitting another could reproduce its inputs for ever. */
    private static RowRewriter.Output createOutput(
            TaskContext context, List<LiveFile> group, DataFiles.Builder partition) {
        long targetBytes = context.task().getTargetFileBytes();
        return new RowRewriter.Output(
                partition,
                () -> context.locations().createFinalFileLocation(context.task().getMaxBaseSequenceNumber()),
                LiveFile.sumBytes(group) > targetBytes ? targetBytes : Long.MAX_VALUE);
    }
}
