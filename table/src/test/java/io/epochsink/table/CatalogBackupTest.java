package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogBackupTest extends SimulatedTableTest {
    @ParameterizedTest
    @ValueSource(strings = {"true", "false"})
    void metadataFileOutlivesTheMetadataLog(String isMaintenanceEnabled) {
        String backup = commitEpochsAfterBackup("epochsink.maintenance.enabled", isMaintenanceEnabled);

        assertThat(fixture.loadTable().properties())
                .doesNotContainKey(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED);
        assertThat(fixture.hasObject(backup)).isTrue();
    }

    @Test
    void metadataFileOutlivesTheMetadataLogOfATableWithDeleteAfterCommit() {
        String backup = commitEpochsAfterBackup(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");

        TableFixture.waitUntil("the catalog has deleted " + backup, () -> !fixture.hasObject(backup));
        KnownIssue.expectFailure(
                "A table has `write.metadata.delete-after-commit.enabled`",
                () -> assertThat(fixture.hasObject(backup)).isTrue());
    }

    /** Returns the location of the backup's metadata file. */
    private String commitEpochsAfterBackup(String property, String value) {
        TestJob job = startJob(property, value, TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "2");
        String backup = ((HasTableOperations) fixture.loadTable())
                .operations()
                .current()
                .metadataFileLocation();
        committer.commitEpochs(job, 5);
        return backup;
    }
}
