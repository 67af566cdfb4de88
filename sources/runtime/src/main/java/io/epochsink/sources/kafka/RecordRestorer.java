package io.epochsink.sources.kafka;

import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.SourceException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Rebuilds the Kafka record of a dead letter, which holds its value and position but no key, headers or timestamp. */
public final class RecordRestorer implements AutoCloseable {
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final Set<ColumnMapping.Origin> FETCHED_ORIGINS =
            Set.of(ColumnMapping.Origin.KEY, ColumnMapping.Origin.HEADER, ColumnMapping.Origin.TIMESTAMP);

    private final KafkaOptions options;
    /** Null if the job maps nothing that only Kafka has. */
    private final @Nullable FetchClient client;

    /** The records of the latest fetch, which are valid until the next one. */
    private final Map<Long, ConsumerRecord<ByteBuffer, ByteBuffer>> fetchedRecords = new HashMap<>();

    private @Nullable TopicPartition fetchedPartition;

    public RecordRestorer(KafkaOptions options, Map<String, String> clientProperties) {
        this.options = options;
        boolean needsKafka = options.format().listMetadataMappings().stream()
                .anyMatch(mapping -> FETCHED_ORIGINS.contains(mapping.origin()));
        client = needsKafka ? createClient(options, new ClientProperties(clientProperties)) : null;
    }

    /** Returns nothing if the job's mapping needs the record, and Kafka no longer has it. */
    public Optional<ConsumerRecord<ByteBuffer, ByteBuffer>> restoreRecord(
            String sliceName, long offset, ByteBuffer value) {
        TopicPartition partition = PartitionSlice.parseSliceName(options.topics(), sliceName);
        if (client == null) {
            return Optional.of(new ConsumerRecord<>(partition.topic(), partition.partition(), offset, null, value));
        }
        if (!partition.equals(fetchedPartition) || !fetchedRecords.containsKey(offset)) {
            fetchRecords(client, partition, offset);
        }
        return Optional.ofNullable(fetchedRecords.get(offset)).filter(record -> endsWith(value, record.value()));
    }

    /** A dead letter has a schema id before its value if the record had that id in a header. */
    private static boolean endsWith(ByteBuffer rawBytes, @Nullable ByteBuffer value) {
        return value != null
                && value.remaining() <= rawBytes.remaining()
                && rawBytes.slice(rawBytes.limit() - value.remaining(), value.remaining())
                        .equals(value);
    }

    @Override
    public void close() {
        if (client != null) {
            client.close();
        }
    }

    private void fetchRecords(FetchClient source, TopicPartition partition, long offset) {
        fetchedRecords.clear();
        fetchedPartition = null;
        source.seek(partition, new OffsetAndMetadata(offset), new FetchPosition.Listener() {
            @Override
            public void onRecords(PartitionRecords records, Uuid topicId) {
                while (!records.isExhausted() && records.getRetainedBytes() < MAX_RETAINED_BYTES) {
                    ConsumerRecord<ByteBuffer, ByteBuffer> record = records.readRecord();
                    if (record != null) {
                        fetchedRecords.put(record.offset(), record);
                    }
                }
                fetchedPartition = partition;
            }

            @Override
            public void onError(KafkaException error, Uuid topicId) {
                if (!(error instanceof OffsetOutOfRangeException)) {
                    throw error;
                }
                fetchedPartition = partition;
            }
        });
        long deadlineNanos = System.nanoTime() + FETCH_TIMEOUT.toNanos();
        while (fetchedPartition == null && System.nanoTime() - deadlineNanos < 0) {
            source.pollOrThrow(POLL_TIMEOUT);
        }
        source.removePartition(partition);
        if (fetchedPartition == null) {
            throw new SourceException("Kafka partition " + partition + " does not deliver offset " + offset);
        }
    }

    private static FetchClient createClient(KafkaOptions options, ClientProperties properties) {
        Map<String, Object> config =
                properties.createConsumerConfig(properties.resolveBootstrapServers(options.bootstrapServers()));
        config.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1);
        config.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, PartitionFetcher.MAX_FETCH_BYTES);
        return new FetchClient(config, null);
    }
}
