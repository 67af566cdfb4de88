package io.epochsink.sources.kafka;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaStartPositionTest extends SingleBrokerTest {
    private final Instant startTime =
            Instant.now().minus(Duration.ofMinutes(10)).truncatedTo(ChronoUnit.SECONDS);

    @BeforeEach
    void createTopic() throws Exception {
        kafka.createTopic(1);
    }

    @Test
    void refusesATimeInTheFuture() {
        writer.assignSlices(openSourceAt(Instant.now().plus(Duration.ofHours(1))), List.of());

        assertThat(waitForRefusal()).contains("source.start_from.timestamp", "is in the future");
    }

    @Test
    void startsAtTheFirstCommittedRecordThatIsNotBeforeTheTime() throws Exception {
        try (Producer<String, String> producer = openTransactionalProducer()) {
            // The marker of each transaction has the broker's time, which is after startTime.
            sendInTransaction(producer, -20);
            producer.commitTransaction();
            sendInTransaction(producer, 5);
            producer.abortTransaction();
            sendInTransaction(producer, -10, 0, -5, 10);
            producer.commitTransaction();
        }

        waitForValues(readTopic(openSourceAt(startTime), 1).get(0), List.of("0", "-5", "10"));
    }

    @Test
    void waitsForAnOpenTransactionThatMayHoldTheFirstRecord() throws Exception {
        Source source = openSourceAt(startTime);
        try (Producer<String, String> producer = openTransactionalProducer()) {
            sendInTransaction(producer, -20, 20);
            writer.assignSlices(source, List.of());
            waitUntil(() -> source.findError(writer).isPresent()
                    || !writer.getAddedSlices().isEmpty());
            assertThat(source.findError(writer).orElse("")).contains("open transaction");
            producer.commitTransaction();
        }

        waitForValues(readTopic(source, 1).get(0), List.of("20"));
    }

    @Test
    void startsAtTheEndIfOnlyATransactionMarkerIsAfterTheTime() throws Exception {
        try (Producer<String, String> producer = openTransactionalProducer()) {
            for (int seconds : List.of(-20, -10)) {
                sendInTransaction(producer, seconds);
                producer.commitTransaction();
            }
            FakeSliceWriter slice = readTopic(openSourceAt(startTime), 1).get(0);
            sendInTransaction(producer, 30);
            producer.commitTransaction();
            waitForValues(slice, List.of("30"));
        }
    }

    @Test
    void addsNoSliceWithAStartOffsetPastTheEndSoThatItCanBeCorrected() throws Exception {
        kafka.produceValues(0, KafkaFixture.createValues(0, 5));
        writer.assignSlices(openSource("'offsets': {'" + kafka.topic + "-0': 6}"), List.of());

        assertThat(waitForRefusal()).contains("has offset 6", "ends at offset 5");
    }

    /** The broker searches only the first segment with a later time, and finds no retained match in it. */
    @Test
    void findsTheFirstRecordAfterASegmentWhoseLaterRecordIsDeleted() throws Exception {
        rollSegmentsAfterASecond();
        produceAt(10, -20, -10, 20, 30);
        kafka.deleteRecordsBefore(1);

        assertThat(writer.discoverSlices(openSourceAt(startTime), 1).get(0).getNextOffset())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 4})
    void refusesATimeThatDeletedRecordsMayHaveReached(long logStartOffset) throws Exception {
        produceAt(-10, 10, 20, 30);
        kafka.deleteRecordsBefore(logStartOffset);
        writer.assignSlices(openSourceAt(startTime), List.of());

        assertThat(waitForRefusal()).contains("starts at offset " + logStartOffset, "on_lost_offsets");
    }

    @Test
    void recordsDeletedRecordsThatMayHaveReachedTheTimeAsLostIfTheJobAllowsIt() throws Exception {
        produceAt(-10, 10, 20);
        kafka.deleteRecordsBefore(2);
        String keys = ", 'on_lost_offsets': 'bad_record', 'start_from': {'timestamp': '" + startTime + "'}";
        FakeSliceWriter slice = readTopic(kafka.openSource("parcels", KafkaFixture.parseOptions(kafka.topic, keys)), 1)
                .get(0);
        waitUntil(() -> slice.getNextOffset() == 3);

        assertThat(slice.getTexts())
                .hasSize(2)
                .endsWith("20")
                .first()
                .asString()
                .contains("lost offsets 0 to 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void acceptsDeletedRecordsThatARetainedEarlierOneFollows(int lastSeconds) throws Exception {
        produceAt(-20, -10, lastSeconds);
        kafka.deleteRecordsBefore(1);

        assertThat(writer.discoverSlices(openSourceAt(startTime), 1).get(0).getNextOffset())
                .isEqualTo(lastSeconds < 0 ? 3 : 2);
    }

    /** The first segment is below the log start offset, so the broker finds no first record. */
    @ParameterizedTest
    @ValueSource(longs = {1, 4})
    void checksDeletedRecordsBeforeTheirSegmentsAreRemoved(long logStartOffset) throws Exception {
        rollSegmentsAfterASecond();
        produceAt(-30, -20, -10, 10, 10, 10);
        kafka.deleteRecordsBefore(logStartOffset);

        if (logStartOffset == 1) {
            assertThat(writer.discoverSlices(openSourceAt(startTime), 1).get(0).getNextOffset())
                    .isEqualTo(3);
        } else {
            writer.assignSlices(openSourceAt(startTime), List.of());
            assertThat(waitForRefusal()).contains("starts at offset 4");
        }
    }

    private void rollSegmentsAfterASecond() throws Exception {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, kafka.topic);
        var rollAfterASecond = new AlterConfigOp(new ConfigEntry("segment.ms", "1000"), AlterConfigOp.OpType.SET);
        broker.getAdmin()
                .incrementalAlterConfigs(Map.of(topic, List.of(rollAfterASecond)))
                .all()
                .get();
        waitUntil(() -> broker.getAdmin()
                .describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get("segment.ms")
                .value()
                .equals("1000"));
    }

    private String waitForRefusal() {
        waitUntil(() ->
                !writer.getFailures().isEmpty() || !writer.getAddedSlices().isEmpty());
        assertThat(writer.getAddedSlices()).isEmpty();
        return writer.waitForFailure();
    }

    private Source openSourceAt(Instant time) {
        return openSource("'timestamp': '" + time + "'");
    }

    private Source openSource(String position) {
        return kafka.openSource(
                "parcels", KafkaFixture.parseOptions(kafka.topic, ", 'start_from': {" + position + "}"));
    }

    private Producer<String, String> openTransactionalProducer() {
        Producer<String, String> producer = kafka.openProducer(Map.of("transactional.id", kafka.topic));
        producer.initTransactions();
        return producer;
    }

    private void produceAt(int... secondsAfterStart) throws Exception {
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            sendRecords(producer, secondsAfterStart);
        }
    }

    private void sendInTransaction(Producer<String, String> producer, int... secondsAfterStart) throws Exception {
        producer.beginTransaction();
        sendRecords(producer, secondsAfterStart);
    }

    /** Each record's value is its time, in seconds after {@link #startTime}. */
    private void sendRecords(Producer<String, String> producer, int... secondsAfterStart) throws Exception {
        for (int seconds : secondsAfterStart) {
            long timestamp = startTime.plusSeconds(seconds).toEpochMilli();
            producer.send(new ProducerRecord<>(kafka.topic, 0, timestamp, "key", Integer.toString(seconds)))
                    .get();
        }
    }
}
