package io.epochsink.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import io.epochsink.kafkabroker.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs random sequences of the runbook's procedures on the production code, and compares the table with a {@link RowModel}.
 * The system properties {@code firstSeed}, {@code seedCount} and {@code stepCount} extend the search.
 */
class RandomProceduresTest {
    /** On release 0.5.0 these double rows after a rollback, replay the dead letters of another job, and skip rows after a restore. */
    private static final List<Long> DEFAULT_SEEDS = List.of(1L, 18L, 60L);

    private static final int STEP_COUNT = Integer.getInteger("stepCount", 4);

    /** A seed mostly waits for epochs and elections. */
    private static final int THREAD_COUNT = Integer.getInteger("threadCount", 4);

    @Test
    void tableHasEachSavedRecordOnce(@TempDir Path directory) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try (KafkaBroker broker = KafkaBroker.start(directory.resolve("kafka"), Map.of())) {
            List<Future<Optional<String>>> runs = listSeeds().stream()
                    .map(seed -> executor.submit(() -> runSeed(seed, broker, directory)))
                    .toList();
            assertThat(runs.stream().map(Futures::getUnchecked).flatMap(Optional::stream))
                    .isEmpty();
        } finally {
            executor.shutdownNow();
        }
    }

    private static List<Long> listSeeds() {
        Long count = Long.getLong("seedCount");
        long first = Long.getLong("firstSeed", 0);
        return count == null
                ? DEFAULT_SEEDS
                : LongStream.range(first, first + count).boxed().toList();
    }

    /** Returns the failure, with the steps that led to it. It also prints that, because a search can be ended early. */
    private static Optional<String> runSeed(long seed, KafkaBroker broker, Path directory) throws IOException {
        Path seedDirectory = Files.createDirectory(directory.resolve("seed-" + seed));
        List<String> trace = new CopyOnWriteArrayList<>();
        try (EmbeddedCluster cluster = new EmbeddedCluster(seedDirectory, trace::add);
                RandomOperator operator = new RandomOperator(seed, cluster, broker, seedDirectory, trace::add)) {
            operator.runSteps(STEP_COUNT);
            System.out.printf("Seed %d has passed%n", seed);
            return Optional.empty();
        } catch (Exception | AssertionError error) {
            String failure = "Seed %d has failed after these steps:%n%s%n%s"
                    .formatted(seed, String.join("\n", trace), Throwables.getStackTraceAsString(error));
            System.out.println(failure);
            return Optional.of(failure);
        }
    }
}
