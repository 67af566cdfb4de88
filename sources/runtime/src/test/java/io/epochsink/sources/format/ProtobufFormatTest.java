package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.StateProto;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.RecordSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProtobufFormatTest {
    private static final List<String> TYPES = List.of(
            ("bool int32 int64 uint32 uint64 sint32 sint64 fixed32 fixed64 sfixed32 sfixed64 float double string bytes Size"
                            + " google.protobuf.Timestamp google.protobuf.BytesValue google.protobuf.Int64Value")
                    .split(" "));

    @TempDir
    Path directory;

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void validMergedAndCorruptRecordsMatchProtobufsOwnReader(int seed) throws IOException {
        Random random = new Random(seed);
        String text = createSchemaText(random, seed % 4 != 0);
        Descriptor type = parseSchema(Map.of("parcel.proto", text)).getMessage(Optional.empty());
        Files.writeString(directory.resolve("parcel.proto"), text);
        FormatFixture fixture =
                new FormatFixture(directory, Map.of("format", "protobuf", "schema_file", "parcel.proto"));
        List<byte[]> values = Stream.generate(() -> createMessage(type, random)
                        .toByteString()
                        .concat(
                                random.nextBoolean()
                                        ? ByteString.EMPTY
                                        : createMessage(type, random).toByteString())
                        .toByteArray())
                .limit(40)
                .toList();
        assertThat(fixture.stageValues(values).rows())
                .isEqualTo(
                        values.stream().map(value -> readReference(type, value)).toList());

        // These are not merged, because only the reference decodes an occurrence that a later one replaces.
        List<byte[]> corrupt = Stream.generate(() -> createMessage(type, random).toByteArray())
                .limit(40)
                .map(value -> FormatFixture.corruptValue(value, random))
                .toList();
        FormatFixture.Result result = fixture.stageValues(corrupt);
        assertThat(result.reasons()).isNotEmpty();
        assertThat(result.rows())
                .isEqualTo(IntStream.range(0, corrupt.size())
                        .filter(index -> !result.reasons().containsKey((long) index))
                        .mapToObj(index -> readReference(type, corrupt.get(index)))
                        .toList());
    }

    @Test
    void schemaFileWithImportsGivesTheColumnsOfProtocsDescriptor() {
        Path file = Path.of("../../protocol/src/main/proto/epochsink/v1/state.proto")
                .toAbsolutePath();
        FormatFixture fixture = new FormatFixture(
                directory, Map.of("format", "protobuf", "schema_file", file.toString(), "message", "JobState"));
        Map<String, String> descriptors = new LinkedHashMap<>();
        for (FileDescriptor each :
                Traverser.forGraph(FileDescriptor::getDependencies).depthFirstPostOrder(StateProto.getDescriptor())) {
            descriptors.put(
                    each.getName(),
                    Base64.getEncoder().encodeToString(each.toProto().toByteArray()));
        }
        FormatFixture compiled = new FormatFixture(
                directory, Map.of("format", "protobuf", "schema_texts", descriptors, "message", "JobState"));
        assertThat(fixture.listColumns()).isNotEmpty().isEqualTo(compiled.listColumns());
    }

    @Test
    void fieldThatTakesAnothersNameKeepsItsColumnOnlyByAMapping() throws IOException {
        try (FakeRegistry registry = new FakeRegistry(true)) {
            registry.registerSchema(
                    "parcels-value", "PROTOBUF", "syntax = 'proto3'; message M { int32 a = 1; int32 b = 2; }");
            FormatFixture fixture = new FormatFixture(
                    directory, Map.of("format", "protobuf", "schema_registry_url", registry.getUrl()));
            fixture.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
            int id = registry.registerSchema(
                    "parcels-value", "PROTOBUF", "syntax = 'proto3'; message M { int32 b = 1; int32 c = 2; }");

            byte[] value = FakeRegistry.prependHeader(id, new byte[] {0, 8, 1, 16, 2});
            assertThat(fixture.getReason(value)).contains("a: value.#1", "b: value.b");
            assertThat(fixture.replaceSource(Map.of(
                                    "format",
                                    "protobuf",
                                    "schema_registry_url",
                                    registry.getUrl(),
                                    "mapping",
                                    Map.of("a", "value.#1")))
                            .listRows(value))
                    .containsExactly(Map.of("a", 1, "b", 2));
        }
    }

    @Test
    void followsTheRegistrysReferencesAndMessageIndexes() throws IOException {
        try (FakeRegistry registry = new FakeRegistry(true)) {
            registry.registerSchema(
                    "common/customer.proto",
                    "PROTOBUF",
                    "syntax = 'proto3'; package common; message Customer { int32 id = 1; }");
            int id = registry.registerSchema("parcels-value", "PROTOBUF", """
                    syntax = "proto3";
                    import "common/customer.proto";
                    import "confluent/meta.proto";
                    message First { int32 count = 1 [(confluent.field_meta) = { doc: "text" }]; }
                    message Second { map<string, int32> tags = 1; message Inner { common.Customer customer = 1; } }
                    """, "common/customer.proto");
            FormatFixture fixture = new FormatFixture(
                    directory,
                    Map.of(
                            "format",
                            "protobuf",
                            "schema_registry_url",
                            registry.getUrl(),
                            "mapping",
                            Map.of("customer_id", "value.customer.id")),
                    "count long",
                    "customer_id int");

            FormatFixture.Result result = fixture.stageValues(Stream.of(
                            "00", "000805", "0402000a020807", "001001", "0208")
                    .map(hex -> FakeRegistry.prependHeader(id, HexFormat.of().parseHex(hex)))
                    .toList());

            assertThat(result.rows())
                    .containsExactly(Map.of("count", 0L), Map.of("count", 5L), Map.of("customer_id", 7));
            assertThat(result.reasons().get(3L)).contains("message First has no field 2");
            assertThat(result.reasons().get(4L)).contains("message indexes");
        }
    }

    private static ProtobufSchema parseSchema(Map<String, String> texts) {
        return (ProtobufSchema) RecordSchema.parseSchema(FormatOptions.Format.PROTOBUF, texts);
    }

    private static String createSchemaText(Random random, boolean isProto3) {
        StringBuilder text = new StringBuilder("syntax = \"proto" + (isProto3 ? 3 : 2) + "\"; package test;\n")
                .append("import \"google/protobuf/timestamp.proto\"; import \"google/protobuf/wrappers.proto\";\n")
                .append("enum Size { S = 0; L = 1; XL = -4; }\n");
        for (int depth = 0; depth < 3; depth++) {
            text.append("message M").append(depth).append(" {\n");
            for (int number = 1; number <= 8 - 2 * depth; number++) {
                String type = depth < 2 && random.nextInt(4) == 0
                        ? "M" + (depth + 1)
                        : TYPES.get(random.nextInt(TYPES.size()));
                // The reference hides an unknown number of a proto2 enum, which this decoder saves.
                type = type.equals("Size") && !isProto3 ? "int32" : type;
                List<String> forms = List.of(
                        isProto3 ? "%s f%d = %2$d;" : "optional %s f%d = %2$d;",
                        "optional %s f%d = %2$d;",
                        "repeated %s f%d = %2$d;",
                        "map<sint64, %s> f%d = %2$d;",
                        "oneof o%2$d { %1$s f%2$d = %2$d; string g%2$d = %2$d000; }");
                text.append(forms.get(random.nextInt(forms.size())).formatted(type, number))
                        .append('\n');
            }
            text.append("}\n");
        }
        return text.toString();
    }

    private static Message createMessage(Descriptor type, Random random) {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
        if (type.getFullName().equals("google.protobuf.Timestamp")) {
            return message.setField(type.findFieldByNumber(1), (long) random.nextInt())
                    .setField(type.findFieldByNumber(2), random.nextInt(1_000_000) * 1_000)
                    .build();
        }
        for (FieldDescriptor field : type.getFields()) {
            for (int count = type.getOptions().getMapEntry() ? 1 : random.nextInt(3); count > 0; count--) {
                Object value = switch (field.getJavaType()) {
                    case INT -> random.nextInt() >> random.nextInt(32);
                    case LONG -> random.nextLong();
                    case FLOAT -> random.nextFloat();
                    case DOUBLE -> random.nextGaussian();
                    case BOOLEAN -> random.nextBoolean();
                    case STRING -> "é📦x".repeat(random.nextInt(3));
                    case BYTE_STRING ->
                        ByteString.copyFrom(BigInteger.valueOf(random.nextInt()).toByteArray());
                    case ENUM -> field.getEnumType().getValues().get(random.nextInt(3));
                    case MESSAGE -> createMessage(field.getMessageType(), random);
                };
                if (field.isRepeated()) {
                    message.addRepeatedField(field, value);
                } else {
                    message.setField(field, value);
                }
            }
        }
        return message.build();
    }

    private static Object readReference(Descriptor type, byte[] value) {
        try {
            return convertMessage(DynamicMessage.parseFrom(type, value));
        } catch (InvalidProtocolBufferException e) {
            return e.toString();
        }
    }

    private static Object convertMessage(Message message) {
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        if (message.getDescriptorForType().getFullName().equals("google.protobuf.Timestamp")) {
            return Instant.ofEpochSecond((Long) getField(message, 0), (Integer) getField(message, 1))
                    .atOffset(ZoneOffset.UTC);
        }
        if (message.getDescriptorForType().getFile().getName().equals("google/protobuf/wrappers.proto")) {
            return getField(message, 0);
        }
        Map<Object, Object> converted = new HashMap<>();
        for (FieldDescriptor field : fields) {
            if (field.isMapField()) {
                converted.put(
                        field.getName(),
                        ((List<?>) message.getField(field))
                                .stream()
                                        .map(Message.class::cast)
                                        .collect(Collectors.toMap(
                                                entry -> getField(entry, 0), entry -> getField(entry, 1))));
            } else if (field.isRepeated()) {
                converted.put(
                        field.getName(),
                        ((List<?>) message.getField(field))
                                .stream()
                                        .map(element -> convertValue(field, element))
                                        .toList());
            } else if (!field.hasPresence() || message.hasField(field)) {
                converted.put(field.getName(), getField(message, field.getIndex()));
            }
        }
        return converted;
    }

    private static Object getField(Message message, int index) {
        FieldDescriptor field = message.getDescriptorForType().getFields().get(index);
        return convertValue(field, message.getField(field));
    }

    private static Object convertValue(FieldDescriptor field, Object value) {
        return switch (field.getType()) {
            case MESSAGE -> convertMessage((Message) value);
            case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
            case UINT64, FIXED64 -> new BigDecimal(Long.toUnsignedString((Long) value));
            case BYTES -> ((ByteString) value).asReadOnlyByteBuffer();
            case ENUM -> ((EnumValueDescriptor) value).getName().replace("UNKNOWN_ENUM_VALUE_Size_", "");
            default -> value;
        };
    }
}
