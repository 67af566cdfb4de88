package io.epochsink.table.definition;

import io.epochsink.protocol.v1.ComputedColumn;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.metadata.ColumnHistory;
import java.util.function.UnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/** Checks the columns of a job's {@code deduplicate.key}, and its computed columns. Each method throws {@link InvalidJobException} if one is unusable. */
public final class SelectionColumns {
    private SelectionColumns() {}

    /** A name follows a rename of its column. */
    public static void checkColumns(JobSpec job, TableMetadata table) {
        Schema schema = table.schema();
        checkColumns(
                job,
                schema,
                name -> schema.findField(name) != null
                        ? name
                        : ColumnHistory.readFrom(table).resolvePath(schema, name));
    }

    static void checkColumns(JobSpec job, Schema schema, UnaryOperator<String> resolveName) {
        for (ComputedColumn computed : job.getExpressions().getColumnsList()) {
            NestedField column = schema.asStruct().field(resolveName.apply(computed.getColumn()));
            if (column == null || !column.type().isPrimitiveType()) {
                throw TableChecks.refuseTable(
                        job.getTable(),
                        "source.mapping computes '" + computed.getColumn()
                                + "', which is no top-level column of a primitive type");
            }
        }
        for (String name : job.getDeduplication().getKeyColumnsList()) {
            NestedField column = name.isEmpty() ? null : schema.findField(resolveName.apply(name));
            if (column == null || schema.accessorForField(column.fieldId()) == null) {
                throw TableChecks.refuseTable(
                        job.getTable(),
                        "deduplicate.key names '" + name + "', which is no column outside lists and maps");
            }
            Type type = column.type();
            if (!type.isPrimitiveType() || type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE) {
                throw TableChecks.refuseTable(
                        job.getTable(),
                        "deduplicate.key names '" + name + "', of type " + type
                                + "; expected a primitive type other than float and double");
            }
        }
    }
}
