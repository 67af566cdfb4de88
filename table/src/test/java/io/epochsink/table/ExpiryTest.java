package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryTest extends SimulatedTableTest {
    @Test
    void retainsConstantCountWithSparseHistoryAtNoExtraCall() {
        TestJob job = startJobWithExpiry(
                "epochsink.expiry.max-snapshots", "35", "epochsink.expiry.history-interval-ms", "1000000000000");
        long first = committer.loadTable().getHeadSnapshotId();
        int callCount = fixture.simulator.getHistory(0).size();

        committer.commitEpochs(job, 50);

        assertThat(fixture.simulator.getHistory(0)).hasSize(callCount + 50);
        // The limit applies to the base of a request, which adds one.
        assertThat(listSnapshotIds()).hasSize(36).contains(first);
        assertTableHolds(job);
    }

    @Test
    void retainsTagsBranchesAndExternalSnapshots() {
        TestJob job = startJobWithExpiry();
        committer.commitEpoch(job);
        long tagged = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createTag("audit", tagged).commit();
        committer.commitEpoch(job);
        long branchParent = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        long branchHead = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable()
                .manageSnapshots()
                .createBranch("work", branchHead)
                .setMinSnapshotsToKeep("work", 2)
                .commit();
        fixture.appendExternalRow(1);
        long external = committer.loadTable().getHeadSnapshotId();

        committer.commitEpochs(job, 8);

        assertThat(listSnapshotIds())
                .contains(tagged, branchParent, branchHead, external)
                .hasSize(4 + 3);
        assertThat(fixture.readIds(tagged)).containsExactlyInAnyOrderElementsOf(job.ids.subList(0, 6));
    }

    @ParameterizedTest
    @CsvSource({
        "history.expire.min-snapshots-to-keep, 5, 6",
        "history.expire.max-snapshot-age-ms, 3600000, 9",
        "gc.enabled, false, 9",
        "epochsink.expiry.enabled, false, 9",
        "epochsink.expiry.enabled, TRUE, 3",
        "epochsink.expiry.max-snapshots, many, 9"
    })
    void respectsTableProperty(String key, String value, int expectedCount) {
        TestJob job = startJobWithExpiry();
        fixture.loadTable().updateProperties().set(key, value).commit();

        committer.commitEpochs(job, 8);

        assertThat(listSnapshotIds()).hasSize(expectedCount);
    }

    @Test
    void idleJobResumesAfterAllItsSnapshotsExpired() {
        TestJob job = startJobWithExpiry();
        committer.commitEpochs(job, 2);
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        committer.commitEpochs(other, 6);
        replaceCommitter();

        assertThat(fixture.loadTable().snapshots())
                .noneMatch(snapshot -> snapshot.summary().containsKey("epochsink.epoch.parcels"));
        committer.commitEpoch(job);
        assertTableHolds(job, other.ids.toArray(Long[]::new));
    }

    private TestJob startJobWithExpiry(String... overrides) {
        Stream<String> defaults = Stream.of(
                "epochsink.maintenance.enabled", "true",
                "epochsink.compaction.enabled", "false",
                "epochsink.manifest-merge.enabled", "false",
                "epochsink.expiry.max-snapshots", "2");
        Stream<String> rest =
                overrides.length == 0 ? Stream.of("epochsink.expiry.history-retention-ms", "0") : Stream.of(overrides);
        return startJob(Stream.concat(defaults, rest).toArray(String[]::new));
    }

    private List<Long> listSnapshotIds() {
        return Lists.newArrayList(Iterables.transform(fixture.loadTable().snapshots(), Snapshot::snapshotId));
    }
}
