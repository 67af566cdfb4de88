package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.sources.kafka.KafkaFixture.pollUntil;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.network.KafkaChannel;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the input nor the number of jobs, present or past, raises the memory of the consumers without a limit. */
class KafkaMemoryTest extends SingleBrokerTest {
    private static final int MIB = 1 << 20;

    private final List<ConsumerRecord<ByteBuffer, ByteBuffer>> fetchedRecords = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip"})
    void manyHeadersAreFoundWithoutAnObjectForEach(String codec) throws Exception {
        kafka.createTopic(1);
        try (Producer<String, String> producer = kafka.openProducer(Map.of("compression.type", codec))) {
            ProducerRecord<String, String> record = new ProducerRecord<>(kafka.topic, "key", "value");
            record.headers().add("origin", "first".getBytes(UTF_8));
            IntStream.range(0, 100_000).forEach(index -> record.headers().add("x", null));
            record.headers().add("origin", "last".getBytes(UTF_8)).add("empty", new byte[0]);
            producer.send(record).get();
        }
        try (FetchClient client = createClient(null)) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = fetchRecord(client);

            assertThat(record.headers().toArray()).isEmpty();
            assertThat(UTF_8.decode(record.key()) + "=" + UTF_8.decode(record.value()))
                    .isEqualTo("key=value");
            Headers headers = record.headers();
            assertThat(headers.lastHeader("origin").value()).asString(UTF_8).isEqualTo("last");
            assertThat(headers.lastHeader("empty").value()).isEmpty();
            assertThat(headers.lastHeader("x").value()).isNull();
            assertThat(headers.lastHeader("absent")).isNull();
        }
    }

    @Test
    void responseWaitsUntilAnotherConsumerHasReleasedTheSharedMemory() throws Exception {
        kafka.createTopic(1);
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            kafka.sendValues(producer, 0, "key", List.of("x".repeat(900_000)));
        }
        ResponseMemory memory = new ResponseMemory(MIB / 2, 2 * MIB);
        ResponseMemory.Account secondAccount = memory.createAccount(0);
        AtomicBoolean hasSecondWaited = new AtomicBoolean();
        try (FetchClient first = createClient(memory.createAccount(0));
                FetchClient second = createClient(secondAccount)) {
            first.seek(new TopicPartition(kafka.topic, 0), new OffsetAndMetadata(0), (records, topicId) -> {
                pollUntil(second, () -> secondAccount.isOutOfMemory() || !fetchedRecords.isEmpty());
                assertThat(fetchedRecords).isEmpty();
                hasSecondWaited.set(true);
            });
            pollUntil(first, hasSecondWaited::get);

            assertThat(fetchRecord(second).serializedValueSize()).isEqualTo(900_000);
        }
    }

    @Test
    void sharedMemoryIsGrantedInOrderOfArrivalAndNeverAboveTheLimit() {
        ResponseMemory memory = new ResponseMemory(8 * MIB, 16 * MIB);
        ResponseMemory.Account small = memory.createAccount(MIB);
        ResponseMemory.Account large = memory.createAccount(MIB);
        ByteBuffer first = requireNonNull(small.tryAllocate(4 * MIB));
        assertThat(large.tryAllocate(8 * MIB)).isNull();
        assertThat(small.tryAllocate(4 * MIB)).isNull();
        assertThat(small.tryAllocate(MIB)).isNotNull();

        small.release(first);
        assertThat(small.tryAllocate(4 * MIB)).isNull();
        assertThat(large.tryAllocate(8 * MIB)).isNotNull();
        assertThatThrownBy(() -> large.tryAllocate(17 * MIB)).isInstanceOf(InvalidReceiveException.class);
        assertThat(large.getRefusedSize()).isEqualTo(17 * MIB);
    }

    @Test
    @SuppressWarnings("ByteBufferBackingArray") // The array only identifies an allocation.
    void releasedArrayIsReusedOrMakesRoomForALargerOne() {
        ResponseMemory memory = new ResponseMemory(4 * MIB, 16 * MIB);
        assertThat(memory.createAccount(0).tryAllocate(2 * MIB)).isNotNull();
        ResponseMemory.Account account = memory.createAccount(2 * MIB);
        ByteBuffer first = requireNonNull(account.tryAllocate(MIB));
        assertThat(account.tryAllocate(MIB)).isNull();

        account.release(first);
        ByteBuffer second = requireNonNull(account.tryAllocate(MIB + 1));
        assertThat(second.array()).isSameAs(first.array());
        assertThat(second.remaining()).isEqualTo(MIB + 1);

        account.release(second);
        assertThat(account.tryAllocate(2 * MIB)).isNotNull();
    }

    @Test
    void responseAboveTheLimitFailsOnlyTheTopicThatHasIt() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 1));
        TopicPartition oversized = new TopicPartition(kafka.topic + "-oversized", 0);
        broker.createTopic(oversized.topic(), 1, Map.of());
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            producer.send(new ProducerRecord<>(oversized.topic(), "x".repeat(900_000)))
                    .get();
        }
        List<KafkaException> errors = new ArrayList<>();
        try (FetchClient client = createClient(new ResponseMemory(MIB, MIB / 2).createAccount(MIB))) {
            client.seek(oversized, new OffsetAndMetadata(0), new FetchPosition.Listener() {
                @Override
                public void onRecords(PartitionRecords records, Uuid topicId) {
                    throw new AssertionError("A response above the limit was read");
                }

                @Override
                public void onError(KafkaException error, Uuid topicId) {
                    errors.add(error);
                }
            });

            pollUntil(client, () -> errors.size() >= 3 && !fetchedRecords.isEmpty());
        }

        assertThat(errors).allMatch(error -> String.valueOf(error.getMessage()).contains("raise the heap"));
        assertThat(fetchedRecords).hasSize(1);
    }

    @Test
    void fetchSizeFollowsFromTheConsumersShareUnlessItIsSet() {
        String key = "fetch.max.bytes";
        Map<String, Object> defaultConfig =
                new ClientProperties(Map.of()).createConsumerConfig(broker.getBootstrapServers());
        Map<String, Object> explicitConfig =
                new ClientProperties(Map.of(key, "5000000")).createConsumerConfig(broker.getBootstrapServers());

        assertThat(PartitionFetcher.limitFetchBytes(defaultConfig, MIB, 3)).containsEntry(key, MIB / 8);
        assertThat(PartitionFetcher.limitFetchBytes(defaultConfig, 256 * MIB, 3))
                .containsEntry(key, 4 * MIB);
        assertThat(PartitionFetcher.limitFetchBytes(explicitConfig, MIB, 3)).containsEntry(key, "5000000");
    }

    @Test
    void eachSizeClassHasItsOwnLimit() {
        ResponseMemory memory = new ResponseMemory(4 * MIB, 16 * MIB);
        for (int size : List.of(8 * MIB, 4 * MIB, 2 * MIB)) {
            assertThat(memory.createAccount(0).tryAllocate(size)).isNotNull();
            assertThat(memory.createAccount(0).tryAllocate(size)).isNull();
        }
    }

    @Test
    void incompleteResponseDelaysNoResponseOfItsSizeClass() {
        ResponseMemory memory = new ResponseMemory(4 * MIB, 64 * MIB);
        assertThat(memory.createAccount(0).tryAllocate(5 * MIB)).isNotNull();

        ByteBuffer buffer = memory.createAccount(0).tryAllocate(5 * MIB);

        KnownIssue.expectFailure(
                "Large Kafka responses arrive slowly", () -> assertThat(buffer).isNotNull());
    }

    @Test
    void channelThatGetsMemoryWhileMutedIsReadAgain() throws Exception {
        kafka.createTopic(1);
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            kafka.sendValues(producer, 0, "key", List.of("x".repeat(900_000)));
        }
        ResponseMemory memory = new ResponseMemory(MIB / 2, 2 * MIB);
        ResponseMemory.Account otherAccount = memory.createAccount(0);
        assertThat(otherAccount.tryAllocate(MIB)).isNotNull();
        ResponseMemory.Account account = memory.createAccount(0);
        try (FetchClient client = createClient(account)) {
            pollUntil(client, account::isOutOfMemory);
            KafkaChannel channel = client.getConnections().listChannels().stream()
                    .filter(KafkaChannel::isMuted)
                    .findFirst()
                    .orElseThrow();

            // The selector reads a muted channel like this if TLS has buffered bytes.
            otherAccount.releaseAll();
            channel.read();
            client.pollOrThrow(Duration.ZERO);

            assertThat(channel.isMuted()).isFalse();
            assertThat(fetchRecord(client).serializedValueSize()).isEqualTo(900_000);
        }
    }

    @Test
    void jobsOfOneTopicReadLargeBatchesAndReleaseTheirConsumers() throws Exception {
        kafka.createTopic(1);
        List<String> values = Collections.nCopies(3, "x".repeat(900_000));
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            kafka.sendValues(producer, 0, "key", values);
        }
        List<Source> sources = new ArrayList<>();
        List<FakeSliceWriter> slices = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            FakeWriter jobWriter = new FakeWriter();
            sources.add(kafka.openSource("job" + index, false, false));
            slices.addAll(jobWriter.discoverSlices(sources.get(index), 1));
            jobWriter.assignSlices(sources.get(index), List.of(slices.get(index)));
        }
        slices.forEach(slice -> waitUntil(() -> slice.getNextOffset() == values.size()));
        assertThat(slices).allMatch(slice -> slice.getTexts().equals(values));

        sources.subList(1, sources.size()).forEach(Source::close);
        await().until(KafkaMemoryTest::countFetcherThreads, count -> count <= 2);
        kafka.produceValues(0, createValues(0, 1));
        waitUntil(() -> slices.get(0).getNextOffset() == values.size() + 1);
    }

    private static long countFetcherThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("kafka-fetcher"))
                .count();
    }

    /** The client reads partition 0 into {@link #fetchedRecords}. */
    private FetchClient createClient(ResponseMemory.@Nullable Account memory) {
        FetchClient client = new FetchClient(
                new ClientProperties(Map.of()).createConsumerConfig(broker.getBootstrapServers()), memory);
        client.seek(
                new TopicPartition(kafka.topic, 0),
                new OffsetAndMetadata(0),
                (records, topicId) -> Stream.generate(records::readRecord)
                        .takeWhile(Objects::nonNull)
                        .forEach(fetchedRecords::add));
        return client;
    }

    private ConsumerRecord<ByteBuffer, ByteBuffer> fetchRecord(FetchClient client) {
        pollUntil(client, () -> !fetchedRecords.isEmpty());
        return fetchedRecords.get(0);
    }
}
