package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.InvalidJobException;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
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

    @Test
    void refusesAnIdentityPartitionOnAFixedColumn() {
        JobSpec spec = TestJob.createSpec("parcels").toBuilder()
                .addColumns(Column.newBuilder().setName("code").setType("fixed[2]"))
                .build();
        assertRefused(spec.toBuilder().addPartitionBy("code").build(), "partition field 'code'");
        assertThat(committer.loadTable().findVersion()).isEmpty();

        fixture.startJob(committer, spec);
        fixture.loadTable().updateSpec().addField(Expressions.bucket("code", 4)).commit();
        assertThat(committer.loadTable().getLayout(spec).getPartitionSpecJson()).contains("bucket[4]");
        fixture.loadTable().updateSpec().addField("code").commit();
        assertRefused(spec, "partition field 'code'");
        assertThatThrownBy(() -> committer.loadTable().getLayout(spec)).isInstanceOf(InvalidJobException.class);
    }

    @Test
    void auditFailsOnAManifestWithAFixedPartitionValue() {
        committer.commitEpoch(startJob());
        Table table = fixture.loadTable();
        table.updateSchema().addColumn("code", Types.FixedType.ofLength(2)).commit();
        DataFile file = fixture.writeExternalFile(table, 2);
        table.updateSpec().addField("code").commit();
        table.newFastAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.location())
                        .withFileSizeInBytes(file.fileSizeInBytes())
                        .withRecordCount(1)
                        .withPartitionValues(List.of("0", "ab"))
                        .build())
                .commit();

        assertThat(fixture.auditTable()).get().asString().contains("partition field 'code'");
    }

    private void assertRefused(JobSpec spec, String expected) {
        assertThatThrownBy(() -> fixture.warehouse.createOrValidateTable(spec).join())
                .hasCauseInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expected);
    }
}
