package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartitionReplica;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that has moved to another log directory knows only the leader epochs of its batches. */
class KafkaDiskMoveTest {
    private static KafkaBroker broker;
    private static List<Path> logDirectories;

    @AutoClose
    private final KafkaFixture kafka =
            new KafkaFixture(broker, Map.of("bootstrap.servers", broker.getBootstrapServers()));

    private final FakeWriter writer = new FakeWriter();

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws Exception {
        logDirectories = List.of(directory.resolve("first"), directory.resolve("second"));
        broker = KafkaBroker.start(directory, Map.of("log.dirs", logDirectories.get(0) + "," + logDirectories.get(1)));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void continuesAtAStartOffsetThatFollowsDeletedRecords() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        kafka.deleteRecordsBefore(10);
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);

        moveReplica();

        assertContinues(source, slice);
    }

    @Test
    void continuesAtASavedOffsetWhoseRecordsHaveExpired() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 10));
        Source source = kafka.openSource();
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getNextOffset() == 10);
        FakeSliceWriter successor = slice.createSuccessor();
        kafka.deleteRecordsBefore(10);

        moveReplica();

        assertContinues(source, successor);
    }

    /** A record would give the replica its leader epoch again, so it follows two end samples, which are 2 s apart. */
    private void assertContinues(Source source, FakeSliceWriter slice) throws Exception {
        writer.assignSlices(source, List.of(slice), 4);
        Instant sampleTime = Instant.now().plusSeconds(2);
        waitUntil(() -> slice.findEndOffsetAfter(sampleTime).isPresent()
                || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();

        kafka.produceValues(0, createValues(10, 12));
        waitUntil(() -> slice.getNextOffset() == 12 || !writer.getFailures().isEmpty());
        assertThat(slice.getTexts()).isEqualTo(createValues(10, 12));
    }

    private void moveReplica() throws Exception {
        String name = kafka.topic + "-0";
        Path target = logDirectories.get(Files.exists(logDirectories.get(0).resolve(name)) ? 1 : 0);
        broker.getAdmin()
                .alterReplicaLogDirs(Map.of(new TopicPartitionReplica(kafka.topic, 0, 1), target.toString()))
                .all()
                .get();
        waitUntil(() -> Files.exists(target.resolve(name)));
    }
}
