package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.ColumnEntries;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * A column of a Parquet schema.
 *
 * @param path the groups that contain the column, without the root, and then its primitive type
 */
record ParquetColumn(List<Type> path, ColumnDescriptor descriptor) {
    /** Returns the columns in the order of their chunks. */
    static List<ParquetColumn> listColumns(MessageType schema) {
        List<ParquetColumn> columns = new ArrayList<>();
        for (ColumnDescriptor descriptor : schema.getColumns()) {
            List<Type> path = new ArrayList<>();
            Type node = schema;
            for (String name : descriptor.getPath()) {
                node = node.asGroupType().getType(name);
                path.add(node);
            }
            columns.add(new ParquetColumn(path, descriptor));
        }
        return columns;
    }

    String getName() {
        return String.join(".", descriptor.getPath());
    }

    PrimitiveType getType() {
        return descriptor.getPrimitiveType();
    }

    PrimitiveType.PrimitiveTypeName getTypeName() {
        return getType().getPrimitiveTypeName();
    }

    /** Returns the bytes of a value in a {@link ColumnVector}; 0 if each value has a length prefix. */
    int getValueWidth() {
        return switch (getTypeName()) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case FIXED_LEN_BYTE_ARRAY -> getType().getTypeLength();
            case BINARY -> 0;
            case INT96 -> throw new IllegalArgumentException("Column " + descriptor + " has an unsupported type");
        };
    }

    ColumnEntries.Shape getShape() {
        return new ColumnEntries.Shape(
                getValueWidth(),
                getTypeName() == PrimitiveType.PrimitiveTypeName.BOOLEAN,
                descriptor.getMaxDefinitionLevel(),
                descriptor.getMaxRepetitionLevel());
    }

    /** Returns a schema with this column alone. */
    MessageType toSchema() {
        Type node = getType();
        for (int depth = path.size() - 2; depth >= 0; depth--) {
            node = path.get(depth).asGroupType().withNewFields(node);
        }
        return new MessageType("table", node);
    }
}
