package io.epochsink.sources.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field.Label;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Builds descriptors from {@code .proto} texts. Wire parses them, and protobuf-java resolves and validates their types. */
final class ProtoFiles {
    /** Registries do not list these among a schema's references. */
    private static final List<FileDescriptor> BUILT_IN_FILES = List.of(
            com.google.protobuf.AnyProto.getDescriptor(),
            com.google.protobuf.DurationProto.getDescriptor(),
            com.google.protobuf.EmptyProto.getDescriptor(),
            com.google.protobuf.FieldMaskProto.getDescriptor(),
            com.google.protobuf.StructProto.getDescriptor(),
            com.google.protobuf.TimestampProto.getDescriptor(),
            com.google.protobuf.WrappersProto.getDescriptor(),
            com.google.type.DateProto.getDescriptor(),
            com.google.type.DateTimeProto.getDescriptor(),
            com.google.type.DayOfWeekProto.getDescriptor(),
            com.google.type.DecimalProto.getDescriptor(),
            com.google.type.IntervalProto.getDescriptor(),
            com.google.type.LatLngProto.getDescriptor(),
            com.google.type.MoneyProto.getDescriptor(),
            com.google.type.PostalAddressProto.getDescriptor(),
            com.google.type.TimeOfDayProto.getDescriptor());

    private static final String DECIMAL_FILE_NAME = "confluent/type/decimal.proto";
    private static final String DECIMAL_FILE_TEXT = """
            syntax = "proto3";
            package confluent.type;
            message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }
            """;

    private ProtoFiles() {}

    /** Returns the last of {@code texts}. An unknown import is an error only if one of its types is used. */
    static FileDescriptor parseFiles(Map<String, String> texts) throws DescriptorValidationException {
        Map<String, FileDescriptor> files = new HashMap<>();
        BUILT_IN_FILES.forEach(file -> files.put(file.getName(), file));
        FileDescriptor last = parseFile(DECIMAL_FILE_NAME, DECIMAL_FILE_TEXT, files);
        for (Map.Entry<String, String> text : texts.entrySet()) {
            files.putIfAbsent(last.getName(), last);
            last = parseFile(text.getKey(), text.getValue(), files);
        }
        return last;
    }

    private static FileDescriptor parseFile(String name, String text, Map<String, FileDescriptor> knownFiles)
            throws DescriptorValidationException {
        ProtoFileElement element = new ProtoParser(Location.get(name), text.toCharArray()).readProtoFile();
        boolean isProto3 = element.getSyntax() == Syntax.PROTO_3;
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setName(name)
                .setSyntax(isProto3 ? "proto3" : "proto2")
                .setPackage(Objects.requireNonNullElse(element.getPackageName(), ""));
        List<FileDescriptor> dependencies = new ArrayList<>();
        for (String imported :
                Iterables.concat(element.getImports(), element.getPublicImports(), element.getWeakImports())) {
            if (knownFiles.containsKey(imported)) {
                file.addPublicDependency(dependencies.size()).addDependency(imported);
                dependencies.add(knownFiles.get(imported));
            }
        }
        addTypes(element.getTypes(), isProto3, file::addMessageType, file::addEnumType);
        return FileDescriptor.buildFrom(file.build(), dependencies.toArray(FileDescriptor[]::new));
    }

    private static void addTypes(
            List<TypeElement> types,
            boolean isProto3,
            Consumer<DescriptorProto> addMessage,
            Consumer<EnumDescriptorProto> addEnum) {
        for (TypeElement type : types) {
            if (type instanceof MessageElement message) {
                addMessage.accept(convertMessage(message, isProto3));
            } else if (type instanceof EnumElement element) {
                EnumDescriptorProto.Builder enumType =
                        EnumDescriptorProto.newBuilder().setName(element.getName());
                element.getConstants()
                        .forEach(constant -> enumType.addValueBuilder()
                                .setName(constant.getName())
                                .setNumber(constant.getTag()));
                addEnum.accept(enumType.build());
            }
        }
    }

    private static DescriptorProto convertMessage(MessageElement element, boolean isProto3) {
        checkArgument(
                element.getGroups().isEmpty(), "message %s has a group, which is not supported", element.getName());
        DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(element.getName());
        // The registry's message indexes count only declared messages, so these precede the entries of maps.
        addTypes(element.getNestedTypes(), isProto3, message::addNestedType, message::addEnumType);
        element.getOneOfs().forEach(oneof -> message.addOneofDeclBuilder().setName(oneof.getName()));
        for (FieldElement field : element.getFields()) {
            FieldDescriptorProto.Builder converted = convertField(field, message);
            if (isProto3 && field.getLabel() == Label.OPTIONAL) {
                converted.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
                message.addOneofDeclBuilder().setName("_" + field.getName());
            }
            message.addField(converted);
        }
        for (int index = 0; index < element.getOneOfs().size(); index++) {
            for (FieldElement field : element.getOneOfs().get(index).getFields()) {
                message.addField(convertField(field, message).setOneofIndex(index));
            }
        }
        return message.build();
    }

    private static FieldDescriptorProto.Builder convertField(FieldElement field, DescriptorProto.Builder message) {
        ProtoType type = ProtoType.get(field.getType());
        boolean isRepeated = type.isMap() || field.getLabel() == Label.REPEATED;
        if (type.isMap()) {
            DescriptorProto.Builder entry = message.addNestedTypeBuilder()
                    .setName(field.getName() + "_Entry")
                    .addField(createField("key", 1, Objects.requireNonNull(type.getKeyType())))
                    .addField(createField("value", 2, Objects.requireNonNull(type.getValueType())));
            entry.getOptionsBuilder().setMapEntry(true);
            type = ProtoType.get(entry.getName());
        }
        FieldDescriptorProto.Builder converted = createField(field.getName(), field.getTag(), type);
        return isRepeated ? converted.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED) : converted;
    }

    private static FieldDescriptorProto.Builder createField(String name, int number, ProtoType type) {
        FieldDescriptorProto.Builder field =
                FieldDescriptorProto.newBuilder().setName(name).setNumber(number);
        return type.isScalar()
                ? field.setType(FieldDescriptorProto.Type.valueOf(
                        "TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
                : field.setTypeName(type.toString());
    }
}
