package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.StagedFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the records of one request in memory, as one file per partition. A record is decoded and validated completely
 * before any column receives it, so a bad record leaves no partial row.
 */
final class EpochEncoder {
    /** One file of a report is reserved for dead letters. */
    private static final int MAX_DATA_FILES = Limits.MAX_FILES_PER_REPORT - 1;

    private static final int MAX_DESCRIPTION_BYTES = Limits.MAX_MESSAGE_BYTES / 4;
    /** After this much input, the open pages of all partitions are compressed. */
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private final StagingPlan plan;
    private final StagingRequest request;
    private final Map<List<@Nullable Object>, ParquetFileWriter> openFiles = new LinkedHashMap<>();
    private final List<EncodedFile> files = new ArrayList<>();
    private final Map<Integer, Long> maxEventTimeMicros = new HashMap<>();
    private @Nullable DeadLetterWriter deadLetters;
    private int recordCount;
    private long bufferedBytes;
    private long descriptionBytes;

    private EpochEncoder(StagingPlan plan, StagingRequest request) {
        this.plan = plan;
        this.request = request;
    }

    /** Throws {@link BadRecordException} or {@link EpochTooLargeException}. */
    static EncodedEpoch encodeEpoch(StagingPlan plan, StagingRequest request) {
        EpochEncoder encoder = new EpochEncoder(plan, request);
        try (RecordCursor cursor = request.records().get()) {
            while (cursor.next()) {
                encoder.addRecord(cursor);
            }
        }
        return encoder.finishEpoch();
    }

    private void addRecord(RecordCursor cursor) {
        ByteBuffer payload = cursor.getPayload();
        byte[] bytes = payload.array();
        int start = payload.arrayOffset() + payload.position();
        int length = payload.remaining();
        RecordEncoding encoding = cursor.getEncoding();
        if (encoding == RecordEncoding.REJECTED) {
            addRejectedRecord(cursor, bytes, start, start + length);
        } else {
            try {
                RecordLimits.checkRecordSize(length);
                addRow(
                        cursor.getSlice(),
                        encoding == RecordEncoding.JSON
                                ? plan.jsonDecoder().decodeRow(bytes, start, length)
                                : plan.rowDecoder().decodeRow(bytes, start, length));
            } catch (InvalidValueException e) {
                int rawLength =
                        length > RecordLimits.MAX_RECORD_BYTES ? RecordLimits.MAX_REJECTED_PREFIX_BYTES : length;
                addBadRecord(cursor, Arrays.copyOfRange(bytes, start, start + rawLength), e.getReason());
            }
        }
        recordCount++;
        bufferedBytes += length;
        if (bufferedBytes > MAX_BUFFERED_BYTES && openFiles.size() > 1) {
            openFiles.values().forEach(ParquetFileWriter::releaseMemory);
            bufferedBytes = 0;
        }
    }

    private void addRow(int slice, @Nullable Object[] row) throws InvalidValueException {
        List<@Nullable Object> partition = plan.partitioner().computePartition(row);
        ParquetFileWriter file = openFiles.get(partition);
        if (file == null) {
            if (files.size() + openFiles.size() == MAX_DATA_FILES) {
                throw new EpochTooLargeException(recordCount, "they need more than " + MAX_DATA_FILES + " files");
            }
            file = new ParquetFileWriter(plan.parquetLayout());
            openFiles.put(partition, file);
        }
        file.writeRow(row);
        if (file.getFlushedBytes() >= plan.targetFileBytes()) {
            finishFile(partition, file);
            openFiles.remove(partition);
        }
        FieldAccessor eventTime = plan.eventTime();
        if (eventTime != null && eventTime.getValue(row) instanceof Long micros) {
            maxEventTimeMicros.merge(slice, micros, (left, right) -> left >= right ? left : right);
        }
    }

    private void addRejectedRecord(RecordCursor cursor, byte[] bytes, int start, int end) {
        int separator = start;
        while (separator < end && bytes[separator] != 0) {
            separator++;
        }
        addBadRecord(
                cursor,
                Arrays.copyOfRange(bytes, Math.min(separator + 1, end), end),
                new String(bytes, start, separator - start, StandardCharsets.UTF_8));
    }

    private void addBadRecord(RecordCursor cursor, byte[] rawBytes, String reason) {
        if (request.align().getSpec().getBadRecordPolicy() != BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER) {
            throw new BadRecordException(cursor.getSlice(), cursor.getOffset(), reason);
        }
        if (deadLetters == null) {
            deadLetters = new DeadLetterWriter(request.align(), request.epoch());
        }
        deadLetters.writeRecord(cursor.getSlice(), cursor.getOffset(), rawBytes, reason);
    }

    private void finishFile(List<@Nullable Object> partition, ParquetFileWriter writer) {
        EncodedFile file = writer.finishFile();
        StagedFile description = file.description().toBuilder()
                .addAllPartition(plan.partitioner().serializePartition(partition))
                .build();
        files.add(new EncodedFile(file.content(), description));
        descriptionBytes += description.getSerializedSize();
    }

    private EncodedEpoch finishEpoch() {
        openFiles.forEach(this::finishFile);
        if (descriptionBytes > MAX_DESCRIPTION_BYTES && files.size() > 1) {
            throw new EpochTooLargeException(
                    recordCount / 2, "their files' statistics exceed " + MAX_DESCRIPTION_BYTES + " bytes");
        }
        return new EncodedEpoch(
                files, deadLetters == null ? List.of() : List.of(deadLetters.finishFile()), maxEventTimeMicros);
    }
}
