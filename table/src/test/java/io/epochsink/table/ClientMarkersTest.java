package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.metadata.Summaries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CherrypickAncestorCommitException;
import org.apache.iceberg.exceptions.DuplicateWAPCommitException;
import org.apache.iceberg.util.SnapshotUtil;
import org.apache.iceberg.util.WapUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other clients search the ancestry of {@code main} for their last commit, and must find it despite the gaps that expiry leaves. */
class ClientMarkersTest extends SimulatedTableTest {
    private static final String QUERY_ID = "spark.sql.streaming.queryId";
    private static final String EPOCH_ID = "spark.sql.streaming.epochId";
    private static final int RETAINED_COUNT = 3;

    @BeforeEach
    void registerJob() {
        startJob();
    }

    @Test
    void eachStreamFindsItsLatestBatch() {
        commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "1"));
        commitExternally(Map.of(QUERY_ID, "b", EPOCH_ID, "7"));
        commitExternally(Map.of("flink.job-id", "c", "flink.max-committed-checkpoint-id", "8"));
        commitExternally(Map.of("kafka.connect.offsets.control.group", "{\"0\":9}"));
        commitAndExpire(2);
        commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "2"));

        commitAndExpire(2 * RETAINED_COUNT);

        assertThat(streamAncestors()).hasSize(RETAINED_COUNT);
        assertThat(findValue(QUERY_ID, "a", EPOCH_ID)).contains("2");
        assertThat(findValue(QUERY_ID, "b", EPOCH_ID)).contains("7");
        assertThat(findValue("flink.job-id", "c", "flink.max-committed-checkpoint-id"))
                .contains("8");
        assertThat(fixture.loadTable().currentSnapshot().summary())
                .containsEntry("kafka.connect.offsets.control.group", "{\"0\":9}");
    }

    /** A publication that is a fast-forward has only the key of a staged snapshot. */
    @ParameterizedTest
    @ValueSource(strings = {"published-wap-id", "wap.id"})
    void changeIsNotPublishedTwice(String key) {
        Table table = fixture.loadTable();
        table.newAppend().set("wap.id", "correction").stageOnly().commit();
        long stagedId = Streams.findLast(Streams.stream(table.snapshots()))
                .orElseThrow()
                .snapshotId();
        commitExternally(Map.of(key, "correction"));

        commitAndExpire(2 * RETAINED_COUNT);

        assertThatThrownBy(() -> WapUtil.validateWapPublish(
                        ((BaseTable) fixture.loadTable()).operations().current(), stagedId))
                .isInstanceOf(DuplicateWAPCommitException.class);
        assertThat(streamAncestors()).noneMatch(snapshot -> snapshot.summary().containsKey("wap.id"));
    }

    @Test
    void markerIsNoLongerCopiedOnceItsClientsSnapshotHasExpired() {
        long externalId = commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "1"));
        committer.commitFence();

        fixture.loadTable().expireSnapshots().expireSnapshotId(externalId).commit();
        committer.commitFence();

        assertThat(fixture.loadTable().currentSnapshot().summary()).doesNotContainKey(QUERY_ID);
    }

    /** Nessie shows only the head of {@code main}, so the second stream's commit hides the marker of the first. */
    @Test
    void twoStreamsFindTheirBatchesIfTheCatalogShowsNoHistory() {
        commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "1"));
        committer.commitFence();
        commitExternally(Map.of(QUERY_ID, "b", EPOCH_ID, "7"));
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .commit();
        assertThat(fixture.loadTable().snapshots()).hasSize(1);

        committer.commitFence();
        committer.commitFence();

        assertThat(findValue(QUERY_ID, "b", EPOCH_ID)).contains("7");
        KnownIssue.expectFailure(
                "Two Spark streams",
                () -> assertThat(findValue(QUERY_ID, "a", EPOCH_ID)).contains("1"));
    }

    /** Release 0.3.0 expired its snapshots after that of the stream, and copied no marker. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void streamFindsItsBatchBehindAGapUnlessItWasRolledBack(boolean mergesManifests, boolean isRolledBack) {
        Table table = fixture.loadTable();
        long parentId = table.currentSnapshot().snapshotId();
        table.newAppend()
                .appendFile(fixture.writeExternalFile(table, 1))
                .set(QUERY_ID, "a")
                .set(EPOCH_ID, "1")
                .commit();
        if (mergesManifests) {
            table.rewriteManifests().clusterBy(file -> 0).commit();
        }
        if (isRolledBack) {
            table.manageSnapshots().rollbackTo(parentId).commit();
        }
        long expiredId = commitExternally(Map.of());
        commitExternally(Map.of());
        fixture.loadTable().expireSnapshots().expireSnapshotId(expiredId).commit();

        committer.commitFence();

        assertThat(findValue(QUERY_ID, "a", EPOCH_ID)).isEqualTo(isRolledBack ? Optional.empty() : Optional.of("1"));
    }

    @Test
    void streamFindsItsBatchBehindAGapIfAnotherEngineHasRewrittenItsFiles() {
        Table table = fixture.loadTable();
        DataFile file = fixture.writeExternalFile(table, 1);
        table.newAppend().appendFile(file).set(QUERY_ID, "a").set(EPOCH_ID, "1").commit();
        table.newRewrite()
                .deleteFile(file)
                .addFile(fixture.writeExternalFile(table, 1))
                .commit();
        long expiredId = commitExternally(Map.of());
        commitExternally(Map.of());
        fixture.loadTable().expireSnapshots().expireSnapshotId(expiredId).commit();

        committer.commitFence();

        KnownIssue.expectFailure(
                "Two Spark streams",
                () -> assertThat(findValue(QUERY_ID, "a", EPOCH_ID)).contains("1"));
    }

    @Test
    void streamFindsItsBatchBehindAGapIfThatHasNoFiles() {
        commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "1"));
        long expiredId = commitExternally(Map.of());
        commitExternally(Map.of());
        fixture.loadTable().expireSnapshots().expireSnapshotId(expiredId).commit();

        committer.commitFence();

        KnownIssue.expectFailure(
                "Two Spark streams",
                () -> assertThat(findValue(QUERY_ID, "a", EPOCH_ID)).contains("1"));
    }

    /** Nessie shows only the head of {@code main}. */
    @Test
    void markerIsCopiedIfTheCatalogShowsNoHistory() {
        commitExternally(Map.of(QUERY_ID, "a", EPOCH_ID, "1"));
        committer.commitFence();

        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .commit();
        assertThat(fixture.loadTable().snapshots()).hasSize(1);
        committer.commitFence();

        assertThat(fixture.loadTable().currentSnapshot().summary()).containsEntry(QUERY_ID, "a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotIsNotCherryPickedTwice(boolean isFastForward) {
        Table table = fixture.loadTable();
        table.newAppend()
                .appendFile(fixture.writeExternalFile(table, 1))
                .stageOnly()
                .commit();
        Snapshot staged = Streams.findLast(Streams.stream(table.snapshots())).orElseThrow();
        if (!isFastForward) {
            commitAndExpire(2 * RETAINED_COUNT);
        }
        fixture.loadTable().manageSnapshots().cherrypick(staged.snapshotId()).commit();
        commitAndExpire(2 * RETAINED_COUNT);

        assertThatThrownBy(() -> fixture.loadTable()
                        .manageSnapshots()
                        .cherrypick(staged.snapshotId())
                        .commit())
                .isInstanceOf(CherrypickAncestorCommitException.class);
    }

    @Test
    void cherryPickBesideAPublicationRetainsOnlyTheLatestCopy() {
        long publishedId = commitExternally(Map.of("published-wap-id", "correction"));
        commitExternally(Map.of("source-snapshot-id", Long.toString(publishedId)));

        committer.commitFence();

        assertThat(committer.loadTable().getVersion().oldestMarkerSequenceNumber())
                .isEqualTo(fixture.loadTable().currentSnapshot().sequenceNumber());
    }

    @Test
    void everyCommitOfAFastForwardedBranchGetsAMarkerAndNoEarlierOne() {
        commitExternally(Map.of());
        Table table = fixture.loadTable();
        table.newAppend().toBranch("review").commit();
        table.newAppend().toBranch("review").commit();
        Snapshot head = table.snapshot("review");
        TableFixture.waitUntil("the clock advances", () -> System.currentTimeMillis() > head.timestampMillis());
        table.manageSnapshots().fastForwardBranch("main", "review").commit();

        commitAndExpire(2 * RETAINED_COUNT);

        assertThat(streamAncestors().map(snapshot -> snapshot.summary().get("source-snapshot-id")))
                .containsOnly(String.valueOf(head.snapshotId()), String.valueOf(head.parentId()));
    }

    @Test
    void requestProvesOnlyTheMarkersThatItCopiesFromBehindAGap() {
        int clientCount = 12;
        Table table = fixture.loadTable();
        for (int client = 0; client < clientCount; client++) {
            AppendFiles append =
                    table.newFastAppend().set(QUERY_ID, "stream-" + client).set(EPOCH_ID, "1");
            // The first marker has no file as its proof.
            if (client > 0) {
                append.appendFile(fixture.writeExternalFile(table, client));
            }
            append.commit();
        }
        long expiredId = commitExternally(Map.of());
        commitExternally(Map.of());
        fixture.loadTable().expireSnapshots().expireSnapshotId(expiredId).commit();
        committer.commitFence();
        assertThat(findValue(QUERY_ID, "stream-1", EPOCH_ID)).contains("1");
        long startCount = fixture.simulator.getCounters().get("get_requests");

        committer.commitFence();

        assertThat(fixture.simulator.getCounters().get("get_requests") - startCount)
                .isLessThan(clientCount / 2);
        for (int client = 3; client < clientCount; client++) {
            committer.commitFence();
            assertThat(findValue(QUERY_ID, "stream-" + client, EPOCH_ID)).contains("1");
        }
        assertThat(findValue(QUERY_ID, "stream-0", EPOCH_ID)).isEmpty();
    }

    private long commitExternally(Map<String, String> summary) {
        Table table = fixture.loadTable();
        AppendFiles append = table.newAppend();
        summary.forEach(append::set);
        append.commit();
        return table.currentSnapshot().snapshotId();
    }

    /** After each request, the table has {@link #RETAINED_COUNT} of epochsink's snapshots at most. */
    private void commitAndExpire(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            List<Long> ownIds = Streams.stream(fixture.loadTable().snapshots())
                    .filter(Summaries::isOwnSnapshot)
                    .map(Snapshot::snapshotId)
                    .toList();
            committer.commitBatch(
                    new CommitIntent.Fence(Map.of()),
                    new CommitIntent.Expiry(ownIds.subList(0, Math.max(0, ownIds.size() + 1 - RETAINED_COUNT))));
        }
    }

    private Optional<String> findValue(String clientKey, String clientId, String valueKey) {
        return streamAncestors()
                .map(Snapshot::summary)
                .filter(summary -> clientId.equals(summary.get(clientKey)))
                .map(summary -> summary.get(valueKey))
                .findFirst();
    }

    private Stream<Snapshot> streamAncestors() {
        return Streams.stream(SnapshotUtil.currentAncestors(fixture.loadTable()));
    }
}
