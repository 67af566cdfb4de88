package io.epochsink.compaction.rewrite.columns;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Draws nested schemas, their evolutions, and sort orders. */
final class RandomSchemas {
    private static final List<Type> PRIMITIVES = Stream.of(
                    "boolean",
                    "int",
                    "long",
                    "float",
                    "double",
                    "date",
                    "time",
                    "timestamp",
                    "timestamptz",
                    "string",
                    "string",
                    "binary",
                    "uuid",
                    "fixed[3]",
                    "decimal(7,2)",
                    "decimal(15,2)",
                    "decimal(25,2)")
            .<Type>map(Types::fromPrimitiveString)
            .toList();
    private static final int MAX_DEPTH = 3;

    private final Random random;
    private int lastFieldId;

    RandomSchemas(Random random) {
        this.random = random;
    }

    Schema drawSchema() {
        return new Schema(drawFields(2 + random.nextInt(7), 0));
    }

    /** Adds, drops, renames, moves and promotes fields at every depth, and makes some optional. */
    Schema evolveSchema(Schema schema) {
        return new Schema(evolveType(schema.asStruct(), 0).asStructType().fields());
    }

    /** Iceberg's Java library orders UUIDs as signed numbers, so they are sorted only by their bucket. */
    SortOrder drawOrder(Schema schema) {
        List<Types.NestedField> candidates = new TreeMap<>(TypeUtil.indexById(schema.asStruct()))
                .values().stream()
                        .filter(field ->
                                field.type().isPrimitiveType() && schema.accessorForField(field.fieldId()) != null)
                        .toList();
        SortOrder.Builder order = SortOrder.builderFor(schema);
        for (int count = candidates.isEmpty() ? 0 : random.nextInt(4); count > 0; count--) {
            Types.NestedField field = drawElement(candidates);
            List<Transform<Object, Object>> transforms = Stream.of(
                            "identity", "identity", "bucket[5]", "truncate[2]", "day", "hour")
                    .filter(name -> !name.equals("identity") || field.type().typeId() != Type.TypeID.UUID)
                    .map(RandomSchemas::parseTransform)
                    .filter(transform -> transform.canTransform(field.type()))
                    .toList();
            order.sortBy(
                    Expressions.transform(schema.findColumnName(field.fieldId()), drawElement(transforms)),
                    drawElement(List.of(SortDirection.values())),
                    drawElement(List.of(NullOrder.values())));
        }
        return order.build();
    }

    @SuppressWarnings("unchecked")
    private static Transform<Object, Object> parseTransform(String name) {
        return (Transform<Object, Object>) Transforms.fromString(name);
    }

    private List<Types.NestedField> drawFields(int count, int depth) {
        return Stream.generate(() -> drawField(depth)).limit(count).toList();
    }

    private Types.NestedField drawField(int depth) {
        int id = ++lastFieldId;
        return createField(
                id, (random.nextInt(4) == 0 ? "field " : "field") + id, random.nextInt(3) > 0, drawType(depth));
    }

    private Type drawType(int depth) {
        return switch (depth >= MAX_DEPTH ? -1 : random.nextInt(8)) {
            case 0 -> Types.StructType.of(drawFields(1 + random.nextInt(3), depth + 1));
            case 1 -> createList(drawField(depth + 1));
            case 2 -> createMap(drawField(MAX_DEPTH), drawField(depth + 1));
            default -> drawElement(PRIMITIVES);
        };
    }

    private Types.NestedField evolveField(Types.NestedField field, int depth) {
        return createField(
                field.fieldId(),
                field.name() + (random.nextInt(6) == 0 ? "r" : ""),
                field.isOptional() || random.nextInt(4) == 0,
                evolveType(field.type(), depth + 1));
    }

    private Type evolveType(Type type, int depth) {
        if (type instanceof Types.StructType struct) {
            List<Types.NestedField> fields = new ArrayList<>(struct.fields());
            Collections.shuffle(fields, random);
            if (fields.size() > 1 && random.nextInt(3) == 0) {
                // Iceberg's reader needs one of a struct's original fields to tell whether the struct is null.
                fields.remove(Collections.max(fields, Comparator.comparingInt(Types.NestedField::fieldId)));
            }
            fields.replaceAll(field -> evolveField(field, depth));
            drawFields(random.nextInt(2), depth).forEach(field -> fields.add(field.asOptional()));
            return Types.StructType.of(fields);
        }
        if (type instanceof Types.ListType list) {
            return createList(evolveField(list.fields().get(0), depth));
        }
        if (type instanceof Types.MapType map) {
            return createMap(map.fields().get(0), evolveField(map.fields().get(1), depth));
        }
        return switch (random.nextBoolean() ? type.typeId() : Type.TypeID.STRING) {
            case INTEGER -> Types.LongType.get();
            case FLOAT -> Types.DoubleType.get();
            case DECIMAL ->
                Types.DecimalType.of(Math.min(38, ((Types.DecimalType) type).precision() + random.nextInt(16)), 2);
            default -> type;
        };
    }

    private static Types.NestedField createField(int id, String name, boolean isOptional, Type type) {
        return isOptional ? optional(id, name, type) : required(id, name, type);
    }

    private static Type createList(Types.NestedField element) {
        return element.isOptional()
                ? Types.ListType.ofOptional(element.fieldId(), element.type())
                : Types.ListType.ofRequired(element.fieldId(), element.type());
    }

    private static Type createMap(Types.NestedField key, Types.NestedField value) {
        return value.isOptional()
                ? Types.MapType.ofOptional(key.fieldId(), value.fieldId(), key.type(), value.type())
                : Types.MapType.ofRequired(key.fieldId(), value.fieldId(), key.type(), value.type());
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
