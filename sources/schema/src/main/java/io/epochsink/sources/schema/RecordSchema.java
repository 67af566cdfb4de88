package io.epochsink.sources.schema;

import com.google.protobuf.Descriptors.DescriptorValidationException;
import io.epochsink.sources.options.FormatOptions;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A parsed schema of a source's records. */
public sealed interface RecordSchema permits AvroSchema, ProtobufSchema, JsonSchema {
    /**
     * Parses the last of {@code texts}, each of which may refer to the earlier ones by their keys.
     *
     * @throws SchemaException if a text is invalid
     */
    static RecordSchema parseSchema(FormatOptions.Format format, Map<String, String> texts) {
        try {
            return switch (format) {
                case AVRO -> AvroSchema.parseTexts(texts);
                case PROTOBUF -> new ProtobufSchema(ProtoFiles.parseFiles(texts));
                case JSON -> JsonSchema.parseTexts(texts);
            };
        } catch (IOException | DescriptorValidationException | RuntimeException | StackOverflowError e) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID,
                    "invalid " + format.name().toLowerCase(Locale.ROOT) + " schema: " + e.getMessage(),
                    format == FormatOptions.Format.JSON
                            && texts.values().stream().noneMatch(ConnectTypes::mentionsIntegerType));
        }
    }

    /** Returns the type of a record. {@code messageName} applies only to Protobuf. */
    SourceType deriveRecordType(Optional<String> messageName);

    /** Returns every type that a record with this schema can have. */
    default List<SourceType> listRecordTypes() {
        return List.of(deriveRecordType(Optional.empty()));
    }

    /** Like {@link #listRecordTypes}, with the fields that define no column. */
    default List<SourceType> listDeclaringTypes() {
        return listRecordTypes();
    }

    FormatOptions.Format getFormat();
}
