package io.epochsink.table.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.InvalidJobException;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableDefinitionTest {
    private static final JobSpec JOB = JobSpec.newBuilder()
            .setName("parcels")
            .setTable("analytics.events")
            .addColumns(Column.newBuilder().setName("id").setType("string"))
            .addColumns(Column.newBuilder().setName("time").setType("timestamptz"))
            .build();

    @Test
    void parsesNestedTypesWithAnyCaseAndSpacing() {
        Schema schema = TableDefinition.parse(withColumn(
                        "value", " MAP< String , list<struct<`unit price`: Decimal(12, 2),hash:fixed[4]>> > "))
                .schema();

        Types.StructType element = schema.findType("value")
                .asMapType()
                .valueType()
                .asListType()
                .elementType()
                .asStructType();
        assertThat(element.fieldType("unit price")).isEqualTo(Types.DecimalType.of(12, 2));
        assertThat(element.fieldType("hash")).isEqualTo(Types.FixedType.ofLength(4));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "value | varchar | 'varchar' is not one of",
                "value | list<int | expected '>' at index 8",
                "value | struct<> | expected a field name",
                "value | int int | unexpected text",
                "value | decimal(39,2) | P <= 38",
                "value | decimal(2,3) | scale exceeds",
                "value | list<timestamp_ns> | needs format-version 3",
                "value | struct<a: int, a: int> | Invalid columns",
                "ID | int | Invalid columns"
            },
            quoteCharacter = '"')
    void refusesInvalidColumn(String name, String type, String expected) {
        assertRefused(withColumn(name, type), expected);
    }

    @Test
    void refusesTypeThatIsNestedTooDeep() {
        assertRefused(withColumn("value", "list<".repeat(10_000)), "nested more than 32 deep");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id | identity",
                "HOUR( time ) | hour",
                "days(time) | day",
                "bucket(16, id) | bucket[16]",
                "bucket(id, 16) | bucket[16]",
                "truncate[4](id) | truncate[4]"
            })
    void parsesPartitionTransform(String transform, String expected) {
        PartitionSpec spec = TableDefinition.parse(
                        JOB.toBuilder().addPartitionBy(transform).build())
                .spec();

        assertThat(spec.fields().get(0).transform()).hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hour(id)", "week(time)", "missing", "bucket(id)", "bucket(0, id)", "hour(time, id)"})
    void refusesInvalidPartitionTransform(String transform) {
        assertRefused(JOB.toBuilder().addPartitionBy(transform).build(), "Invalid partition_by [" + transform + "]");
    }

    @ParameterizedTest
    @CsvSource({
        "format-version, 3",
        "write.parquet.compression-codec, brotli",
        "write.parquet.page-size-bytes, 1MB",
        "write.parquet.compression-level, high",
        "epochsink.compaction.enabled, no",
        "epochsink.watermark.parcels, {}"
    })
    void refusesInvalidTableProperty(String key, String value) {
        assertRefused(JOB.toBuilder().putTableProperties(key, value).build(), key);
    }

    @Test
    void refusesTableWithoutNamespaceAndEventTimeOfWrongType() {
        assertRefused(JOB.toBuilder().setTable("events").build(), "NAMESPACE.NAME");
        assertRefused(JOB.toBuilder().setEventTimeColumn("id").build(), "must be a timestamp");
    }

    @Test
    void refusesEventTimeColumnInsideAList() {
        assertRefused(
                withColumn("scans", "list<timestamptz>").toBuilder()
                        .setEventTimeColumn("scans.element")
                        .build(),
                "inside a list or a map");
    }

    private static JobSpec withColumn(String name, String type) {
        return JOB.toBuilder()
                .addColumns(Column.newBuilder().setName(name).setType(type))
                .build();
    }

    private static void assertRefused(JobSpec job, String expected) {
        assertThatThrownBy(() -> TableDefinition.parse(job))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expected);
    }
}
