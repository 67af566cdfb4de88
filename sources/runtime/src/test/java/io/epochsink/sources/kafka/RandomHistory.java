package io.epochsink.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.epochsink.kafkabroker.KafkaBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Writes a seeded history to a topic on the brokers 1 to 3: every codec, interleaved transactions, and leader changes. */
final class RandomHistory implements AutoCloseable {
    static final int PARTITION_COUNT = 3;

    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int KEY_COUNT = 150;

    private final Admin admin;
    private final String topic;
    private final Random random;
    private final List<Producer<byte[], byte[]>> plainProducers = new ArrayList<>();
    private final List<Producer<byte[], byte[]>> transactionalProducers = new ArrayList<>();
    private final Set<Producer<byte[], byte[]>> openTransactions = new HashSet<>();

    RandomHistory(KafkaBroker broker, String topic, long seed) {
        this.admin = broker.getAdmin();
        this.topic = topic;
        random = new Random(seed);
        for (String codec : CODECS) {
            plainProducers.add(createProducer(broker, codec, "enable.idempotence", random.nextBoolean()));
            transactionalProducers.add(createProducer(broker, codec, "transactional.id", topic + codec));
        }
        transactionalProducers.forEach(Producer::initTransactions);
    }

    /** Leaves no transaction open. */
    void runSteps(int stepCount) throws ExecutionException, InterruptedException {
        for (int step = 0; step < stepCount; step++) {
            Producer<byte[], byte[]> transactional = chooseItem(transactionalProducers);
            if (step % 30 == 15) {
                moveLeader(new TopicPartition(topic, random.nextInt(PARTITION_COUNT)));
            } else if (random.nextInt(3) == 0) {
                sendRecords(chooseItem(plainProducers));
            } else if (openTransactions.contains(transactional) && random.nextBoolean()) {
                endTransaction(transactional);
            } else {
                if (openTransactions.add(transactional)) {
                    transactional.beginTransaction();
                }
                sendRecords(transactional);
            }
        }
        transactionalProducers.stream().filter(openTransactions::contains).forEach(this::endTransaction);
    }

    @Override
    public void close() {
        plainProducers.forEach(producer -> producer.close(Duration.ZERO));
        transactionalProducers.forEach(producer -> producer.close(Duration.ZERO));
    }

    private void endTransaction(Producer<byte[], byte[]> producer) {
        openTransactions.remove(producer);
        if (random.nextBoolean()) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private void sendRecords(Producer<byte[], byte[]> producer) throws ExecutionException, InterruptedException {
        List<Future<?>> results = new ArrayList<>();
        for (int count = 1 + random.nextInt(1 << random.nextInt(8)); count > 0; count--) {
            ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                    topic,
                    random.nextInt(PARTITION_COUNT),
                    System.currentTimeMillis() - random.nextInt(100_000),
                    "k".repeat(random.nextInt(KEY_COUNT)).getBytes(UTF_8),
                    createBytes(random.nextInt(50) == 0 ? 200_000 : 1_000));
            for (int headerCount = random.nextInt(4); headerCount > 0; headerCount--) {
                record.headers().add(chooseItem(RecordSummary.HEADER_NAMES), createBytes(8));
            }
            results.add(producer.send(record));
        }
        producer.flush();
        for (Future<?> result : results) {
            result.get();
        }
    }

    private byte @Nullable [] createBytes(int maxLength) {
        if (random.nextInt(20) == 0) {
            return null;
        }
        byte[] bytes = new byte[random.nextInt(maxLength)];
        random.nextBytes(bytes);
        return bytes;
    }

    private void moveLeader(TopicPartition partition) throws ExecutionException, InterruptedException {
        int oldLeaderId = fetchLeaderId(partition);
        List<Integer> replicas = new ArrayList<>(List.of(1, 2, 3));
        Collections.rotate(replicas, -oldLeaderId - random.nextInt(2));
        admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
                .all()
                .get();
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                    .partitions()
                    .get();
            return fetchLeaderId(partition) == replicas.get(0);
        });
    }

    private int fetchLeaderId(TopicPartition partition) throws ExecutionException, InterruptedException {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next()
                .partitions()
                .get(partition.partition())
                .leader()
                .id();
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private Producer<byte[], byte[]> createProducer(KafkaBroker broker, String codec, String key, Object value) {
        Map<String, Object> config = new HashMap<>(Map.of(key, value));
        config.put("bootstrap.servers", broker.getBootstrapServers());
        config.put("compression.type", codec);
        config.put("batch.size", 1 << (8 + random.nextInt(11)));
        config.put("transaction.timeout.ms", 600_000);
        config.put("retry.backoff.ms", 10);
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
