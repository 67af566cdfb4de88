package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.InvalidJobException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables whose properties or columns epochsink would have to disobey. */
class UnsupportedTableTest extends SimulatedTableTest {
    @ParameterizedTest
    @CsvSource({
        "write.upsert.enabled, TRUE, true",
        "write.location-provider.impl, com.example.Provider, true",
        "write.folder-storage.path, s3://warehouse/other, true",
        "write.object-storage.path, s3://warehouse/other, true",
        "parquet.encryption.column.keys, key:id, true",
        "write.format.default, orc, false"
    })
    void refusesProperty(String name, String value, boolean stopsRunningJob) {
        assertRefused(TestJob.createSpec("new", name, value), name);

        JobSpec spec = startJob().getState().getSpec();
        fixture.loadTable().updateProperties().set(name, value).commit();
        assertRefused(spec, name);
        assertThat(catchThrowable(() -> committer.loadTable().getLayout(spec)) instanceof InvalidJobException)
                .isEqualTo(stopsRunningJob);
    }

    @Test
    void acceptsPropertiesThatHaveNoEffect() {
        TestJob job = startJob(
                "write.upsert.enabled",
                "false",
                "write.format.default",
                "PARQUET",
                "write.folder-storage.path",
                "s3://warehouse/old",
                "write.data.path",
                "s3://warehouse/new");
        committer.commitEpoch(job);
        assertTableHolds(job);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_file", "_POS", "_partition", "_spec_id", "_deleted"})
    void refusesTheNameOfAMetadataColumn(String name) {
        JobSpec spec = TestJob.createSpec("parcels");
        assertRefused(
                spec.toBuilder()
                        .addColumns(Column.newBuilder().setName(name).setType("string"))
                        .build(),
                name);

        startJob();
        fixture.loadTable()
                .updateSchema()
                .addColumn(name, Types.StringType.get())
                .commit();
        assertRefused(spec, name);
    }

    private void assertRefused(JobSpec spec, String expected) {
        assertThatThrownBy(() -> fixture.warehouse.createOrValidateTable(spec).join())
                .hasCauseInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expected);
    }
}
