package io.epochsink.sources.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field.Label;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.ExtendElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Converts the text of a {@code .proto} file, which Wire parses, to its descriptor. */
final class ProtoText {
    /** A comment, a string, or an octal value of an enum constant or field, which Wire would read as decimal. */
    private static final Pattern OCTAL_VALUE_OR_SKIPPED_TEXT = Pattern.compile(
            "//[^\\n]*+|/\\*.*?\\*/|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'|(?<![\\w.])0([0-7]{1,11})(?![\\w.])",
            Pattern.DOTALL);

    private static final int MAX_FIELD_NUMBER = (1 << 29) - 1;

    private ProtoText() {}

    static FileDescriptorProto parseFile(String name, String text) {
        String decimalText = OCTAL_VALUE_OR_SKIPPED_TEXT
                .matcher(text)
                .replaceAll(match -> match.group(1) == null ? "$0" : Long.toString(Long.parseLong(match.group(1), 8)));
        ProtoFileElement element = new ProtoParser(Location.get(name), decimalText.toCharArray()).readProtoFile();
        boolean isProto3 = element.getSyntax() == Syntax.PROTO_3;
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setSyntax(isProto3 ? "proto3" : "proto2")
                .setPackage(Objects.requireNonNullElse(element.getPackageName(), ""))
                .addAllDependency(
                        Iterables.concat(element.getImports(), element.getPublicImports(), element.getWeakImports()))
                .addAllExtension(convertExtensions(element.getExtendDeclarations()));
        addTypes(element.getTypes(), isProto3, file::addMessageType, file::addEnumType);
        return file.build();
    }

    /** Leaves out custom options, which no record has. */
    private static List<FieldDescriptorProto> convertExtensions(List<ExtendElement> declarations) {
        return declarations.stream()
                .filter(declaration -> !declaration.getName().matches("\\.?google\\.protobuf\\.\\w+Options"))
                .flatMap(declaration -> declaration.getFields().stream()
                        .map(field -> convertField(field, DescriptorProto.newBuilder())
                                .setExtendee(declaration.getName())
                                .build()))
                .toList();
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
        DescriptorProto.Builder message = DescriptorProto.newBuilder()
                .setName(element.getName())
                .addAllExtension(convertExtensions(element.getExtendDeclarations()));
        if (!element.getExtensions().isEmpty()) {
            message.addExtensionRangeBuilder().setStart(1).setEnd(MAX_FIELD_NUMBER + 1);
        }
        if (element.getOptions().stream()
                .anyMatch(option -> option.getName().equals("map_entry")
                        && option.getValue().equals("true"))) {
            message.getOptionsBuilder().setMapEntry(true);
        }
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
        if (!field.getOptions().isEmpty()) {
            converted.setOptions(FieldParameters.encodeOptions(field.getOptions()));
        }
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
