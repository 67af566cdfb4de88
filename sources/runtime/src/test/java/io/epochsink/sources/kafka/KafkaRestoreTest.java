package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each restart of the broker raises the leader epoch, so a restore lowers it. */
class KafkaRestoreTest extends SingleBrokerTest {
    @Test
    void resumedJobDetectsARestoreToALowerLeaderEpoch(@TempDir Path temporaryDirectory) throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, createValues(0, 50));
        Path dataDirectory =
                broker.getLogDirectory(new TopicPartition(kafka.topic, 0)).resolveSibling("");
        Path backupDirectory = temporaryDirectory.resolve("backup");
        broker.kill();
        copyDirectory(dataDirectory, backupDirectory);
        for (int offset : List.of(50, 75)) {
            broker.restart();
            kafka.produceValues(0, createValues(offset, offset + 25));
        }
        Source source = kafka.openSource();
        FakeSliceWriter slice = readTopic(source, 1).get(0);
        waitForValues(slice, createValues(0, 100));
        source.close();

        broker.kill();
        MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(backupDirectory, dataDirectory);
        broker.restart();
        kafka.produceValues(0, createValues(1_000, 1_070));
        writer.assignSlices(kafka.openSource(), List.of(slice.createSuccessor()));

        assertThat(writer.waitForFailure()).contains("was truncated");
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
