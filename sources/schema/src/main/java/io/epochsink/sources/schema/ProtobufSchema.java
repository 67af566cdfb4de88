package io.epochsink.sources.schema;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Ints;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code .proto} file. */
public final class ProtobufSchema implements RecordSchema {
    private final FileDescriptor file;
    private final ImmutableListMultimap<Descriptor, FieldDescriptor> extensionsByMessage;

    public ProtobufSchema(FileDescriptor file) {
        this.file = file;
        extensionsByMessage = Streams.stream(
                        Traverser.forGraph(FileDescriptor::getDependencies).breadthFirst(file))
                .flatMap(each -> Stream.concat(
                        each.getExtensions().stream(),
                        streamMessages(each).flatMap(message -> message.getExtensions().stream())))
                .collect(ImmutableListMultimap.toImmutableListMultimap(
                        FieldDescriptor::getContainingType, field -> field));
    }

    public List<Descriptor> listTopLevelMessages() {
        return file.getMessageTypes();
    }

    /** Returns the message with this name, with or without its package, or else the file's first. */
    public Descriptor getMessage(Optional<String> name) {
        return streamMessages(file)
                .filter(message -> name.isEmpty()
                        || List.of(name.get(), file.getPackage() + "." + name.get())
                                .contains(message.getFullName()))
                .findFirst()
                .orElseThrow(() -> new SchemaException(
                        SchemaException.Reason.INVALID, "the schema has no message " + name.orElse("at all")));
    }

    /** Returns the top-level message with this unqualified name, or else the only nested one. */
    public Optional<Descriptor> findMessageBySimpleName(String name) {
        List<Descriptor> matches = streamMessages(file)
                .filter(message -> message.getName().equals(name))
                .toList();
        return matches.stream()
                .filter(message -> matches.size() == 1 || message.getContainingType() == null)
                .findFirst();
    }

    /** Returns the message's fields, and then its extensions in this file and its imports, as in its {@link Struct}. */
    public List<FieldDescriptor> listFields(Descriptor message) {
        return Stream.concat(message.getFields().stream(), extensionsByMessage.get(message).stream())
                .toList();
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.PROTOBUF;
    }

    @Override
    public SourceType deriveRecordType(Optional<String> messageName) {
        return convertMessage(getMessage(messageName), new HashMap<>());
    }

    @Override
    public List<SourceType> listRecordTypes() {
        Map<Descriptor, Struct> structs = new HashMap<>();
        return streamMessages(file)
                .<SourceType>map(message -> convertMessage(message, structs))
                .toList();
    }

    private static Stream<Descriptor> streamMessages(FileDescriptor file) {
        return Streams.stream(Traverser.forTree(Descriptor::getNestedTypes).depthFirstPreOrder(file.getMessageTypes()));
    }

    /** It does not recurse, because a chain of messages can be longer than the stack. */
    private Struct convertMessage(Descriptor message, Map<Descriptor, Struct> structs) {
        Queue<Runnable> pendingConversions = new ArrayDeque<>();
        Struct struct = getStruct(message, null, structs, pendingConversions);
        while (!pendingConversions.isEmpty()) {
            pendingConversions.remove().run();
        }
        return struct;
    }

    /** A new struct gets its fields from {@code pendingConversions}. A {@code scalarForm} depends on its field, and is not shared. */
    private Struct getStruct(
            Descriptor message,
            @Nullable Scalar scalarForm,
            Map<Descriptor, Struct> structs,
            Queue<Runnable> pendingConversions) {
        Struct existing = scalarForm == null ? structs.get(message) : null;
        if (existing != null) {
            return existing;
        }
        Struct struct = new Struct(message.getFullName(), Set.of(), scalarForm);
        structs.put(message, struct);
        pendingConversions.add(() -> listFields(message)
                .forEach(field -> struct.addField(new Member(
                        field.getName(),
                        field.getNumber(),
                        Set.of(),
                        convertField(field, structs, pendingConversions)))));
        return struct;
    }

    private SourceType convertField(
            FieldDescriptor field, Map<Descriptor, Struct> structs, Queue<Runnable> pendingConversions) {
        if (field.isMapField()) {
            List<FieldDescriptor> entry = field.getMessageType().getFields();
            if (entry.size() != 2
                    || entry.get(0).getNumber() != 1
                    || entry.stream().anyMatch(FieldDescriptor::isRepeated)) {
                throw new SchemaException(
                        SchemaException.Reason.INVALID,
                        "the entry of map " + field.getFullName() + " is not a key and a value");
            }
            return new SourceType.MapOf(
                    convertField(entry.get(0), structs, pendingConversions),
                    convertField(entry.get(1), structs, pendingConversions));
        }
        SourceType type;
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            type = getStruct(field.getMessageType(), findScalarForm(field), structs, pendingConversions);
        } else {
            type = field.getType() == FieldDescriptor.Type.ENUM ? Scalar.PROTOBUF_ENUM : convertScalar(field);
        }
        return field.isRepeated() ? new SourceType.ListOf(type) : type;
    }

    /** A time of day stays a struct, which Spark can read. */
    private static @Nullable Scalar findScalarForm(FieldDescriptor field) {
        return switch (WellKnownMessage.classifyMessage(field.getMessageType())) {
            case WRAPPER -> convertScalar(field.getMessageType().getFields().get(0));
            case TIMESTAMP -> Scalar.ofName("timestamptz");
            case DATE -> Scalar.ofName("date");
            case BINARY_DECIMAL -> Scalar.ofDecimal(getParameter(field, "precision"), getParameter(field, "scale"));
            case TIME_OF_DAY, NONE -> null;
        };
    }

    private static int getParameter(FieldDescriptor field, String name) {
        String text = FieldParameters.decodeOptions(field.getOptions()).getOrDefault(name, "");
        return Objects.requireNonNullElse(Ints.tryParse(text), -1);
    }

    private static Scalar convertScalar(FieldDescriptor field) {
        return Scalar.ofName(
                switch (field.getType()) {
                    case BOOL -> "boolean";
                    case INT32, SINT32, SFIXED32 -> "int";
                    case INT64, SINT64, SFIXED64, UINT32, FIXED32 -> "long";
                    case UINT64, FIXED64 -> "decimal(20,0)";
                    case FLOAT -> "float";
                    case DOUBLE -> "double";
                    case STRING, ENUM -> "string";
                    case BYTES, MESSAGE, GROUP -> "binary";
                });
    }
}
