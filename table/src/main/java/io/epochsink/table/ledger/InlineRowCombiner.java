package io.epochsink.table.ledger;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.parquet.RowBlock;
import io.epochsink.parquet.RowBlockCodec;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.InvalidJobException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Encodes the inline rows of an epoch's reports as one data file for each partition. It is thread-safe. */
final class InlineRowCombiner {
    /** Only epochs that hold a permit have uncompressed rows in memory. */
    private final Semaphore permits =
            new Semaphore(Math.min(4, Runtime.getRuntime().availableProcessors()), true);

    private final SecureRandom random = new SecureRandom();

    /** Adds the files' contents to {@code uploads}, by location, and returns their descriptions. */
    List<StagedFile> encodeFiles(CompletedEpoch epoch, Supplier<ParquetLayout> layout, Map<String, byte[]> uploads) {
        if (epoch.reports().stream().allMatch(report -> report.getInlineRowsCount() == 0)) {
            return List.of();
        }
        JobState job = epoch.job();
        // No member has this index, so no writer's file can have such a name.
        StagedFileNames names = new StagedFileNames(
                job.getRound(), epoch.checkpoint().getEpoch(), epoch.reports().size());
        String directory = StagedFileNames.getStagingLocation(job.getLayout().getDataLocation(), job.getUuid());
        List<StagedFile> files = new ArrayList<>();
        permits.acquireUninterruptibly();
        try {
            decodeBlocks(epoch.reports(), layout.get()).forEach((partition, blocks) -> {
                ParquetFileWriter writer = new ParquetFileWriter(layout.get());
                writer.writeBlocks(blocks);
                blocks.clear();
                EncodedFile file = writer.finishFile();
                String name = names.createName(random.nextLong());
                uploads.put(directory + name, file.content());
                files.add(file.description().toBuilder()
                        .setName(name)
                        .addAllPartition(partition)
                        .build());
            });
        } finally {
            permits.release();
        }
        return files;
    }

    private static Map<List<PartitionValue>, List<RowBlock>> decodeBlocks(List<Report> reports, ParquetLayout layout) {
        Map<List<PartitionValue>, List<RowBlock>> blocksByPartition = new LinkedHashMap<>();
        for (Report report : reports) {
            for (InlineRows rows : report.getInlineRowsList()) {
                try {
                    blocksByPartition
                            .computeIfAbsent(rows.getPartitionList(), partition -> new ArrayList<>())
                            .addAll(RowBlockCodec.decodeBlocks(rows, layout));
                } catch (IllegalArgumentException error) {
                    throw new InvalidJobException("The inline_rows of writer " + report.getWriterId() + " are invalid: "
                            + error.getMessage());
                }
            }
        }
        return blocksByPartition;
    }
}
