package io.epochsink.sources.binding;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.graph.Traverser;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.Target.Route;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;

/** The names and ids that one layout of a table uses. */
final class TableColumns {
    /** The {@code field_id} of a {@link FormerField} that is the name of a field of an earlier partition spec. */
    private static final int PARTITION_FIELD_ID = -1;

    final Field root;
    final TableLayout layout;
    final ColumnNames names;
    /** Dropped fields included, so that no former name leads to a new column. */
    final int lastFieldId;

    private final Schema schema;
    private final Set<String> lowerCasePartitionNames = new HashSet<>();
    private final Map<String, Route> routesByColumnPath = new HashMap<>();

    TableColumns(Field root, TableLayout layout) {
        this.root = root;
        this.layout = layout;
        names = new ColumnNames(layout.getFormerFieldsList());
        schema = new Schema(root.type.asStructType().fields());
        lastFieldId = layout.getFormerFieldsList().stream()
                .mapToInt(FormerField::getFieldId)
                .reduce(schema.highestFieldId(), Math::max);
        PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson())
                .fields()
                .forEach(field -> lowerCasePartitionNames.add(field.name().toLowerCase(Locale.ROOT)));
        layout.getFormerFieldsList().stream()
                .filter(former -> former.getFieldId() == PARTITION_FIELD_ID)
                .forEach(former -> lowerCasePartitionNames.add(former.getName()));
        for (Field parent :
                Traverser.<Field>forTree(field -> List.of(field.children)).breadthFirst(root)) {
            for (int index = 0; parent.kind == FieldKind.STRUCT && index < parent.children.length; index++) {
                Field column = parent.children[index];
                routesByColumnPath.putIfAbsent(column.getPath(), new Route(List.of(), parent, column));
            }
        }
    }

    /** Throws {@link IllegalArgumentException} if the table lacks the mapping's column. */
    Route createRoute(ColumnMapping mapping, String tableName) {
        Route route = routesByColumnPath.get(mapping.column());
        if (route == null) {
            throw new IllegalArgumentException(
                    "source.mapping names the column " + mapping.column() + ", which table " + tableName + " lacks");
        }
        checkArgument(
                route.parent().isRoot()
                        || (mapping.origin() == ColumnMapping.Origin.VALUE
                                && mapping.path().size() > 1),
                "source.mapping names the nested column %s, which only a field of the value in %s can fill",
                mapping.column(),
                route.parent().getPath());
        return new Route(
                mapping.origin() == ColumnMapping.Origin.HEADER ? List.of() : mapping.path(),
                route.parent(),
                route.column());
    }

    boolean isPartitionName(Field struct, String name) {
        return lowerCasePartitionNames.contains(
                (struct.isRoot() ? name : struct.getPath() + "." + name).toLowerCase(Locale.ROOT));
    }

    /** Returns whether {@code changed} has no new field with the name of a partition field. */
    boolean keepsPartitionNames(Schema changed) {
        return lowerCasePartitionNames.stream()
                .allMatch(name -> changed.caseInsensitiveFindField(name) == null
                        || schema.caseInsensitiveFindField(name) != null);
    }
}
