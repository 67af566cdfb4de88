package io.epochsink.writer.record;

/**
 * Thrown by a decoder for a record that becomes a row only after a change of the table. It includes the changes that the
 * decoder's earlier records need. The writer asks for the last one, and decodes the records again in the next round.
 */
public final class SchemaChangeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String schemaJson;
    private final String fieldIdentities;

    /** The arguments are the fields of {@code RequestSchema}. Each is empty if it is unchanged. */
    public SchemaChangeException(String schemaJson, String fieldIdentities) {
        super("A record needs a change of the table's schema", null, false, false);
        this.schemaJson = schemaJson;
        this.fieldIdentities = fieldIdentities;
    }

    public String getSchemaJson() {
        return schemaJson;
    }

    public String getFieldIdentities() {
        return fieldIdentities;
    }
}
