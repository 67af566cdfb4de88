package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.pollUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochsink.kafkabroker.BrokerCertificate;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@link FetchClient} reads what Kafka's own consumer reads from three real brokers. The system property {@code
 * kafka.seedOffset} is added to each seed. Broker 1 has a SASL_SSL listener, 2 one with SASL_PLAINTEXT, and 3 one with SSL.
 */
class FetchClientDifferentialTest {
    private static final String PASSWORD = "test-password";
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final List<KafkaBroker> BROKERS = new ArrayList<>();
    private static final List<String> SECURE_PROTOCOLS = List.of("SASL_SSL", "SASL_PLAINTEXT", "SSL");

    private static BrokerCertificate certificate;

    /** The records of one read, and the class of the error that has ended it, if any. */
    private record Outcome(List<RecordSummary> records, Optional<Class<?>> error) {}

    @BeforeAll
    static void startBrokers(@TempDir Path directory) throws Exception {
        certificate = BrokerCertificate.createCertificate(directory);
        BROKERS.add(KafkaBroker.start(directory.resolve("1"), createBrokerSettings(1)));
        for (int id = 2; id <= 3; id++) {
            BROKERS.add(BROKERS.get(0).startPeer(directory.resolve("" + id), id, createBrokerSettings(id)));
        }
    }

    @AfterAll
    static void stopBrokers() {
        BROKERS.forEach(KafkaBroker::close);
    }

    /** The client reads while the history is written, and stops and seeks at random as it does for a full log. So does a whole source. */
    @ParameterizedTest
    @CsvSource({"1, '', CreateTime", "2, rack-2, CreateTime", "3, rack-3, LogAppendTime"})
    void readsALiveHistory(long baseSeed, String rack, String timestampType) throws Exception {
        long seed = baseSeed + Long.getLong("kafka.seedOffset", 0);
        Random random = new Random(seed);
        List<TopicPartition> partitions = createTopic(seed, Map.of("message.timestamp.type", timestampType));
        Map<String, Object> config = createConfig(random);
        config.put("client.rack", rack);
        try (FetchClient client =
                        new FetchClient(config, new ResponseMemory(4 << 20, 64 << 20).createAccount(1 << 20));
                KafkaFixture kafka = new KafkaFixture(BROKERS.get(0), Maps.transformValues(config, String::valueOf));
                RandomHistory history =
                        new RandomHistory(BROKERS.get(0), partitions.get(0).topic(), seed)) {
            List<Reader> readers = partitions.stream()
                    .map(partition -> new Reader(client, partition, new OffsetAndMetadata(0), random))
                    .toList();
            FakeWriter writer = new FakeWriter();
            Source source = kafka.openSource(
                    "job-" + seed, KafkaFixture.parseOptions(partitions.get(0).topic(), ""));
            List<FakeSliceWriter> slices = writer.discoverSlices(source, partitions.size());
            writer.assignSlices(source, slices);
            FutureTask<Boolean> producer = new FutureTask<>(() -> {
                history.runSteps(200);
                return true;
            });
            new Thread(producer).start();
            pollUntil(client, () -> {
                slices.forEach(slice -> slice.setCapacity(slice.getRecords().size() + random.nextInt(20)));
                return producer.isDone();
            });
            producer.get();
            slices.forEach(slice -> slice.setCapacity(Integer.MAX_VALUE));

            for (Reader reader : readers) {
                long endOffset = fetchEndOffset(reader.partition);
                pollUntil(client, () -> reader.isFinished(endOffset));
                Outcome expected = consumeRecords(reader.partition, new OffsetAndMetadata(0), endOffset);
                assertThat(expected.records).hasSizeGreaterThan(100);
                assertThat(reader.getOutcome()).isEqualTo(expected);

                FakeSliceWriter slice = slices.get(reader.partition.partition());
                FakeWriter.waitUntil(() -> slice.getNextOffset() >= endOffset
                        || !writer.getFailures().isEmpty());
                assertThat(writer.getFailures()).isEmpty();
                assertThat(slice.getRefusalCount()).isPositive();
                assertThat(Lists.transform(slice.getRecords(), FakeSliceWriter.Appended::offset))
                        .isEqualTo(Lists.transform(expected.records, RecordSummary::offset));
            }
            if (!rack.isEmpty()) {
                checkFollowerFetch(config, partitions, Integer.parseInt(rack.substring("rack-".length())));
            }
        }
        compareRandomSeeks(partitions, random);
    }

    @ParameterizedTest
    @CsvSource({"4", "5"})
    void readsACompactedHistory(long baseSeed) throws Exception {
        long seed = baseSeed + Long.getLong("kafka.seedOffset", 0);
        List<TopicPartition> partitions = createTopic(
                seed,
                Map.of(
                        "cleanup.policy", "compact",
                        "segment.ms", "100",
                        "min.cleanable.dirty.ratio", "0",
                        "delete.retention.ms", "100",
                        "message.timestamp.type", "LogAppendTime"));
        try (RandomHistory history =
                new RandomHistory(BROKERS.get(0), partitions.get(0).topic(), seed)) {
            history.runSteps(200);
        }
        for (TopicPartition partition : partitions) {
            long endOffset = fetchEndOffset(partition);
            // Only compaction removes a plain producer's records, so it has run if half of all offsets are holes.
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> consumeRecords(partition, new OffsetAndMetadata(0), endOffset)
                                    .records
                                    .size()
                            < endOffset / 2);
        }
        BROKERS.get(0)
                .getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(
                                ConfigResource.Type.TOPIC, partitions.get(0).topic()),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET))))
                .all()
                .get();

        compareRandomSeeks(partitions, new Random(seed));
    }

    /**
     * The broker ends each SASL session after 1.5 s, so the client authenticates again between fetches. It is a cluster of its
     * own, because the client may ask any broker for metadata, and the shared brokers have different protocols.
     */
    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void readsThroughASecureListener(int brokerId, @TempDir Path directory) throws Exception {
        try (KafkaBroker broker = KafkaBroker.start(directory, createBrokerSettings(brokerId));
                KafkaFixture kafka = new KafkaFixture(broker, Map.of())) {
            TopicPartition partition = new TopicPartition(kafka.topic, 0);
            broker.createTopic(new NewTopic(kafka.topic, 1, (short) 1));
            Random random = new Random(brokerId);
            Map<String, Object> config = createConfig(random);
            config.putAll(certificate.getClientSettings(SECURE_PROTOCOLS.get(brokerId - 1)));
            config.put("bootstrap.servers", broker.getSecureBootstrapServers());
            config.put("sasl.mechanism", "PLAIN");
            config.put("sasl.jaas.config", LOGIN_MODULE + "username=\"sink\" password=\"" + PASSWORD + "\";");
            try (FetchClient client =
                            new FetchClient(config, new ResponseMemory(4 << 20, 64 << 20).createAccount(1 << 20));
                    var producer = kafka.openProducer(Map.of())) {
                Reader reader = new Reader(client, partition, new OffsetAndMetadata(0), random);
                long deadlineNanos = System.nanoTime() + Duration.ofSeconds(4).toNanos();
                int sentCount = 0;
                while (sentCount < 10 || System.nanoTime() - deadlineNanos < 0) {
                    int recordCount = ++sentCount;
                    kafka.sendValues(producer, 0, "key", List.of("x".repeat(random.nextInt(600_000))));
                    pollUntil(client, () -> reader.isFinished(recordCount));
                    assertThat(reader.error).isEmpty();
                }

                assertThat(reader.getOutcome())
                        .isEqualTo(consumeRecords(broker, partition, new OffsetAndMetadata(0), sentCount));
            }
        }
    }

    /** A position with a leader epoch that ends before it is what a truncation leaves. */
    private static void compareRandomSeeks(List<TopicPartition> partitions, Random random) throws Exception {
        List<Optional<Class<?>>> errors = new ArrayList<>();
        for (int index = 0; index < 18; index++) {
            TopicPartition partition = partitions.get(index % partitions.size());
            long endOffset = fetchEndOffset(partition);
            OffsetAndMetadata start = new OffsetAndMetadata(
                    index < 3 ? 0 : index < 6 ? endOffset + 1_000 : random.nextLong(endOffset),
                    random.nextBoolean() || index == 3 ? Optional.of(random.nextInt(3)) : Optional.empty(),
                    "");
            Outcome before;
            Outcome actual;
            // A cleaner that was running when the policy changed can still replace a segment.
            do {
                before = consumeRecords(partition, start, endOffset);
                actual = fetchRecords(partition, start, endOffset, random);
            } while (!actual.equals(before) && !before.equals(consumeRecords(partition, start, endOffset)));
            assertThat(actual).as("%s from %s", partition, start).isEqualTo(before);
            errors.add(actual.error);
        }
        assertThat(errors).contains(Optional.empty(), Optional.of(LogTruncationException.class));
    }

    /** Each partition is read from the broker of the client's rack, whichever its leader is. */
    private static void checkFollowerFetch(Map<String, Object> config, List<TopicPartition> partitions, int brokerId) {
        try (FetchClient client = new FetchClient(config, null)) {
            partitions.forEach(partition -> client.seek(partition, new OffsetAndMetadata(0), (records, topicId) -> {}));
            pollUntil(
                    client, () -> partitions.stream().allMatch(partition -> client.getBrokerId(partition) == brokerId));
        }
    }

    private static Outcome fetchRecords(
            TopicPartition partition, OffsetAndMetadata start, long endOffset, Random random) {
        try (FetchClient client = new FetchClient(createConfig(random), null)) {
            Reader reader = new Reader(client, partition, start, random);
            pollUntil(client, () -> reader.isFinished(endOffset));
            return reader.getOutcome();
        }
    }

    private static Outcome consumeRecords(TopicPartition partition, OffsetAndMetadata start, long endOffset) {
        return consumeRecords(BROKERS.get(0), partition, start, endOffset);
    }

    private static Outcome consumeRecords(
            KafkaBroker broker, TopicPartition partition, OffsetAndMetadata start, long endOffset) {
        List<RecordSummary> records = new ArrayList<>();
        KafkaConsumer<ByteBuffer, ByteBuffer> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        broker.getBootstrapServers(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "none",
                        "enable.metrics.push",
                        false),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer());
        try {
            consumer.assign(List.of(partition));
            consumer.seek(partition, start);
            await().atMost(Duration.ofMinutes(2))
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        consumer.poll(Duration.ofMillis(20))
                                .forEach(record -> records.add(RecordSummary.fromRecord(record)));
                        return hasReachedEnd(start.offset(), consumer.position(partition), endOffset);
                    });
            return new Outcome(records, Optional.empty());
        } catch (KafkaException e) {
            return new Outcome(records, Optional.of(e.getClass()));
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Returns the end of the partition once the marker of each transaction is before it. */
    private static long fetchEndOffset(TopicPartition partition) throws ExecutionException, InterruptedException {
        await().atMost(Duration.ofMinutes(2))
                .pollDelay(Duration.ZERO)
                .until(() -> fetchLatestOffset(partition, IsolationLevel.READ_COMMITTED)
                        == fetchLatestOffset(partition, IsolationLevel.READ_UNCOMMITTED));
        return fetchLatestOffset(partition, IsolationLevel.READ_COMMITTED);
    }

    private static long fetchLatestOffset(TopicPartition partition, IsolationLevel isolation)
            throws ExecutionException, InterruptedException {
        return BROKERS.get(0)
                .getAdmin()
                .listOffsets(Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolation))
                .partitionResult(partition)
                .get()
                .offset();
    }

    /** A coordinator that retries can write another marker at the end. A start beyond the end must fail. */
    private static boolean hasReachedEnd(long startOffset, long position, long endOffset) {
        return position >= endOffset && startOffset <= endOffset;
    }

    private static List<TopicPartition> createTopic(long seed, Map<String, String> settings) throws Exception {
        String topic = "history-" + seed + "-";
        BROKERS.get(0).createTopic(new NewTopic(topic, RandomHistory.PARTITION_COUNT, (short) 3).configs(settings));
        return IntStream.range(0, RandomHistory.PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    private static Map<String, Object> createConfig(Random random) {
        Map<String, Object> config = new ClientProperties(Map.of())
                .createConsumerConfig(BROKERS.get(0).getBootstrapServers());
        config.put("fetch.max.bytes", 1 << (12 + random.nextInt(10)));
        config.put("max.partition.fetch.bytes", 1 << (10 + random.nextInt(12)));
        if (random.nextBoolean()) {
            config.put("fetch.max.wait.ms", 5);
        }
        return config;
    }

    private static Map<String, String> createBrokerSettings(int id) {
        Map<String, String> settings = new HashMap<>(certificate.getBrokerSettings(SECURE_PROTOCOLS.get(id - 1)));
        settings.put("broker.rack", "rack-" + id);
        settings.put("replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector");
        settings.put("auto.leader.rebalance.enable", "false");
        settings.put("log.cleaner.backoff.ms", "100");
        settings.put("replica.fetch.backoff.ms", "50");
        settings.put("broker.session.timeout.ms", "120000");
        // Broker 3 serves every fetch without a session.
        settings.put("max.incremental.fetch.session.cache.slots", id == 3 ? "0" : "1000");
        settings.put("sasl.enabled.mechanisms", "PLAIN");
        settings.put("connections.max.reauth.ms", "1500");
        settings.put("listener.name.secure.plain.sasl.jaas.config", LOGIN_MODULE + "user_sink=\"" + PASSWORD + "\";");
        return settings;
    }

    /** Collects the records of one partition. It sometimes abandons a response, and seeks to its next record. */
    private static final class Reader implements FetchPosition.Listener {
        final TopicPartition partition;
        final List<RecordSummary> records = new ArrayList<>();
        Optional<Class<?>> error = Optional.empty();

        private final FetchClient client;
        private final Random random;
        private final long startOffset;
        private long nextOffset;

        Reader(FetchClient client, TopicPartition partition, OffsetAndMetadata start, Random random) {
            this.client = client;
            this.partition = partition;
            this.random = random;
            startOffset = start.offset();
            nextOffset = startOffset;
            client.seek(partition, start, this);
        }

        boolean isFinished(long endOffset) {
            return hasReachedEnd(startOffset, nextOffset, endOffset) || error.isPresent();
        }

        Outcome getOutcome() {
            return new Outcome(records, error);
        }

        @Override
        public void onRecords(PartitionRecords fetched, Uuid topicId) {
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> retained = new ArrayList<>();
            boolean isAbandoned = false;
            while (!isAbandoned && !fetched.isExhausted()) {
                Optional.ofNullable(fetched.readRecord()).ifPresent(retained::add);
                isAbandoned = random.nextInt(100) == 0;
                if (isAbandoned || fetched.isExhausted() || random.nextInt(20) == 0) {
                    retained.forEach(record -> records.add(RecordSummary.fromRecord(record)));
                    retained.clear();
                    fetched.recycleRecords();
                }
            }
            nextOffset = fetched.getNextOffset();
            if (isAbandoned) {
                client.seek(partition, new OffsetAndMetadata(nextOffset, fetched.getLeaderEpoch(), ""), this);
            }
        }

        @Override
        public void onError(KafkaException failure, Uuid topicId) {
            error = Optional.of(failure.getClass());
            client.removePartition(partition);
        }
    }
}
