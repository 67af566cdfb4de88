package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.StagedFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
    /** After this much input, the open pages of all partitions are compressed. */
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private final StagingPlan plan;
    private final StagingRequest request;
    private final Map<List<@Nullable Object>, ParquetFileWriter> openFiles = new LinkedHashMap<>();
    private final List<EncodedFile> files = new ArrayList<>();
    private final EventTimeTracker eventTimes;
    private @Nullable DeadLetterWriter deadLetters;
    private final Map<Integer, Long> recordCounts = new HashMap<>();
    private final Map<Integer, Long> deadLetterCounts = new HashMap<>();
    private final BitSet truncatedSlices = new BitSet();
    private long bufferedBytes;

    private EpochEncoder(StagingPlan plan, StagingRequest request) {
        this.plan = plan;
        eventTimes = new EventTimeTracker(Instant.now(), plan.hasEventTimeZone());
        this.request = request;
    }

    /** Throws {@link BadRecordException}. */
    static EncodedEpoch encodeEpoch(StagingPlan plan, StagingRequest request) {
        EpochEncoder encoder = new EpochEncoder(plan, request);
        try (RecordCursor cursor = request.openCursor()) {
            while (cursor.next()) {
                if (!encoder.truncatedSlices.get(cursor.getSlice())) {
                    encoder.addRecord(cursor);
                }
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
        if (!truncatedSlices.get(cursor.getSlice())) {
            recordCounts.merge(cursor.getSlice(), 1L, Long::sum);
        }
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
            if (files.size() + openFiles.size() >= request.limits().maxFileCount()) {
                truncatedSlices.set(slice);
                return;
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
            eventTimes.addEventTime(slice, micros);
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
        deadLetterCounts.merge(cursor.getSlice(), 1L, Long::sum);
        deadLetters.writeRecord(cursor.getSlice(), cursor.getOffset(), rawBytes, reason);
    }

    private void finishFile(List<@Nullable Object> partition, ParquetFileWriter writer) {
        EncodedFile file = writer.finishFile();
        StagedFile description = file.description().toBuilder()
                .addAllPartition(plan.partitioner().serializePartition(partition))
                .build();
        files.add(new EncodedFile(file.content(), description));
    }

    private EncodedEpoch finishEpoch() {
        openFiles.forEach(this::finishFile);
        return new EncodedEpoch(
                files,
                deadLetters == null ? List.of() : List.of(deadLetters.finishFile()),
                eventTimes.getMaxEventTimes(),
                recordCounts,
                deadLetterCounts);
    }
}
