package io.epochsink.table.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.metadata.JobWatermark;
import java.time.Duration;
import java.util.Optional;

/** Checks that the dead-letter table has received every dead letter that the main table's watermarks count. */
final class DeadLetterAuditor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private DeadLetterAuditor() {}

    /**
     * Publication follows a commit, so it is awaited until {@code timeout} after the last change of {@code main}. {@code
     * earlier} is a view of the dead-letter table that was loaded before {@code main}, and so cannot be ahead of it.
     */
    static void auditDeadLetters(LoadedTable main, TableView earlier, TableClient client, Duration timeout) {
        long deadlineMillis =
                Math.min(System.currentTimeMillis(), main.getMetadata().lastUpdatedMillis()) + timeout.toMillis();
        main.getWatermarks().forEach((job, committed) -> {
            findPublished(earlier, job, committed)
                    .ifPresent(published -> checkRowCount(
                            job, published, Math.min(published.deadLetterCount(), committed.deadLetterCount())));
            TableView view = earlier;
            while (countUnpublished(view, job, committed) > 0) {
                if (System.currentTimeMillis() >= deadlineMillis) {
                    throw new DiscrepancyException("job %s: %d dead letters are committed and not in table %s"
                            .formatted(job, countUnpublished(view, job, committed), client.getName()));
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                view = client.loadTable();
            }
            findPublished(view, job, committed)
                    .ifPresent(published -> checkRowCount(job, published, published.deadLetterCount()));
        });
    }

    private static void checkRowCount(String job, JobWatermark published, long expectedCount) {
        if (published.rowCount() != expectedCount) {
            throw new DiscrepancyException("job %s: the dead-letter table received %d rows up to epoch %d, expected %d"
                    .formatted(job, published.rowCount(), published.epoch(), expectedCount));
        }
    }

    private static long countUnpublished(TableView deadLetters, String job, JobWatermark committed) {
        return committed.deadLetterCount()
                - findPublished(deadLetters, job, committed)
                        .map(JobWatermark::deadLetterCount)
                        .orElse(0L);
    }

    private static Optional<JobWatermark> findPublished(TableView deadLetters, String job, JobWatermark committed) {
        return Optional.ofNullable(
                        deadLetters instanceof LoadedTable table
                                ? table.getWatermarks().get(job)
                                : null)
                .filter(published -> published.jobUuid().equals(committed.jobUuid()));
    }
}
