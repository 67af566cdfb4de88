package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which branches of a union fill its column itself, and not a column {@code as_TYPE}. A union that gains a branch
 * must leave the column to the branch for which it was made.
 */
record UnionOwners(ColumnNames names, TopicFields topic, Set<Field> mappedColumns, boolean addsColumns) {
    private static final Set<FieldKind> INTEGER_COLUMNS = Set.of(
            FieldKind.INT,
            FieldKind.LONG,
            FieldKind.FLOAT,
            FieldKind.DOUBLE,
            FieldKind.DECIMAL,
            FieldKind.STRING,
            FieldKind.TIMESTAMP,
            FieldKind.TIMESTAMPTZ);
    private static final Set<FieldKind> STRING_COLUMNS = Set.of(
            FieldKind.STRING,
            FieldKind.BINARY,
            FieldKind.UUID,
            FieldKind.DATE,
            FieldKind.TIME,
            FieldKind.TIMESTAMP,
            FieldKind.TIMESTAMPTZ);

    /** {@code members} are the branches without a column of their own in {@code column}. */
    List<Member> listOwners(List<Member> members, Field column) throws InvalidValueException {
        List<Member> fitting = members.stream()
                .filter(member -> fitsColumn(member.type(), column))
                .toList();
        if (column.kind != FieldKind.STRUCT) {
            return addsColumns && !fitting.isEmpty() ? fitting : members;
        }
        List<Field> children = Stream.of(column.children)
                .filter(child -> !mappedColumns.contains(child))
                .toList();
        if (!children.isEmpty() && children.stream().allMatch(child -> child.name.startsWith("as_"))) {
            return List.of();
        }
        return addsColumns && fitting.size() > 1 ? selectEarliestRecords(fitting, column) : fitting;
    }

    /** Records of which nothing is known share the struct, each field by its name. */
    private List<Member> selectEarliestRecords(List<Member> records, Field struct) throws InvalidValueException {
        List<Member> stored = new ArrayList<>();
        for (Member record : records) {
            if (new ColumnMatcher(names, topic, topic.getKnownFields((Struct) record.type()), "", struct)
                    .hasFilledAColumn()) {
                stored.add(record);
            }
        }
        int firstIndex = records.stream().mapToInt(this::getFirstIndex).min().orElseThrow();
        return stored.isEmpty()
                ? records.stream()
                        .filter(record -> getFirstIndex(record) == firstIndex)
                        .toList()
                : stored;
    }

    private int getFirstIndex(Member record) {
        return topic.getFirstIndex((Struct) record.type());
    }

    /** Returns whether values of {@code type} keep their meaning in {@code column}. The text "7" is not the integer 7. */
    private static boolean fitsColumn(SourceType type, Field column) {
        if (type instanceof Struct struct) {
            return column.kind == FieldKind.STRUCT
                    || column.kind == (struct.getFields().isEmpty() ? FieldKind.BOOLEAN : FieldKind.BINARY);
        }
        if (!(type instanceof Scalar scalar)) {
            return column.kind == (type instanceof SourceType.MapOf ? FieldKind.MAP : FieldKind.LIST);
        }
        return (scalar.timeCount() != null && (column.kind == FieldKind.INT || column.kind == FieldKind.LONG))
                || switch (scalar.columnType().typeId()) {
                    case INTEGER, LONG -> INTEGER_COLUMNS.contains(column.kind);
                    case STRING -> STRING_COLUMNS.contains(column.kind);
                    case FLOAT, DOUBLE -> column.kind == FieldKind.FLOAT || column.kind == FieldKind.DOUBLE;
                    case TIME, DECIMAL, BINARY ->
                        column.kind == FieldKind.STRING
                                || column.type.typeId() == scalar.columnType().typeId();
                    default -> column.type.typeId() == scalar.columnType().typeId();
                };
    }
}
