package io.epochsink.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New JSON keys under {@code on_unknown_field: add_column}. */
class AddColumnIT {
    @Test
    void writersThatNeedDifferentColumnsAtOnceSaveEachRowOnce(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.addJobSetting("parcels", "on_unknown_field: add_column");
            cluster.startJobs(3, "parcels");
            for (int slice = 0; slice < 3; slice++) {
                cluster.appendRows("parcels", slice, "wider", 10, ", \"grams\": 5, \"own" + slice + "\": true");
            }

            cluster.waitForExactRows("parcels");

            Table table = cluster.getTables().loadTable("test.parcels");
            assertThat(table.schema().columns())
                    .extracting(Types.NestedField::name)
                    .containsExactlyInAnyOrder("value", "grams", "own0", "own1", "own2");
            try (var rows = IcebergGenerics.read(table)
                    .where(Expressions.equal("grams", 5))
                    .build()) {
                assertThat(rows).hasSize(30);
            }
        }
    }
}
