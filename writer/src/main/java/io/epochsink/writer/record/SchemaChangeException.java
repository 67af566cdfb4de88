package io.epochsink.writer.record;

import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Thrown by a decoder for a record that fits the table only after a schema change. The writer asks for that change, and
 * decodes the record again in the next round.
 */
public final class SchemaChangeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String schemaJson;

    /** {@code requested} is the layout's schema with added fields and widened types. Fields are matched by name. */
    public SchemaChangeException(Schema requested) {
        super("A record needs a change of the table's schema");
        schemaJson = SchemaParser.toJson(requested);
    }

    public String getSchemaJson() {
        return schemaJson;
    }
}
