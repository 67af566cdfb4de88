package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitLogStore;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.history.LogDirectory;
import io.epochsink.table.history.LogHead;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.LogSegment;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.LogSnapshot.Change;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segments that a committer derives from the table's snapshots. */
class CommitLogTest {
    private static final Duration INTERVAL = Duration.ofHours(1);

    private TableFixture fixture;
    private TestCommitter committer;
    private TestJob job;
    private CommitLogStore log;

    /** The data files that were appended to the table, in the order of their commits. */
    private final List<String> appendedFiles = new ArrayList<>();

    @BeforeEach
    void startJob(@TempDir Path directory) throws IOException {
        fixture = new TableFixture(directory);
        committer = fixture.openCommitter();
        job = fixture.startJob(committer, TestJob.createSpec("parcels"));
        log = openLog();
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void logAddsEachAppendedFileOnceThroughMergesAndRewrites() {
        commitEpochs(2);
        Table table = fixture.loadTable();
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        DataFile external = fixture.writeExternalFile(table, 7);
        table.newAppend().appendFile(external).commit();
        appendedFiles.add(external.location());
        publishSegment();
        commitEpochs(1);
        fixture.compactAllFiles();
        commitEpochs(1);
        publishSegment();

        assertThat(readChanges()).containsOnly(Change.CHANGE_APPEND);
        assertThat(readAddedFiles()).containsExactlyElementsOf(appendedFiles);
        assertThat(readFiles(Iterables.getLast(readSnapshots()), manifest -> true))
                .containsExactlyInAnyOrderElementsOf(Lists.transform(fixture.listLiveFiles(), DataFile::location));
        assertThat(log.observeView(committer.loadTable())).isFalse();
        assertThat(openLog().observeView(committer.loadTable())).isFalse();
    }

    @Test
    void backlogIsSplitIntoIntervals() {
        commitEpochs(3);

        publishValue(writeSegment(log, Duration.ofNanos(1), false));

        assertThat(readSnapshots())
                .hasSize(3)
                .extracting(LogSnapshot::getTimestampUnixMs)
                .isSorted();
        assertThat(readAddedFiles()).containsExactlyElementsOf(appendedFiles);
    }

    @Test
    void deposedCommitterCannotReplaceASegment() {
        commitEpochs(1);
        CommitRequest lateRequest = committer.buildRequest(createPublication(writeSegment(log, INTERVAL, false)));
        log = openLog();
        commitEpochs(1);
        publishSegment();
        List<LogSnapshot> served = readSnapshots();

        assertThat(committer.sendRequest(lateRequest)).isNotEqualTo(new CallOutcome.Acknowledged());

        assertThat(openDirectory().listSegments()).hasSize(2);
        assertThat(readSnapshots()).isEqualTo(served);
        assertThat(readAddedFiles()).containsExactlyElementsOf(appendedFiles);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100})
    void newCommitterFindsExpiredSnapshotsInMetadataFiles(int listedVersionCount) {
        fixture.loadTable()
                .updateProperties()
                .set("write.metadata.previous-versions-max", Integer.toString(listedVersionCount))
                .set("write.metadata.delete-after-commit.enabled", "false")
                .commit();
        commitEpochs(1);
        publishSegment();
        commitExpiringEpochs(12);

        log = openLog();
        publishSegment();

        assertThat(readChanges()).containsOnly(Change.CHANGE_APPEND);
        assertThat(readAddedFiles()).containsExactlyElementsOf(appendedFiles);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANewCommitterNeedsMetadataFiles(boolean isNewCommitter) {
        commitEpochs(1);
        publishSegment();
        commitExpiringEpochs(5);
        fixture.deleteEarlierVersions();

        log = isNewCommitter ? openLog() : log;
        publishSegment();

        assertThat(readChanges().contains(Change.CHANGE_GAP)).isEqualTo(isNewCommitter);
        assertThat(readAddedFiles().equals(appendedFiles)).isEqualTo(!isNewCommitter);
    }

    @Test
    void missingManifestFailsUntilAGapIsAllowed() {
        commitEpochs(1);
        publishSegment();
        commitEpochs(1);
        Table table = fixture.loadTable();
        String manifest =
                table.currentSnapshot().dataManifests(table.io()).get(0).path();
        fixture.compactAllFiles();
        fixture.storage.deleteObjects(List.of(manifest));

        assertThatThrownBy(this::publishSegment).hasCauseInstanceOf(NotFoundException.class);
        publishValue(writeSegment(log, INTERVAL, true));

        assertThat(readChanges()).containsExactly(Change.CHANGE_APPEND, Change.CHANGE_GAP);
    }

    @Test
    void correctionsAndRollbacksHaveSnapshotsOfTheirOwn() {
        commitEpochs(1);
        DataFile first = fixture.appendExternalRow(1);
        DataFile second = fixture.appendExternalRow(2);
        publishSegment();
        int earlierCount = readSnapshots().size();
        Table table = fixture.loadTable();
        table.newDelete().deleteFile(first).commit();
        long deletionId = table.currentSnapshot().snapshotId();
        table.newOverwrite()
                .deleteFile(second)
                .addFile(fixture.writeExternalFile(table, 3))
                .commit();
        String value = writeSegment(log, INTERVAL, false);
        table.updateProperties().set(CommitLogStore.PROPERTY, value).commit();
        table.manageSnapshots().rollbackTo(deletionId).commit();

        assertThat(log.observeView(committer.loadTable())).isTrue();
        publishSegment();

        assertThat(Iterables.skip(readChanges(), earlierCount))
                .containsExactly(Change.CHANGE_DELETE, Change.CHANGE_OVERWRITE, Change.CHANGE_ROLLBACK);
    }

    @Test
    void trimmingKeepsTheStateAtTheCutoffAndTheHead() {
        for (int index = 0; index < 4; index++) {
            commitEpochs(1);
            publishSegment();
        }
        List<String> segments = openDirectory().listSegments();
        List<LogSnapshot> snapshots = readSnapshots();

        log.trimSegments(committer.loadTable(), LogDirectory.parseTime(segments.get(2)))
                .join();
        assertThat(openDirectory().listSegments()).isEqualTo(segments.subList(1, 4));
        assertThat(fixture.hasObject(snapshots.get(0).getManifestList())).isFalse();
        assertThat(readFiles(snapshots.get(1), manifest -> true)).hasSize(2 * TestJob.WRITER_COUNT);

        log.trimSegments(committer.loadTable(), Long.MAX_VALUE).join();
        assertThat(openDirectory().listSegments()).isEqualTo(segments.subList(3, 4));
        assertThat(readFiles(snapshots.get(3), manifest -> true)).containsExactlyInAnyOrderElementsOf(appendedFiles);
    }

    private CommitLogStore openLog() {
        return committer.store().getMaintenanceStore().findCommitLogStore().orElseThrow();
    }

    private void commitEpochs(int count) {
        for (int index = 0; index < count; index++) {
            committer.commitEpoch(job);
            appendedFiles.addAll(job.getLastStagedLocations());
            assertThat(log.observeView(committer.loadTable())).isTrue();
        }
    }

    /** Each request expires all snapshots but its base. */
    private void commitExpiringEpochs(int count) {
        for (int index = 0; index < count; index++) {
            TableView base = committer.loadTable();
            List<Long> expiredIds = loadMetadata().snapshots().stream()
                    .map(Snapshot::snapshotId)
                    .filter(id -> id != base.getHeadSnapshotId())
                    .toList();
            committer.commitBatch(job.toBatch(job.prepareEpoch()), new CommitIntent.Expiry(expiredIds));
            appendedFiles.addAll(job.getLastStagedLocations());
            assertThat(log.observeView(committer.loadTable())).isTrue();
        }
        assertThat(loadMetadata().snapshots()).hasSize(2);
    }

    private String writeSegment(CommitLogStore store, Duration interval, boolean allowsGap) {
        return store.writeSegment(committer.loadTable(), interval, allowsGap)
                .join()
                .orElseThrow();
    }

    private void publishSegment() {
        publishValue(writeSegment(log, INTERVAL, false));
    }

    private void publishValue(String value) {
        committer.commitBatch(createPublication(value));
        var unused = log.observeView(committer.loadTable());
    }

    private static CommitIntent[] createPublication(String value) {
        return new CommitIntent[] {
            new CommitIntent.Fence(Map.of()), new CommitIntent.Properties(Map.of(CommitLogStore.PROPERTY, value))
        };
    }

    private TableMetadata loadMetadata() {
        return ((LoadedTable) committer.loadTable()).getMetadata();
    }

    private LogDirectory openDirectory() {
        return LogDirectory.open(fixture.storage, loadMetadata());
    }

    private List<LogSnapshot> readSnapshots() {
        List<LogSnapshot> snapshots = new ArrayList<>();
        String location = LogHead.readFrom(loadMetadata()).orElseThrow().location();
        while (!location.isEmpty()) {
            LogSegment segment = openDirectory().readSegment(location);
            snapshots.addAll(0, segment.getSnapshotsList());
            location = segment.getPreviousLocation();
        }
        return snapshots;
    }

    private List<Change> readChanges() {
        return Lists.transform(readSnapshots(), LogSnapshot::getChange);
    }

    private List<String> readAddedFiles() {
        return readSnapshots().stream()
                .flatMap(snapshot ->
                        readFiles(snapshot, manifest -> manifest.getSnapshotId() == snapshot.getId()).stream())
                .toList();
    }

    private List<String> readFiles(LogSnapshot snapshot, Predicate<ManifestInfo> filter) {
        List<String> files = new ArrayList<>();
        String list = snapshot.getManifestList();
        ManifestLists.parseList(list, fixture.storage.getObject(list)).stream()
                .filter(filter)
                .forEach(manifest -> Manifests.forEachDataFile(
                        manifest,
                        new ObjectStorageFileIO(fixture.storage),
                        loadMetadata().specsById(),
                        file -> files.add(file.location())));
        return files;
    }
}
