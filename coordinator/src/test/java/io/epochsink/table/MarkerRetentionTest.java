package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

/** The planned expiry keeps the summary entries by which other clients find their last commit. */
class MarkerRetentionTest extends MaintainedTableTest {
    private static final String QUERY_ID = "spark.sql.streaming.queryId";
    private static final String EPOCH_ID = "spark.sql.streaming.epochId";

    @Test
    void moreStreamsThanMaxSnapshotsFindTheirBatches() {
        TestJob job = startJob(
                "epochsink.maintenance.enabled", "true",
                "epochsink.expiry.max-snapshots", "3");
        List<String> queryIds =
                IntStream.range(0, 8).mapToObj(index -> "query-" + index).toList();
        queryIds.forEach(id -> fixture.loadTable()
                .newAppend()
                .set(QUERY_ID, id)
                .set(EPOCH_ID, Integer.toString(queryIds.indexOf(id)))
                .commit());

        for (int index = 0; index < 3 * queryIds.size(); index++) {
            committer.commitEpoch(job);
            // A query reads the newest ancestor with its id.
            Table table = fixture.loadTable();
            for (String id : queryIds) {
                assertThat(SnapshotUtil.currentAncestors(table))
                        .filteredOn(snapshot -> id.equals(snapshot.summary().get(QUERY_ID)))
                        .extracting(snapshot -> snapshot.summary().get(EPOCH_ID))
                        .startsWith(Integer.toString(queryIds.indexOf(id)));
            }
        }

        // The last request can have added an epoch and a rewrite.
        assertThat(SnapshotUtil.currentAncestors(fixture.loadTable())).hasSizeLessThanOrEqualTo(queryIds.size() + 2);
    }
}
