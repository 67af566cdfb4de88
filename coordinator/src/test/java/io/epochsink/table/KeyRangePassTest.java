package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.TableLocations;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRangePassTest extends CompactedTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passRewritesTheFinalFilesOfASortedTableOnce(boolean isSorted) {
        TestJob job = startJob("write.target-file-size-bytes", "1");
        if (isSorted) {
            fixture.loadTable()
                    .replaceSortOrder()
                    .asc(Expressions.bucket("id", 100))
                    .commit();
        }
        committer.commitEpochs(job, 3);
        enableMaintenance();
        commitRewritesUntil(job, this::hasOnlyFinalFiles);
        List<String> formerLocations = listLocations();

        fixture.loadTable()
                .updateProperties()
                .set("epochsink.compaction.key-range-files", "3")
                .commit();
        commitRewritesUntil(job, this::isPassFinished);

        if (isSorted) {
            assertThat(listLocations()).doesNotContainAnyElementsOf(formerLocations);
        } else {
            assertThat(listLocations()).hasSameElementsAs(formerLocations);
        }
        assertThat(failedTaskCount).hasValue(0);
        assertTableHolds(job);
    }

    private List<String> listLocations() {
        return fixture.listLiveFiles().stream().map(DataFile::location).toList();
    }

    private boolean isPassFinished() {
        Table table = fixture.loadTable();
        return table.currentSnapshot().dataManifests(table.io()).stream()
                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                .allMatch(manifest ->
                        TableLocations.getManifestLevel(manifest.path()) >= CompactionStage.KEY_RANGE_FINISHED_LEVEL);
    }
}
