package io.epochsink.table.definition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SchemaEvolutionTest {
    private static final Types.NestedField ID = Types.NestedField.optional(1, "id", Types.IntegerType.get());
    private static final Types.NestedField CITY = Types.NestedField.optional(3, "city", Types.StringType.get());
    private static final Types.NestedField ZIP = Types.NestedField.optional(4, "ZIP", Types.StringType.get());
    private static final Schema SCHEMA = new Schema(ID, createAddress(CITY));

    @Test
    void findsOptionalFieldsThatWereAddedAtAnyDepth() {
        Schema later =
                new Schema(ID, createAddress(CITY, ZIP), Types.NestedField.optional(5, "depot", Types.LongType.get()));

        assertThat(SchemaEvolution.findAddedNames(SCHEMA, later)).contains(Set.of("zip", "depot"));
    }

    @Test
    void findsTheKeyThatTheCommentOfAnAddedFieldNames() {
        Schema later = new Schema(
                ID,
                createAddress(CITY),
                Types.NestedField.optional(5, "ID_2", Types.LongType.get(), "Source field \"ID\""));

        assertThat(SchemaEvolution.findAddedNames(SCHEMA, later)).contains(Set.of("id_2", "id"));
    }

    static Stream<Schema> listOtherChanges() {
        return Stream.of(
                new Schema(ID),
                new Schema(ID, createAddress(ZIP)),
                new Schema(createAddress(CITY), ID),
                new Schema(ID.asRequired(), createAddress(CITY)),
                new Schema(ID, createAddress(CITY), ZIP.asRequired()),
                new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()), createAddress(CITY)),
                new Schema(Types.NestedField.optional(1, "renamed", Types.IntegerType.get()), createAddress(CITY)));
    }

    @ParameterizedTest
    @MethodSource("listOtherChanges")
    void findsNoNamesAfterAnyOtherChange(Schema later) {
        assertThat(SchemaEvolution.findAddedNames(SCHEMA, later)).isEmpty();
    }

    static Stream<Schema> listIrreversibleChanges() {
        return Stream.of(
                new Schema(ID),
                new Schema(ID, createAddress(CITY, ZIP)),
                new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()), createAddress(CITY)));
    }

    @ParameterizedTest
    @MethodSource("listIrreversibleChanges")
    void schemaBeforeADropAnAdditionOrAPromotionIsNotReachable(Schema changed) {
        TableMetadata earlier = createMetadata(SCHEMA);
        TableMetadata later = earlier.updateSchema(changed);

        assertThat(SchemaEvolution.isReachable(earlier, later)).isTrue();
        assertThat(SchemaEvolution.isReachable(later, earlier)).isFalse();
    }

    @Test
    void schemaThatReassignsAFieldIdIsNotReachable() {
        TableMetadata backup = createMetadata(SCHEMA);
        TableMetadata lost = backup.updateSchema(new Schema(ID, createAddress(CITY), ZIP));
        Schema otherParent = new Schema(ID, createAddress(CITY, ZIP));
        Schema otherType =
                new Schema(ID, createAddress(CITY), Types.NestedField.optional(4, "fee", Types.LongType.get()));

        assertThat(SchemaEvolution.isReachable(lost, backup.updateSchema(otherParent)))
                .isFalse();
        assertThat(SchemaEvolution.isReachable(lost, backup.updateSchema(otherType)))
                .isFalse();
    }

    private static TableMetadata createMetadata(Schema schema) {
        return TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), "s3://bucket/table", Map.of());
    }

    private static Types.NestedField createAddress(Types.NestedField... fields) {
        return Types.NestedField.optional(2, "address", Types.StructType.of(fields));
    }
}
