package io.epochsink.table.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterLedger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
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
    static void auditDeadLetters(
            ObjectStorage storage, LoadedTable main, TableView earlier, TableClient client, Duration timeout) {
        DeadLetterLedger ledger = new DeadLetterLedger(storage);
        long deadlineMillis =
                Math.min(System.currentTimeMillis(), main.getMetadata().lastUpdatedMillis()) + timeout.toMillis();
        main.getWatermarks().forEach((job, committed) -> {
            TableView view = earlier;
            Watermark position = main.findWatermark(job).orElseThrow();
            long loadedMillis = Long.MIN_VALUE;
            while (countUnpublished(ledger, view, job, position) > 0) {
                // Only a view from after the deadline proves a late publication.
                if (loadedMillis >= deadlineMillis) {
                    throw new DiscrepancyException("job %s: %d dead letters are committed and not in table %s"
                            .formatted(job, countUnpublished(ledger, view, job, position), client.getName()));
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                loadedMillis = System.currentTimeMillis();
                view = client.loadTable();
            }
            if (view instanceof LoadedTable deadLetters) {
                findPublished(deadLetters, job, committed)
                        .ifPresent(published -> checkRowCount(storage, deadLetters, job, published));
            }
        });
    }

    /** Returns the dead letters that the watermarks of {@code deadLetters} count as lost if {@code main} has all of them, and otherwise 0. */
    static long countRegainedRows(ObjectStorage storage, LoadedTable deadLetters) {
        long lostCount = deadLetters.getWatermarks().keySet().stream()
                .mapToLong(deadLetters::countLostDeadLetters)
                .sum();
        if (lostCount == 0) {
            return 0;
        }
        ManifestLists lists = ManifestLists.createStrictReader(storage);
        long rowCount = Manifests.sumDataManifests(
                lists.readHead(deadLetters.getName(), deadLetters.getMetadata()), ManifestCounts::countLiveRows);
        return deadLetters.hasRegainedLostRows(rowCount - deadLetters.countOtherClientRows(rowCount, lists))
                ? lostCount
                : 0;
    }

    private static void checkRowCount(
            ObjectStorage storage, LoadedTable deadLetters, String job, JobWatermark published) {
        long expectedCount = published.deadLetterCount();
        if (published.rowCount() > expectedCount
                || (published.rowCount() < expectedCount && countRegainedRows(storage, deadLetters) == 0)) {
            throw new DiscrepancyException("job %s: the dead-letter table received %d rows up to epoch %d, expected %d"
                    .formatted(job, published.rowCount(), published.epoch(), expectedCount));
        }
    }

    /** Counts repeat after a restore, and a watermark outlives a rollback, so the ledger is followed too. */
    private static long countUnpublished(
            DeadLetterLedger ledger, TableView deadLetters, String job, Watermark committed) {
        if (committed.deadLetterCount() == 0) {
            return 0;
        }
        CommitIntent.JobDeadLetters watermarks = DeadLetterBacklog.compareTables(job, committed, deadLetters)
                .orElseThrow(() -> new DiscrepancyException("job " + job
                        + ": the published dead letters are unknown; table status names the command that continues"));
        long publishedCount = watermarks.published().getEpoch() == 0
                ? 0
                : deadLetters.findWatermark(job).orElseThrow().deadLetterCount();
        return Math.max(
                committed.deadLetterCount() - publishedCount,
                ledger.readBacklog(watermarks).epochs().stream()
                        .mapToLong(epoch -> ledger.readEpoch(committed, epoch).countDeadLetters())
                        .sum());
    }

    private static Optional<JobWatermark> findPublished(LoadedTable deadLetters, String job, JobWatermark committed) {
        return Optional.ofNullable(deadLetters.getWatermarks().get(job))
                .filter(published -> published.jobUuid().equals(committed.jobUuid()));
    }
}
