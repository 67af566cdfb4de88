package io.epochsink.sources.kafka;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** Everything that the source uses of a record, as a value that outlives the record's buffer. */
record RecordSummary(
        long offset,
        long timestamp,
        TimestampType timestampType,
        Optional<Integer> leaderEpoch,
        String keyHash,
        String valueHash,
        List<String> headers) {
    static final List<String> HEADER_NAMES = List.of("", "origin", "région");

    static RecordSummary fromRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return new RecordSummary(
                record.offset(),
                record.timestamp(),
                record.timestampType(),
                record.leaderEpoch(),
                hashBytes(record.key()),
                hashBytes(record.value()),
                HEADER_NAMES.stream()
                        .map(name -> formatHeader(record.headers().lastHeader(name)))
                        .toList());
    }

    private static String hashBytes(@Nullable ByteBuffer bytes) {
        return bytes == null
                ? "null"
                : Hashing.murmur3_128().hashBytes(bytes.duplicate()).toString();
    }

    private static String formatHeader(@Nullable Header header) {
        return header == null ? "absent" : Arrays.toString(header.value());
    }
}
