package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.knownissues.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.ImmutableGenericPartitionStatisticsFile;
import org.apache.iceberg.PartitionStatistics;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.PartitionStatsHandler;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** The statistics of a snapshot whose rows another client has since deleted. */
class ErasedStatisticsTest extends SequencedTableTest {
    @Test
    void analyzedSnapshotWithErasedRowsExpires() {
        saveEpochs(1);
        Table table = fixture.loadTable();
        long analyzedId = table.currentSnapshot().snapshotId();
        table.updateStatistics()
                .setStatistics(new GenericStatisticsFile(
                        analyzedId, table.location() + "/metadata/1.stats", 100, 50, List.of()))
                .commit();
        saveEpochs(1);
        long laterId = fixture.loadTable().currentSnapshot().snapshotId();
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("parity", 0))
                .commit();
        // The erasure is due once it is as old as history-interval-ms.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
        enableMaintenance(fixture.loadTable(), "epochsink.expiry.history-interval-ms", "1000");

        TableFixture.repeatUntil(
                "the snapshot without statistics has expired",
                () -> saveEpochs(1),
                () -> fixture.loadTable().snapshot(laterId) == null);

        assertThat(fixture.loadTable().snapshot(analyzedId)).isNull();
        List<StatisticsFile> statistics = fixture.loadTable().statisticsFiles();
        KnownIssue.expectFailure(
                "Another client deletes or updates rows of an analyzed table",
                () -> assertThat(statistics).isNotEmpty());
    }

    /** This is why expiry does not move statistics to a retained snapshot. */
    @Test
    void movedPartitionStatisticsCorruptLaterOnes() throws IOException {
        saveEpochs(1);
        node.close();
        Table table = fixture.loadTable();
        PartitionStatisticsFile original = PartitionStatsHandler.computeAndWriteStatsFile(table);
        table.newDelete().deleteFromRowFilter(Expressions.equal("parity", 0)).commit();
        table.updatePartitionStatistics()
                .setPartitionStatistics(ImmutableGenericPartitionStatisticsFile.builder()
                        .snapshotId(table.currentSnapshot().snapshotId())
                        .path(original.path())
                        .fileSizeInBytes(original.fileSizeInBytes())
                        .build())
                .commit();
        committer.commitEpoch(job);
        table.refresh();

        table.updatePartitionStatistics()
                .setPartitionStatistics(PartitionStatsHandler.computeAndWriteStatsFile(table))
                .commit();

        try (var partitions = table.newPartitionStatisticsScan().scan()) {
            assertThat(Streams.stream(partitions)
                            .mapToLong(PartitionStatistics::dataRecordCount)
                            .sum())
                    .isEqualTo(job.ids.size())
                    .isGreaterThan(fixture.readIds().size());
        }
    }
}
