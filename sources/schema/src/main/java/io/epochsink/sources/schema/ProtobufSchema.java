package io.epochsink.sources.schema;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.epochsink.sources.options.FormatOptions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A {@code .proto} file. */
public record ProtobufSchema(FileDescriptor file) implements RecordSchema {
    public static final String COMMENT_PREFIX = "Protobuf field ";

    /** Returns the comment of the field's column, by which the field finds it after either is renamed. */
    public static String formatComment(FieldDescriptor field) {
        return COMMENT_PREFIX + field.getNumber() + " of "
                + field.getContainingType().getFullName();
    }

    public static boolean isTimestamp(Descriptor message) {
        return message.getFullName().equals("google.protobuf.Timestamp");
    }

    /** Returns whether {@code message} is one of {@code google.protobuf.Int32Value} and its relatives. */
    public static boolean isWrapper(Descriptor message) {
        return message.getFile().getName().equals("google/protobuf/wrappers.proto");
    }

    /** Returns the message with this name, with or without its package, or else the file's first. */
    public Descriptor getMessage(Optional<String> name) {
        return file.getMessageTypes().stream()
                .flatMap(ProtobufSchema::streamMessages)
                .filter(message -> name.isEmpty()
                        || List.of(name.get(), file.getPackage() + "." + name.get())
                                .contains(message.getFullName()))
                .findFirst()
                .orElseThrow(() -> new SchemaException(
                        SchemaException.Reason.INVALID, "the schema has no message " + name.orElse("at all")));
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.PROTOBUF;
    }

    @Override
    public ColumnType deriveRowType(Optional<String> messageName) {
        return convertMessage(getMessage(messageName), new HashSet<>());
    }

    private static Stream<Descriptor> streamMessages(Descriptor message) {
        return Stream.concat(
                Stream.of(message), message.getNestedTypes().stream().flatMap(ProtobufSchema::streamMessages));
    }

    /** No column type is recursive, so a message inside itself keeps its Protobuf encoding. */
    private static ColumnType convertMessage(Descriptor message, Set<Descriptor> enclosing) {
        if (isTimestamp(message)) {
            return ColumnType.ofName("timestamptz");
        }
        if (isWrapper(message)) {
            return convertField(message.getFields().get(0), enclosing);
        }
        if (!enclosing.add(message)) {
            return ColumnType.ofName("binary");
        }
        Map<String, ColumnType> fields = new LinkedHashMap<>();
        message.getFields()
                .forEach(field -> fields.put(
                        field.getName(), convertField(field, enclosing).withComment(formatComment(field))));
        enclosing.remove(message);
        return ColumnType.ofStruct(fields);
    }

    private static ColumnType convertField(FieldDescriptor field, Set<Descriptor> enclosing) {
        if (field.isMapField()) {
            List<FieldDescriptor> entry = field.getMessageType().getFields();
            return ColumnType.ofMap(convertField(entry.get(0), enclosing), convertField(entry.get(1), enclosing));
        }
        ColumnType type = switch (field.getType()) {
            case MESSAGE, GROUP -> convertMessage(field.getMessageType(), enclosing);
            case BOOL -> ColumnType.ofName("boolean");
            case INT32, SINT32, SFIXED32 -> ColumnType.ofName("int");
            case INT64, SINT64, SFIXED64, UINT32, FIXED32 -> ColumnType.ofName("long");
            case UINT64, FIXED64 -> ColumnType.ofName("decimal(20,0)");
            case FLOAT -> ColumnType.ofName("float");
            case DOUBLE -> ColumnType.ofName("double");
            case STRING, ENUM -> ColumnType.ofName("string");
            case BYTES -> ColumnType.ofName("binary");
        };
        return field.isRepeated() ? ColumnType.ofList(type) : type;
    }
}
