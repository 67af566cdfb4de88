package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.Target;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the column {@code COLUMN_as_TYPE} of a branch that the column of its field cannot hold. A branch first takes it by name, and
 * from then on by a stored entry.
 *
 * @param enclosingStructs the records or messages around the field
 * @param otherFieldNames the earlier and later names of the field
 * @param filledColumnIds of the columns that the fields of the field's record fill
 */
record SiblingColumns(
        ColumnNames names,
        ColumnFacts facts,
        Set<Field> mappedColumns,
        List<Struct> enclosingStructs,
        Collection<String> otherFieldNames,
        Set<Integer> filledColumnIds) {
    /** Returns the column beside {@code column} of the first of {@code branchNames} that has one. */
    @Nullable
    Field findColumn(Collection<String> branchNames, Target target, Field column) throws InvalidValueException {
        Field parent = target.parent();
        if (parent == null) {
            return null;
        }
        List<String> prefixes = new ArrayList<>(List.of(column.name, target.name()));
        prefixes.addAll(otherFieldNames);
        for (String branchName : branchNames) {
            for (Field stored : facts.listBranchColumns(parent, column, branchName)) {
                if (isAvailable(stored, column)) {
                    return stored;
                }
            }
            for (String prefix : prefixes) {
                String name = prefix + "_" + branchName;
                Field named = names.findColumn(parent, name);
                if (named != null
                        && isAvailable(named, column)
                        && enclosingStructs.stream().allMatch(struct -> struct.findProperty(name) == null)) {
                    return named;
                }
            }
        }
        return null;
    }

    /** A sibling passes to a column that replaces that of its union. */
    private boolean isAvailable(Field sibling, Field column) {
        List<Integer> unionColumnIds = facts.listUnionColumnIds(sibling);
        return !mappedColumns.contains(sibling)
                && !facts.isFilledByField(sibling)
                && (unionColumnIds.contains(column.id)
                        || unionColumnIds.stream().noneMatch(filledColumnIds::contains));
    }
}
