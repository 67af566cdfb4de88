package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogBackupTest extends SimulatedTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void catalogDeletesMetadataFilesOnlyIfOrphanRemovalIsOff(boolean removesOrphans) throws Throwable {
        TestJob job = startJob(
                "epochsink.maintenance.enabled",
                Boolean.toString(removesOrphans),
                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
                "2");
        String backup = ((HasTableOperations) fixture.loadTable())
                .operations()
                .current()
                .metadataFileLocation();

        committer.commitEpochs(job, 5);

        TableFixture.waitUntil(
                "the catalog has kept or deleted " + backup, () -> removesOrphans || !fixture.hasObject(backup));
        Executable assertBackupIsUsable =
                () -> assertThat(fixture.hasObject(backup)).isTrue();
        if (removesOrphans) {
            assertBackupIsUsable.execute();
        } else {
            KnownIssue.expectFailure("A table has `write.metadata.delete-after-commit.enabled`", assertBackupIsUsable);
        }
    }
}
