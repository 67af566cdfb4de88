package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AvroFormatTest {
    @TempDir
    Path directory;

    private int nameCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void validAndCorruptRecordsMatchAvrosOwnReader(int seed) throws IOException {
        Random random = new Random(seed);
        Schema schema = createRecord(random, 0);
        FormatFixture fixture = createFixture(schema, Map.of());
        List<byte[]> values = new ArrayList<>();
        for (Object record : new RandomData(schema, 40, seed)) {
            values.add(encodeRecord(schema, record, random.nextBoolean()));
        }
        assertThat(fixture.stageValues(values).rows())
                .isEqualTo(values.stream()
                        .map(value -> readReference(schema, value))
                        .toList());

        List<byte[]> corrupt = values.stream()
                .map(value -> FormatFixture.corruptValue(value, random))
                .toList();
        FormatFixture.Result result = fixture.stageValues(corrupt);
        assertThat(result.reasons()).isNotEmpty();
        assertThat(result.rows())
                .isEqualTo(IntStream.range(0, corrupt.size())
                        .filter(index -> !result.reasons().containsKey((long) index))
                        .mapToObj(index -> readReference(schema, corrupt.get(index)))
                        .toList());
    }

    @Test
    void logicalTypesBecomeTheirColumns() throws IOException {
        Schema schema = parseRecord("""
                {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
                {"name": "local", "type": {"type": "long", "logicalType": "local-timestamp-micros"}},
                {"name": "day", "type": {"type": "int", "logicalType": "date"}},
                {"name": "time", "type": {"type": "int", "logicalType": "time-millis"}},
                {"name": "id", "type": {"type": "string", "logicalType": "uuid"}},
                {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}""");
        UUID id = new UUID(-1, 2);
        byte[] value =
                encodeFields(schema, -1L, 1_000_001L, 2, 61_001, id.toString(), ByteBuffer.wrap(new byte[] {-1, 0}));
        assertThat(createFixture(schema, Map.of()).stageValues(List.of(value)).rows())
                .containsExactly(Map.of(
                        "at",
                        OffsetDateTime.parse("1969-12-31T23:59:59.999Z"),
                        "local",
                        LocalDateTime.parse("1970-01-01T00:00:01.000001"),
                        "day",
                        LocalDate.parse("1970-01-03"),
                        "time",
                        "00:01:01.001",
                        "id",
                        id,
                        "price",
                        new BigDecimal("-2.56")));
    }

    @Test
    void timeOfDayFillsAnExistingTimeColumn() throws IOException {
        Schema schema = parseRecord("""
                {"name": "opens", "type": {"type": "int", "logicalType": "time-millis"}}""");
        assertThat(createFixture(schema, Map.of(), "opens time").listRows(encodeFields(schema, 61_001)))
                .containsExactly(Map.of("opens", LocalTime.parse("00:01:01.001")));
    }

    @Test
    void followsAliasesAndMappingsAndDropsNoValueSilently() throws IOException {
        Schema schema = parseRecord("""
                {"name": "grams", "aliases": ["weight"], "type": "long"},
                {"name": "note", "type": ["null", "string"]},
                {"name": "customer", "type": {"type": "record", "name": "C", "fields": [{"name": "id", "type": "int"}]}}""");
        GenericRecord customer =
                new GenericData.Record(schema.getField("customer").schema());
        customer.put(0, 7);
        List<byte[]> values = List.of(
                encodeFields(schema, 5L, null, customer),
                encodeFields(schema, 6L, "text", customer),
                encodeFields(schema, 1L << 40, null, customer));
        FormatFixture fixture =
                createFixture(schema, Map.of("customer_id", "value.customer.id"), "weight int", "customer_id long");

        FormatFixture.Result result = fixture.stageValues(values);
        assertThat(result.rows()).containsExactly(Map.of("weight", 5, "customer_id", 7L));
        assertThat(result.reasons().get(1L)).contains("the table has no field \"note\"");
        assertThat(result.reasons().get(2L)).contains("field weight (int)", "out of range");

        fixture.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        assertThat(fixture.stageValues(values).reasons()).containsOnlyKeys(2L);
    }

    @Test
    void requestsNewFieldsAndWideningsButNoNameThatTheTableOnceHad() throws IOException {
        Schema schema = parseRecord("""
            {"name": "grams", "aliases": ["weight"], "type": "long"},
            {"name": "erased", "type": ["null", "int"]},
            {"name": "stops", "type": {"type": "array", "items": {"type": "record", "name": "S", "fields": [
              {"name": "km", "type": "double"}, {"name": "tags", "type": {"type": "map", "values": "int"}}]}}}""");
        FormatFixture fixture =
                createFixture(schema, Map.of(), "weight int", "erased int", "stops list<struct<km: float>>");
        fixture.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        fixture.table.updateSchema(update -> update.deleteColumn("erased"));
        GenericRecord stop =
                new GenericData.Record(schema.getField("stops").schema().getElementType());
        stop.put(0, 0.1);
        stop.put(1, Map.of());

        assertThat(fixture.stageValues(
                                encodeFields(schema, 1L << 40, null, List.of(stop)),
                                encodeFields(schema, 1L, 1, List.of()))
                        .reasons())
                .containsOnlyKeys(1L);
        assertThat(fixture.table.listLeafColumns())
                .containsExactlyInAnyOrder(
                        "weight long",
                        "stops.element.km double",
                        "stops.element.tags.key string",
                        "stops.element.tags.value int");
    }

    @Test
    void hugeCountOfEmptyItemsIsABadRecord() throws IOException {
        Schema schema = parseRecord("{\"name\": \"items\", \"type\": {\"type\": \"array\", \"items\": \"null\"}}");
        List<byte[]> values = List.of(HexFormat.of().parseHex("feffffffffffff7f00"));
        for (String column : List.of("items list<string>", "other int")) {
            FormatFixture fixture = createFixture(schema, Map.of(), column);
            fixture.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
            assertThat(fixture.stageValues(values).reasons().get(0L)).contains("exceeds the limit");
        }
    }

    @Test
    void readsEachRecordWithItsRegisteredSchema() throws IOException {
        try (FakeRegistry registry = new FakeRegistry(true)) {
            registry.registerSchema(
                    "Size", "AVRO", "{\"type\": \"enum\", \"name\": \"Size\", \"symbols\": [\"S\", \"L\"]}");
            int protobufId = registry.registerSchema("other", "PROTOBUF", "message M {}");
            String idField = "{\"name\": \"id\", \"type\": \"int\"}";
            int oldId = registry.registerSchema("parcels-value", "AVRO", formatRecord(idField));
            int newId = registry.registerSchema(
                    "parcels-value",
                    "AVRO",
                    formatRecord("{\"name\": \"size\", \"type\": \"Size\"}, " + idField),
                    "Size");

            FormatFixture fixture =
                    new FormatFixture(directory, Map.of("format", "avro", "schema_registry_url", registry.getUrl()));
            fixture.formats = new RecordFormats(FakeRegistry.CLIENT_PROPERTIES, Duration.ofMillis(1));
            FormatFixture.Result result = fixture.stageValues(List.of(
                    FakeRegistry.prependHeader(oldId, new byte[] {6}),
                    FakeRegistry.prependHeader(newId, new byte[] {2, 8}),
                    FakeRegistry.prependHeader(99, new byte[1]),
                    FakeRegistry.prependHeader(protobufId, new byte[1]),
                    new byte[] {6}));

            assertThat(result.rows()).containsExactly(Map.of("id", 3), Map.of("size", "L", "id", 4));
            assertThat(result.reasons().get(2L)).startsWith("schema 99: the schema registry has no");
            assertThat(result.reasons().get(3L)).contains("is PROTOBUF, but source.format is AVRO");
            assertThat(result.reasons().get(4L)).contains("source.schema_file");
        }
    }

    private FormatFixture createFixture(Schema schema, Map<String, String> mapping, String... columns)
            throws IOException {
        Files.writeString(directory.resolve("parcel.avsc"), "\uFEFF" + schema);
        return new FormatFixture(
                directory, Map.of("format", "Avro", "schema_file", "parcel.avsc", "mapping", mapping), columns);
    }

    private static String formatRecord(String fields) {
        return "{\"type\": \"record\", \"name\": \"Parcel\", \"fields\": [" + fields + "]}";
    }

    private static Schema parseRecord(String fields) {
        return new Schema.Parser().parse(formatRecord(fields));
    }

    private static byte[] encodeFields(Schema schema, Object... fields) throws IOException {
        GenericRecord record = new GenericData.Record(schema);
        IntStream.range(0, fields.length).forEach(index -> record.put(index, fields[index]));
        return encodeRecord(schema, record, false);
    }

    private static byte[] encodeRecord(Schema schema, Object record, boolean usesSizedBlocks) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Encoder encoder = usesSizedBlocks
                ? new EncoderFactory().configureBlockSize(64).blockingBinaryEncoder(bytes, null)
                : EncoderFactory.get().binaryEncoder(bytes, null);
        new GenericDatumWriter<>(schema).write(record, encoder);
        encoder.flush();
        return bytes.toByteArray();
    }

    private Schema createRecord(Random random, int depth) {
        List<Schema.Field> fields = IntStream.rangeClosed(0, depth == 0 ? 8 : random.nextInt(3))
                .mapToObj(index -> new Schema.Field("f" + index, createType(random, depth + 1, true)))
                .toList();
        return Schema.createRecord("R" + nameCount++, null, null, false, fields);
    }

    private Schema createType(Random random, int depth, boolean allowsUnion) {
        Schema.Type type = List.of(Schema.Type.values()).get(random.nextInt(Schema.Type.values().length));
        boolean isNested =
                Set.of(Schema.Type.RECORD, Schema.Type.ARRAY, Schema.Type.MAP).contains(type);
        if (type == Schema.Type.NULL || (isNested && depth > 2) || (type == Schema.Type.UNION && !allowsUnion)) {
            return createType(random, depth, allowsUnion);
        }
        return switch (type) {
            case RECORD -> createRecord(random, depth);
            case ARRAY -> Schema.createArray(createType(random, depth + 1, true));
            case MAP -> Schema.createMap(createType(random, depth + 1, true));
            case ENUM -> Schema.createEnum("E" + nameCount++, null, null, List.of("A", "B", "C"));
            case FIXED -> Schema.createFixed("F" + nameCount++, null, null, 1 + random.nextInt(20));
            case UNION -> {
                Map<String, Schema> branches = new TreeMap<>(Map.of("null", Schema.create(Schema.Type.NULL)));
                Stream.generate(() -> createType(random, depth, false))
                        .limit(1L + random.nextInt(3))
                        .forEach(branch -> branches.put(branch.getName(), branch));
                yield Schema.createUnion(List.copyOf(branches.values()));
            }
            default -> Schema.create(type);
        };
    }

    private static Object readReference(Schema schema, byte[] value) {
        try {
            return convertToCollections(
                    schema,
                    new GenericDatumReader<>(schema)
                            .read(null, DecoderFactory.get().binaryDecoder(value, null)));
        } catch (IOException | AvroRuntimeException e) {
            return e.toString();
        }
    }

    private static Object convertToCollections(Schema schema, Object value) {
        Map<Object, Object> converted = new HashMap<>();
        if (value != null && schema.isUnion()) {
            Schema branch = schema.getTypes().get(GenericData.get().resolveUnion(schema, value));
            Object member = convertToCollections(branch, value);
            return schema.getTypes().size() == 2 ? member : Map.of("as_" + branch.getName(), member);
        } else if (value instanceof GenericRecord record) {
            schema.getFields()
                    .forEach(field -> converted.compute(
                            field.name(),
                            (name, unused) -> convertToCollections(field.schema(), record.get(field.pos()))));
            return converted;
        } else if (value instanceof Map<?, ?> map) {
            map.forEach(
                    (key, entry) -> converted.put(key.toString(), convertToCollections(schema.getValueType(), entry)));
            return converted;
        } else if (value instanceof List<?> list) {
            return list.stream()
                    .map(element -> convertToCollections(schema.getElementType(), element))
                    .toList();
        } else if (value instanceof GenericFixed fixed) {
            return ByteBuffer.wrap(fixed.bytes());
        }
        return value instanceof CharSequence || value instanceof GenericEnumSymbol ? value.toString() : value;
    }
}
