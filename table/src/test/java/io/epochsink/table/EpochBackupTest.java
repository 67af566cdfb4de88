package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Files that are deleted between the build of a request and the check after its commit. */
class EpochBackupTest extends SimulatedTableTest {
    @Test
    void dataFilesManifestAndManifestListAreRestored() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        List<String> earlierLocations = listTableObjects();
        PreparedEpoch epoch = job.prepareEpoch();
        CommitRequest request = committer.buildRequest(job.toBatch(epoch));
        retainBackups(Set.of(epoch));
        List<String> orphans = new ArrayList<>(listTableObjects());
        orphans.removeAll(earlierLocations);
        assertThat(orphans).containsAll(job.getLastStagedLocations());

        fixture.storage.deleteObjects(orphans);
        committer.sendRequest(request);

        assertThat(orphans).contains(fixture.loadTable().currentSnapshot().manifestListLocation());
        assertThat(findMissingFile(epoch)).isEmpty();
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    @Test
    void manifestListBelowTheHeadIsRestored() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        retainBackups(Set.of(epoch));
        committer.commitBatch(job.toBatch(epoch));
        String location = fixture.loadTable().currentSnapshot().manifestListLocation();
        committer.commitEpoch(job);
        fixture.storage.deleteObjects(List.of(location));

        assertThat(findMissingFile(epoch)).isEmpty();

        assertThat(fixture.storage.getObjectSize(location)).isPresent();
    }

    @Test
    void failedCopyIsRepeated() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring(".parquet"));
        retainBackups(Set.of(epoch));
        fixture.simulator.clearFaults();
        retainBackups(Set.of(epoch));

        committer.commitBatch(job.toBatch(epoch));
        fixture.storage.deleteObjects(job.getLastStagedLocations());

        assertThat(findMissingFile(epoch)).isEmpty();
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    @Test
    void discardedBackupRestoresNothing() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        retainBackups(Set.of(epoch));
        retainBackups(Set.of());
        String location = job.getLastStagedLocations().get(0);

        committer.commitBatch(job.toBatch(epoch));
        fixture.storage.deleteObjects(List.of(location));

        assertThat(findMissingFile(epoch)).contains(location);
    }

    @Test
    void fileThatAnotherClientHasErasedIsNotRestored() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        retainBackups(Set.of(epoch));
        String location = job.getLastStagedLocations().get(0);

        committer.commitBatch(job.toBatch(epoch));
        fixture.loadTable().newDelete().deleteFile(location).commit();
        fixture.storage.deleteObjects(List.of(location));

        assertThat(findMissingFile(epoch)).isEmpty();
        assertThat(fixture.storage.getObjectSize(location)).isEmpty();
    }

    private void retainBackups(Set<PreparedEpoch> epochs) {
        committer.store().retainBackups(committer.loadTable(), epochs).join();
    }

    private Optional<String> findMissingFile(PreparedEpoch epoch) {
        return committer
                .store()
                .findMissingLiveFile(committer.loadTable(), List.of(epoch))
                .join();
    }

    private List<String> listTableObjects() {
        return fixture.listObjects(fixture.loadTable().location() + "/");
    }
}
