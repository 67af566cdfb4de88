package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.sources.options.KafkaFingerprintLayout;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets that the job has read are given to other records. */
class KafkaTruncationTest extends SingleBrokerTest {
    @Test
    void acceptsOnlyTheNamedPartitionAtTheNamedOffsetAndNothingForANewGroup() throws Exception {
        kafka.createTopic(2);
        produceOldRecords(0, 1);
        Source source = kafka.openSource();
        List<FakeSliceWriter> slices = readTopic(source, 2);
        slices.forEach(slice -> waitForValues(slice, createValues(0, 100)));
        source.close();
        truncateAndRefill(0, 1);

        String acceptance = ", 'accept_truncation': {'%s-0': 100, '%1$s-1': 99}".formatted(kafka.topic);
        FakeSliceWriter first = slices.get(0).createSuccessor();
        FakeSliceWriter second = slices.get(1).createSuccessor();
        Source regrouped = openSource(", 'group_id': 'other'");
        writer.assignSlices(regrouped, List.of(first));
        assertTruncation(first, "-0 was truncated to offset 60, below offset 100");
        regrouped.close();
        writer.clearFailures();

        writer.assignSlices(openSource(acceptance), List.of(first, second));
        assertTruncation(second, "-1 was truncated to offset 60, below offset 100");
        waitUntil(() -> first.getNextOffset() == 130);
        assertThat(first.getTexts()).isEqualTo(createValues(1_040, 1_070));
    }

    @Test
    void detectsATruncationBelowAStartOffsetBeforeTheFirstRecord() throws Exception {
        kafka.createTopic(1);
        produceOldRecords(0);
        Source source = kafka.openSource("parcels", true, false);
        FakeSliceWriter slice = readTopic(source, 1).get(0);
        waitUntil(() -> findMirroredEpoch().isPresent());
        source.close();
        truncateAndRefill(0);

        FakeSliceWriter successor = slice.createSuccessor();
        writer.assignSlices(kafka.openSource("parcels", true, false), List.of(successor));
        assertTruncation(successor, "was truncated to offset 60, below offset 100");
    }

    /** Partition 1, with the mirrored offset of partition 0, stands for the log of a restored broker. */
    @ParameterizedTest(name = "a transaction marker precedes the start offset: {0}")
    @ValueSource(booleans = {false, true})
    void detectsOtherRecordsBelowAStartOffsetUnderTheSameLeaderEpoch(boolean hasMarker) throws Exception {
        kafka.createTopic(2);
        kafka.produceValues(0, createValues(0, hasMarker ? 98 : 100));
        if (hasMarker) {
            produceAbortedRecords(0, 1);
        }
        kafka.produceValues(1, createValues(1_000, 1_130));
        OffsetAndMetadata mirrored = mirrorStartOffset(2);
        broker.getAdmin()
                .alterConsumerGroupOffsets("epochsink-parcels", Map.of(new TopicPartition(kafka.topic, 1), mirrored))
                .all()
                .get();
        FakeSliceWriter successor = writer.createSliceWriter(0, 100);
        FakeSliceWriter restored = writer.createSliceWriter(1, 100);

        writer.assignSlices(kafka.openSource(), List.of(successor, restored));

        assertTruncation(restored, "-1 was truncated to offset 99 or lower");
        writer.clearFailures();
        kafka.produceValues(0, createValues(100, 110));
        waitForValues(successor, createValues(100, 110));
    }

    @Test
    void continuesIfTheRecordBeforeAStartOffsetIsDeleted() throws Exception {
        kafka.createTopic(1);
        produceOldRecords(0);
        mirrorStartOffset(1);
        kafka.deleteRecordsBefore(100);
        kafka.produceValues(0, createValues(100, 110));
        FakeSliceWriter successor = writer.createSliceWriter(0, 100);

        writer.assignSlices(kafka.openSource(), List.of(successor));

        waitForValues(successor, createValues(100, 110));
    }

    @Test
    void refusesToReadBelowAnAcceptedTruncation() throws Exception {
        kafka.createTopic(1);
        produceOldRecords(0);
        Source source = openSource(", 'accept_truncation': {'%s-0': 100}".formatted(kafka.topic));
        writer.discoverSlices(source, 1);
        FakeSliceWriter restored = writer.createSliceWriter(0, 40);

        writer.assignSlices(source, List.of(restored));

        waitUntil(() -> !writer.getFailures().isEmpty() || restored.getNextOffset() > 40);
        assertThat(restored.getNextOffset()).isEqualTo(40);
        assertThat(writer.waitForFailure()).contains("-0 continues at offset 40, below offset 100");
    }

    @Test
    void detectsATruncationBetweenTheMirroredOffsetAndOneWithoutAFingerprint() throws Exception {
        kafka.createTopic(1);
        produceOldRecords(0);
        Source source = kafka.openSource();
        waitForValues(readTopic(source, 1).get(0), createValues(0, 100));
        kafka.saveOffset(source, "parcels", 60);
        source.close();
        truncateAndRefill(0);

        FakeSliceWriter successor = writer.createSliceWriter(0, 100);
        writer.assignSlices(kafka.openSource(), List.of(successor));
        assertTruncation(successor, "was truncated to offset 60, below offset 100");
    }

    /** Another partition with the same leader epoch stands for the log of a broker that was restored from a backup. */
    @ParameterizedTest(name = "a transaction marker follows the last record: {0}")
    @ValueSource(booleans = {false, true})
    void detectsOtherRecordsUnderTheSameLeaderEpoch(boolean isTransactional) throws Exception {
        kafka.createTopic(2);
        try (Producer<String, String> producer =
                kafka.openProducer(isTransactional ? Map.of("transactional.id", kafka.topic) : Map.of())) {
            if (isTransactional) {
                producer.initTransactions();
                producer.beginTransaction();
            }
            kafka.sendValues(producer, 0, "key", createValues(0, isTransactional ? 99 : 100));
            if (isTransactional) {
                producer.commitTransaction();
            }
        }
        kafka.produceValues(1, createValues(1_000, 1_130));
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getNextOffset() == 100);

        FakeSliceWriter successor = slice.createSuccessor();
        FakeSliceWriter restored = writer.createSliceWriter(1, 0);
        restored.tryAdvance(100, slice.getFingerprint());
        restored.saveRecords();
        writer.assignSlices(source, List.of(successor, restored));
        assertTruncation(restored, "-1 was truncated to offset " + (isTransactional ? 98 : 99) + " or lower");

        writer.clearFailures();
        kafka.produceValues(0, createValues(100, 110));
        waitForValues(successor, createValues(100, 110));
    }

    /** Partition 1 stands for the restored log. The job's last record had offset 99. */
    @ParameterizedTest(name = "the aborted record has offset {0}")
    @ValueSource(ints = {98, 99})
    void detectsAMarkerOrAnAbortedRecordAtTheOffsetOfTheLastRecord(int abortedOffset) throws Exception {
        kafka.createTopic(2);
        produceOldRecords(0);
        kafka.produceValues(1, createValues(0, abortedOffset));
        produceAbortedRecords(1, 1);
        kafka.produceValues(1, createValues(1_000, 1_030));
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        writer.assignSlices(source, List.of(slice));
        waitForValues(slice, createValues(0, 100));

        FakeSliceWriter restored = writer.createSliceWriter(1, 0);
        restored.tryAdvance(100, slice.getFingerprint());
        restored.saveRecords();
        writer.assignSlices(source, List.of(restored));
        assertTruncation(restored, "-1 was truncated to offset 99 or lower");
    }

    @Test
    void detectsOtherRecordsAfterALongAbortedTransaction() throws Exception {
        kafka.createTopic(2);
        produceOldRecords(0);
        produceAbortedRecords(0, 1_100);
        kafka.produceValues(1, createValues(0, 1_300));
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getNextOffset() == 1_201);

        FakeSliceWriter successor = slice.createSuccessor();
        FakeSliceWriter restored = writer.createSliceWriter(1, 0);
        restored.tryAdvance(1_201, slice.getFingerprint());
        restored.saveRecords();
        writer.assignSlices(source, List.of(successor, restored));
        waitUntil(() -> !writer.getFailures().isEmpty() || restored.getNextOffset() > 1_201);
        assertThat(writer.getFailures())
                .singleElement()
                .asString()
                .contains("-1 was truncated to offset 1200 or lower");

        writer.clearFailures();
        kafka.produceValues(0, createValues(100, 110));
        waitForValues(successor, createValues(100, 110));
    }

    /**
     * A former leader that wins an unclean election never had the leader epoch of the job's last record, and its own
     * earlier epoch ends after the job's offset. Here each restart raises the leader epoch, and the broker loses one.
     */
    @Test
    void detectsALeaderThatLacksTheEpochOfTheLastRecord() throws Exception {
        kafka.createTopic(2);
        kafka.produceValues(1, createValues(1_000, 1_130));
        broker.restart();
        produceOldRecords(0);
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        writer.assignSlices(source, List.of(slice));
        waitForValues(slice, createValues(0, 100));
        source.close();
        broker.kill();
        Files.writeString(
                broker.getLogDirectory(new TopicPartition(kafka.topic, 1)).resolve("leader-epoch-checkpoint"),
                "0\n1\n0 0\n");
        broker.restart();

        // Without its record, as version 0.3.0 saved it, only the leader epoch of the fingerprint can differ.
        FakeSliceWriter diverged = writer.createSliceWriter(1, 0);
        diverged.tryAdvance(100, slice.getFingerprint() & ((1L << 53) - 1));
        diverged.saveRecords();
        writer.assignSlices(kafka.openSource(), List.of(diverged));
        assertTruncation(diverged, "-1 was truncated to offset 99 or lower, below offset 100");
    }

    /** The shorter partition stands for the first one after a truncation, which a restart of the broker follows. */
    @Test
    void detectsATruncationBelowTheEndOfLostOffsets() throws Exception {
        kafka.createTopic(2);
        produceOldRecords(0);
        kafka.produceValues(1, createValues(0, 60));
        Source source = openSource(", 'on_lost_offsets': 'bad_record'");
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        kafka.deleteRecordsBefore(100);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getNextOffset() == 100);
        source.close();
        broker.restart();
        kafka.produceValues(0, createValues(100, 110));
        kafka.produceValues(1, createValues(1_000, 1_070));

        FakeSliceWriter successor = slice.createSuccessor();
        FakeSliceWriter truncated = writer.createSliceWriter(1, 0);
        truncated.tryAdvance(100, slice.getFingerprint());
        truncated.saveRecords();
        writer.assignSlices(kafka.openSource(), List.of(successor, truncated));

        assertTruncation(truncated, "-1 was truncated to offset 60, below offset 100");
        writer.clearFailures();
        waitForValues(successor, createValues(100, 110));
    }

    /** The job has passed the offsets 90 to 99 as a hole. A restart raises the leader epoch, as a failover does. */
    @ParameterizedTest(name = "the leader has changed: {0}")
    @ValueSource(booleans = {false, true})
    void acceptsRecordsInAPassedHoleOnlyFromAnotherLeader(boolean hasLeaderChanged) throws Exception {
        kafka.createTopic(1);
        Source source = kafka.openSource();
        FakeSliceWriter successor;
        try (Producer<String, String> producer = kafka.openProducer(Map.of())) {
            kafka.sendValues(producer, 0, "key", createValues(0, 90));
            FakeSliceWriter slice = readTopic(source, 1).get(0);
            waitForValues(slice, createValues(0, 90));
            source.close();
            long fingerprint = slice.getFingerprint();
            successor = writer.createSliceWriter(0, 0);
            successor.tryAdvance(
                    100, KafkaFingerprints.encodeAdvance(fingerprint, 10, KafkaFingerprints.decodeEpoch(fingerprint)));
            successor.saveRecords();
            kafka.sendValues(producer, 0, "key", createValues(90, 110));
        }
        if (hasLeaderChanged) {
            broker.restart();
        }

        writer.assignSlices(kafka.openSource(), List.of(successor));
        if (hasLeaderChanged) {
            waitUntil(() -> !writer.getFailures().isEmpty() || successor.getNextOffset() == 110);
            assertThat(writer.getFailures()).isEmpty();
            assertThat(successor.getTexts()).isEqualTo(createValues(100, 110));
        } else {
            assertTruncation(successor, "was truncated to offset 90 or lower");
        }
    }

    /** The job has read one batch from a replica that had removed its offsets 90 to 99. */
    @Test
    void acceptsRecordsInAPassedHoleOfTheLastBatch() throws Exception {
        kafka.createTopic(1);
        Source source = kafka.openSource();
        FakeSliceWriter slice = readTopic(source, 1).get(0);
        slice.setCapacity(90);
        try (Producer<String, String> producer = kafka.openProducer(Map.of("linger.ms", "2000"))) {
            kafka.sendValues(producer, 0, "key", createValues(0, 100));
        }
        waitForValues(slice, createValues(0, 90));
        source.close();
        long fingerprint = slice.getFingerprint();
        FakeSliceWriter successor = writer.createSliceWriter(0, 0);
        successor.tryAdvance(
                100, KafkaFingerprints.encodeAdvance(fingerprint, 10, KafkaFingerprints.decodeEpoch(fingerprint)));
        successor.saveRecords();
        kafka.produceValues(0, createValues(100, 110));

        writer.assignSlices(kafka.openSource(), List.of(successor));

        waitUntil(() -> !writer.getFailures().isEmpty() || successor.getNextOffset() == 110);
        assertThat(writer.getFailures()).isEmpty();
        assertThat(successor.getTexts()).isEqualTo(createValues(100, 110));
    }

    @Test
    void continuesIfTheLastRecordThatItReadIsDeleted() throws Exception {
        kafka.createTopic(1);
        produceOldRecords(0);
        Source source = kafka.openSource();
        FakeSliceWriter slice = readTopic(source, 1).get(0);
        waitForValues(slice, createValues(0, 100));
        FakeSliceWriter successor = slice.createSuccessor();
        kafka.deleteRecordsBefore(100);
        kafka.produceValues(0, createValues(100, 110));

        writer.assignSlices(source, List.of(successor));
        waitForValues(successor, createValues(100, 110));
    }

    /** The log stands for a restored one, whose leader epoch is that of the job's last record. */
    @Test
    void detectsOtherRecordsAtAnOffsetThatAnEarlierReleaseSaved() throws Exception {
        kafka.createTopic(2);
        produceOldRecords(0);
        kafka.produceValues(1, createValues(1_000, 1_130));
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 2).get(0);
        writer.assignSlices(source, List.of(slice));
        waitForValues(slice, createValues(0, 100));
        FakeSliceWriter restored = writer.createSliceWriter(1, 0);
        restored.tryAdvance(
                100, KafkaFingerprintLayout.convertToLegacyLayout(slice.getFingerprint(), "epochsink-parcels"));
        restored.saveRecords();

        writer.assignSlices(source, List.of(restored));

        waitUntil(() -> !writer.getFailures().isEmpty() || restored.getNextOffset() > 100);
        KnownIssue.expectFailure(
                "A partition is truncated at a start offset",
                () -> assertThat(restored.getNextOffset()).isEqualTo(100));
    }

    /** A replica learns leader epochs from the batches that it copies, so this removes one from the broker's list. */
    @Test
    void continuesOnAReplicaThatLacksALeaderEpochOfOnlyCompactedRecords() throws Exception {
        broker.createTopic(
                kafka.topic,
                1,
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "max.compaction.lag.ms", "1"));
        kafka.produceValues(0, createValues(0, 1));
        broker.restart();
        Source source = kafka.openSource();
        FakeSliceWriter successor;
        try (Producer<String, String> producer = kafka.openProducer(Map.of("enable.idempotence", false))) {
            kafka.sendValues(producer, 0, "replaced", createValues(1, 2));
            FakeSliceWriter slice = readTopic(source, 1).get(0);
            waitForValues(slice, createValues(0, 2));
            successor = slice.createSuccessor();
            broker.restart();
            // The cleaner never compacts the active segment, so each attempt appends a record that rolls it.
            waitUntil(() -> {
                kafka.sendValues(producer, 0, "replaced", createValues(2, 3));
                FakeSliceWriter probe = writer.createSliceWriter(0, 1);
                writer.assignSlices(source, List.of(probe));
                waitUntil(() -> !probe.getRecords().isEmpty());
                return probe.getRecords().get(0).offset() > 1;
            });
        }
        source.close();
        broker.kill();
        Path checkpoint =
                broker.getLogDirectory(new TopicPartition(kafka.topic, 0)).resolve("leader-epoch-checkpoint");
        // Its lines are a version, a count, and each leader epoch with its first offset.
        List<String> lines = Files.readAllLines(checkpoint);
        Files.write(checkpoint, List.of("0", "2", lines.get(2), lines.get(4)));
        broker.restart();

        writer.assignSlices(kafka.openSource(), List.of(successor));

        waitUntil(() -> !writer.getFailures().isEmpty() || successor.getNextOffset() > 2);
        KnownIssue.expectFailure(
                "A rebuilt replica's compacted log",
                () -> assertThat(writer.getFailures()).isEmpty());
    }

    @Test
    void stopsTheJobOnlyOnceTheOffsetThatItNamesIsSaved() throws Exception {
        kafka.createTopic(1);
        Source source = kafka.openSource();
        writer.discoverSlices(source, 1);
        FakeSliceWriter slice = writer.createSliceWriter(0, 0);
        slice.tryAdvance(40);
        writer.assignSlices(source, List.of(slice));

        waitUntil(() -> source.findError(writer).orElse("").contains("was truncated")
                || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
        assertThat(slice.getCaughtUpCount()).isZero();

        slice.saveRecords();
        assertThat(writer.waitForFailure()).contains("was truncated to below offset 40");
    }

    private Source openSource(String keys) {
        return kafka.openSource("parcels", KafkaFixture.parseOptions(kafka.topic, keys));
    }

    /** Waits until the job stops or appends a record, so that a missed truncation fails without a timeout. */
    private void assertTruncation(FakeSliceWriter slice, String expectedReason) {
        waitUntil(() -> !writer.getFailures().isEmpty() || slice.getNextOffset() > 100);
        assertThat(writer.getFailures()).singleElement().asString().contains(expectedReason);
        assertThat(slice.getNextOffset()).isEqualTo(100);
    }

    /** Reads partition 0 from its end, at offset 100, until the group has that offset with a leader epoch. */
    private OffsetAndMetadata mirrorStartOffset(int partitionCount) throws Exception {
        Source source = kafka.openSource("parcels", true, false);
        writer.assignSlices(
                source, List.of(writer.discoverSlices(source, partitionCount).get(0)));
        waitUntil(() -> findMirroredEpoch().isPresent());
        source.close();
        return findMirroredOffset().orElseThrow();
    }

    private Optional<Integer> findMirroredEpoch() throws Exception {
        return findMirroredOffset().flatMap(OffsetAndMetadata::leaderEpoch);
    }

    private Optional<OffsetAndMetadata> findMirroredOffset() throws Exception {
        return Optional.ofNullable(broker.getAdmin()
                .listConsumerGroupOffsets("epochsink-parcels")
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(kafka.topic, 0)));
    }

    private void produceAbortedRecords(int partition, int recordCount) throws Exception {
        try (Producer<String, String> producer = kafka.openProducer(Map.of("transactional.id", kafka.topic))) {
            producer.initTransactions();
            producer.beginTransaction();
            kafka.sendValues(producer, partition, "key", createValues(0, recordCount));
            producer.abortTransaction();
            // This call returns only after the marker is written.
            try (Producer<String, String> successor = kafka.openProducer(Map.of("transactional.id", kafka.topic))) {
                successor.initTransactions();
            }
        }
    }

    /** A batch starts at offset 60. */
    private void produceOldRecords(int... partitions) throws Exception {
        for (int partition : partitions) {
            kafka.produceValues(partition, createValues(0, 60));
            kafka.produceValues(partition, createValues(60, 100));
        }
    }

    /** The broker loses the offsets from 60 on, as in a power loss, and then gets 70 other records. */
    private void truncateAndRefill(int... partitions) throws Exception {
        broker.kill();
        for (int partition : partitions) {
            truncateSegment(broker.getLogDirectory(new TopicPartition(kafka.topic, partition)), 60);
        }
        broker.restart();
        for (int partition : partitions) {
            kafka.produceValues(partition, createValues(1_000, 1_070));
        }
    }

    private static void truncateSegment(Path directory, long offset) throws IOException {
        Path segment = directory.resolve("%020d.log".formatted(0));
        ByteBuffer batches = ByteBuffer.wrap(Files.readAllBytes(segment));
        int size = 0;
        while (batches.getLong(size) < offset) {
            size += Long.BYTES + Integer.BYTES + batches.getInt(size + Long.BYTES);
        }
        Files.write(segment, Arrays.copyOf(batches.array(), size));
    }
}
