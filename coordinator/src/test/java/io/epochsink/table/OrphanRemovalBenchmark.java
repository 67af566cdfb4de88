package io.epochsink.table;

import com.google.common.io.MoreFiles;
import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.SizeLatency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Measures one sweep against an embedded simulator with the latency of S3. Arguments: JOB_COUNT ORPHAN_COUNT
 * RETAINED_COUNT, where the retained files are listed and may not be deleted yet.
 */
public final class OrphanRemovalBenchmark {
    private OrphanRemovalBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("orphan-removal");
        try (TableFixture fixture = new TableFixture(directory)) {
            runSweep(
                    fixture,
                    Integer.parseInt(arguments[0]),
                    Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[2]));
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
    }

    private static void runSweep(TableFixture fixture, int jobCount, int orphanCount, int retainedCount)
            throws InterruptedException {
        TestCommitter committer = fixture.openCommitter();
        List<TestJob> jobs = IntStream.range(0, jobCount)
                .mapToObj(index -> fixture.startJob(committer, TestJob.createSpec("job-" + index)))
                .toList();
        jobs.forEach(committer::commitEpoch);
        for (TestJob job : jobs) {
            job.storeUnreportedFiles(1, orphanCount / jobCount);
            job.storeUnreportedFiles(2, retainedCount / jobCount);
        }
        // Storage reports times in whole seconds, and only files before the marker are deleted.
        Thread.sleep(1_100);
        SequencedTableTest.enableMaintenance(
                fixture.loadTable(),
                "epochsink.compaction.enabled",
                "false",
                "epochsink.manifest-merge.enabled",
                "false",
                "epochsink.ledger-trimming.enabled",
                "false",
                "write.metadata.delete-after-commit.enabled",
                "false");
        fixture.simulator.updateSettings(settings -> settings.withGetLatency(new Latency(20, 100))
                .withPutLatency(new Latency(30, 200))
                .withSizeLatency(new SizeLatency(12, 40, 0.3)));
        long startNanos = System.nanoTime();
        try (TestNode node = new TestNode(fixture, TestNode.createState(jobs.get(0)))) {
            // The Bloom filter leaves about one orphan in 10,000 to the next sweep.
            while (node.getTableStatus().getDeletedFileCount() < orphanCount - orphanCount / 1_000) {
                Thread.sleep(100);
            }
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                Locale.ROOT,
                "%d of %d files deleted in %.1f s: %.0f files/s%n",
                orphanCount,
                orphanCount + retainedCount,
                seconds,
                orphanCount / seconds);
    }
}
