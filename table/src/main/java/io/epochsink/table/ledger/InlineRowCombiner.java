package io.epochsink.table.ledger;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.InlineFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.ReportSizes;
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
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Encodes the inline rows of an epoch's reports as one data file for each partition. It is thread-safe.
 *
 * <p>A report reserves its {@code uncompressed_bytes} for these files. With few rows of many columns, their footers and
 * statistics take many times as much, so no file is retained and the statistics are trimmed.
 */
final class InlineRowCombiner {
    private static final long MIN_STATISTICS_HEAP_BYTES = 2 << 20;

    private record Part(String writerId, InlineRows rows) {}

    /** Only a thread that holds a permit has uncompressed rows in memory. No upload holds one. */
    private final Semaphore permits =
            new Semaphore(Math.min(4, Runtime.getRuntime().availableProcessors()), true);

    private final SecureRandom random = new SecureRandom();

    /** Passes the location and the content of each file to {@code uploader}, which may block, and returns the descriptions. */
    List<StagedFile> encodeFiles(
            CompletedEpoch epoch, Supplier<ParquetLayout> layout, BiConsumer<String, byte[]> uploader) {
        Map<List<PartitionValue>, List<Part>> partsByPartition = new LinkedHashMap<>();
        long reservedBytes = 0;
        for (Report report : epoch.reports()) {
            for (InlineRows rows : report.getInlineRowsList()) {
                partsByPartition
                        .computeIfAbsent(rows.getPartitionList(), partition -> new ArrayList<>())
                        .add(new Part(report.getWriterId(), rows));
                reservedBytes += rows.getUncompressedBytes();
            }
        }
        JobState job = epoch.job();
        // No member has this index, so no writer's file can have such a name.
        StagedFileNames names = new StagedFileNames(
                job.getRound(), epoch.checkpoint().getEpoch(), epoch.reports().size());
        String directory = StagedFileNames.getStagingLocation(job.getLayout().getDataLocation(), job.getUuid());
        long statisticsBytes = Math.max(MIN_STATISTICS_HEAP_BYTES, reservedBytes / 2);
        List<StagedFile> files = new ArrayList<>();
        for (Map.Entry<List<PartitionValue>, List<Part>> partition : partsByPartition.entrySet()) {
            EncodedFile file = encodeFile(partition.getValue(), layout.get());
            String name = names.createName(random.nextLong());
            uploader.accept(directory + name, file.content());
            files.add(
                    ReportSizes.trimStatistics(file.description(), statisticsBytes / partsByPartition.size())
                            .toBuilder()
                            .setName(name)
                            .addAllPartition(partition.getKey())
                            .build());
        }
        return files;
    }

    private EncodedFile encodeFile(List<Part> parts, ParquetLayout layout) {
        permits.acquireUninterruptibly();
        try {
            InlineFileWriter writer = new InlineFileWriter(layout);
            for (Part part : parts) {
                try {
                    writer.addRows(part.rows());
                } catch (IllegalArgumentException error) {
                    throw new InvalidJobException(
                            "The inline_rows of writer " + part.writerId() + " are invalid: " + error.getMessage());
                }
            }
            return writer.finishFile();
        } finally {
            permits.release();
        }
    }
}
