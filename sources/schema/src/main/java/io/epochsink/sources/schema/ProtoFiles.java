package io.epochsink.sources.schema;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Links {@code .proto} files, each given as text or as a descriptor in Base64. protobuf-java validates their types. */
final class ProtoFiles {
    static final String DECIMAL_FILE_NAME = "confluent/type/decimal.proto";

    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");
    private static final String DECIMAL_FILE_TEXT = """
            syntax = "proto3";
            package confluent.type;
            message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }
            """;
    /** Registries do not list these among a schema's references. */
    private static final List<FileDescriptor> BUILT_IN_FILES = List.of(
            com.google.protobuf.AnyProto.getDescriptor(),
            com.google.protobuf.ApiProto.getDescriptor(),
            com.google.protobuf.DescriptorProtos.getDescriptor(),
            com.google.protobuf.DurationProto.getDescriptor(),
            com.google.protobuf.EmptyProto.getDescriptor(),
            com.google.protobuf.FieldMaskProto.getDescriptor(),
            com.google.protobuf.SourceContextProto.getDescriptor(),
            com.google.protobuf.StructProto.getDescriptor(),
            com.google.protobuf.TimestampProto.getDescriptor(),
            com.google.protobuf.TypeProto.getDescriptor(),
            com.google.protobuf.WrappersProto.getDescriptor(),
            com.google.type.CalendarPeriodProto.getDescriptor(),
            com.google.type.ColorProto.getDescriptor(),
            com.google.type.DateProto.getDescriptor(),
            com.google.type.DateTimeProto.getDescriptor(),
            com.google.type.DayOfWeekProto.getDescriptor(),
            com.google.type.DecimalProto.getDescriptor(),
            com.google.type.ExprProto.getDescriptor(),
            com.google.type.FractionProto.getDescriptor(),
            com.google.type.IntervalProto.getDescriptor(),
            com.google.type.LatLngProto.getDescriptor(),
            com.google.type.LocalizedTextProto.getDescriptor(),
            com.google.type.MoneyProto.getDescriptor(),
            com.google.type.MonthProto.getDescriptor(),
            com.google.type.PhoneNumberProto.getDescriptor(),
            com.google.type.PostalAddressProto.getDescriptor(),
            com.google.type.QuaternionProto.getDescriptor(),
            com.google.type.TimeOfDayProto.getDescriptor());

    private ProtoFiles() {}

    /** Returns the last of {@code texts}. An unknown import is an error only if one of its types is used. */
    static FileDescriptor parseFiles(Map<String, String> texts) throws DescriptorValidationException, IOException {
        Map<String, FileDescriptor> files = new HashMap<>();
        BUILT_IN_FILES.forEach(file -> files.put(file.getName(), file));
        FileDescriptor last = parseFile(DECIMAL_FILE_NAME, DECIMAL_FILE_TEXT, files);
        for (Map.Entry<String, String> text : texts.entrySet()) {
            files.putIfAbsent(last.getName(), last);
            if (!files.containsKey(text.getKey())) {
                last = parseFile(text.getKey(), text.getValue(), files);
            }
        }
        return last;
    }

    private static FileDescriptor parseFile(String name, String text, Map<String, FileDescriptor> knownFiles)
            throws DescriptorValidationException, IOException {
        FileDescriptorProto parsed = BASE64.matcher(text.strip()).matches()
                ? FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text.strip()))
                : ProtoText.parseFile(name, text);
        FileDescriptorProto.Builder file = parsed.toBuilder()
                .setName(name)
                .clearDependency()
                .clearPublicDependency()
                .clearWeakDependency();
        List<FileDescriptor> dependencies = new ArrayList<>();
        for (String imported : parsed.getDependencyList()) {
            if (knownFiles.containsKey(imported)) {
                file.addPublicDependency(dependencies.size()).addDependency(imported);
                dependencies.add(knownFiles.get(imported));
            }
        }
        return FileDescriptor.buildFrom(file.build(), dependencies.toArray(FileDescriptor[]::new));
    }
}
