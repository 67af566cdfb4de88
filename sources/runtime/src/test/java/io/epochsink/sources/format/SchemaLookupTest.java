package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.type.FractionProto;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.TableLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** Each key and value is decoded with the schema that its producer used. */
class SchemaLookupTest extends RegistryTest {
    private static final String ID_FIELD = "{'name': 'id', 'type': 'int'}";

    @Test
    void transientNotFoundMakesNoDeadLetterOfAnOldRecord() throws IOException {
        byte[] value = registerAvro(ID_FIELD).encodeRecord("{'id': 1}");
        FormatFixture job = createJob("avro", Map.of());
        registry.answerNotFound(3);
        assertThat(job.listRows(value)).containsExactly(Map.of("id", 1));
    }

    /** All partitions are on one thread, which other jobs share. A wait of 20 ms for each would take 20 s. */
    @Test
    void partitionsShareOneWaitForAHungRegistry() throws IOException {
        try (ServerSocket hungRegistry = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, Object> source = createSource("avro", Map.of());
            source.put("schema_registry_url", "http://127.0.0.1:" + hungRegistry.getLocalPort());
            FormatFixture job = new FormatFixture(directory, source, "id int");
            TableLayout layout = job.table.createLayout("parcels").build();
            List<PayloadEncoder> encoders = Stream.generate(() -> job.formats.createEncoder(job.loggedSource, layout))
                    .limit(1_000)
                    .toList();
            ConsumerRecord<ByteBuffer, ByteBuffer> record =
                    createRecord(null, FakeRegistry.prependHeader(1, parseHex("02")));
            Stopwatch stopwatch = Stopwatch.createStarted();

            encoders.forEach(
                    encoder -> assertThat(encoder.tryEncodeRecord(record)).isNull());

            assertThat(stopwatch.elapsed()).isLessThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void followsASoftDeletedReference() throws IOException {
        registry.registerSchema("size.proto", "PROTOBUF", "enum Size { S = 0; L = 1; }");
        int id = registry.registerSchema(
                subject, "PROTOBUF", "import 'size.proto'; message M { optional Size size = 1; }", "size.proto");
        registry.softDeleteSubject("size.proto");
        assertThat(createJob("protobuf", Map.of(), "size string")
                        .listRows(FakeRegistry.prependHeader(id, parseHex("000801"))))
                .containsExactly(Map.of("size", "L"));
    }

    @Test
    void acceptsAHyphenInAnAvroNamespace() throws IOException {
        Producer producer = registerAvroType(
                "{'type': 'record', 'name': 'V', 'namespace': 'db-1.shop', 'fields': [" + ID_FIELD + "]}");
        assertThat(createJob("avro", Map.of()).listRows(producer.encodeRecord("{'id': 1}")))
                .containsExactly(Map.of("id", 1));
    }

    @Test
    void guidInAHeaderPrecedesAValueThatStartsLikeAnId() throws IOException {
        registerAvro("{'name': 'bytes', 'type': {'type': 'fixed', 'name': 'F', 'size': 6}}");
        registerAvro(ID_FIELD);
        ConsumerRecord<ByteBuffer, ByteBuffer> record = createRecord(null, parseHex("000000000202"));
        record.headers()
                .add(
                        "__value_schema_id",
                        parseHex("01" + FakeRegistry.getGuid(1).toString().replace("-", "")));

        assertThat(createJob("avro", Map.of()).stageRecords(List.of(record)).rows())
                .containsExactly(Map.of("bytes", record.value()));
    }

    @Test
    void idCountsInTheContextOfTheSubject() throws IOException {
        subject = "other-value";
        registerAvro("{'name': 'unrelated', 'type': 'int'}");
        subject = ":.billing:parcels-value";
        byte[] value = registerAvro(ID_FIELD).encodeRecord("{'id': 1}");
        FormatFixture job = createJob("avro", Map.of(), "id int");
        assertThat(job.listRows(value)).containsExactly(Map.of("id", 1));

        Map<String, Object> source = createSource("avro", Map.of());
        source.putAll(Map.of("topic", "mirrored", "schema_subject", subject));
        assertThat(job.replaceSource(source).listRows(value)).containsExactly(Map.of("id", 1));
    }

    @Test
    void readsApicuriosGlobalIdsAndMessageNames() throws IOException {
        registerProtobuf("message Unrelated { int32 unrelated = 1; }");
        registry.putResource("/apis/registry/v2/ids/globalIds/1", "message A {} message B { optional int32 id = 1; }");
        registry.putResource("/apis/registry/v2/ids/globalIds/1/references", "[]");
        Map<String, Object> source = createSource("protobuf", Map.of());
        source.put("schema_registry_url", registry.getUrl() + "/apis/ccompat/v7");
        ConsumerRecord<ByteBuffer, ByteBuffer> withHeaders = createRecord(null, parseHex("0806"));
        withHeaders
                .headers()
                .add("apicurio.value.globalId", Longs.toByteArray(1))
                .add("apicurio.value.msgType", "shop.Outer$B".getBytes(UTF_8));

        assertThat(new FormatFixture(directory, source, "id int")
                        .stageRecords(
                                List.of(createRecord(null, parseHex("000000000000000001030a01420805")), withHeaders))
                        .rows())
                .containsExactly(Map.of("id", 5), Map.of("id", 6));
    }

    @Test
    void readsABase64Descriptor() throws IOException {
        int id = registry.registerSchema(
                subject,
                "PROTOBUF",
                Base64.getEncoder()
                        .encodeToString(FractionProto.getDescriptor().toProto().toByteArray()));
        assertThat(createJob("protobuf", Map.of()).listRows(FakeRegistry.prependHeader(id, parseHex("0008011002"))))
                .containsExactly(Map.of("numerator", 1L, "denominator", 2L));
    }

    @Test
    void decodesAKeyWithItsSchemaExceptForABinaryColumn() throws IOException {
        byte[] value = registerAvro(ID_FIELD).encodeRecord("{'id': 1}");
        FormatFixture job = createJob("avro", Map.of("k", "key", "raw", "key"), "id int", "k string", "raw binary");
        subject = "parcels-key";
        byte[] scalar = registerAvroType("'int'").encodeRecord("63");
        byte[] struct = registerAvro(ID_FIELD).encodeRecord("{'id': 64}");

        assertThat(job.stageRecords(List.of(createRecord(scalar, value), createRecord(struct, value)))
                        .rows())
                .containsExactly(
                        Map.of("id", 1, "k", "63", "raw", ByteBuffer.wrap(scalar)),
                        Map.of("id", 1, "k", "64", "raw", ByteBuffer.wrap(struct)));
    }

    @Test
    void mapsAFieldOfAKey() throws IOException {
        byte[] value = registerAvro(ID_FIELD).encodeRecord("{'id': 1}");
        subject = "parcels-key";
        byte[] key = registerProtobuf("message Key { string depot = 1; int64 serial = 2; }")
                .encodeRecord("serial: 8");
        subject = "parcels-value";

        assertThat(createJob("avro", Map.of("serial", "key.serial"))
                        .stageRecords(List.of(
                                createRecord(key, value),
                                createRecord(encodeLines("{'serial': 9}").get(0), value)))
                        .rows())
                .containsExactly(Map.of("id", 1, "serial", 8L), Map.of("id", 1, "serial", 9L));
    }

    @Test
    void jsonSchemaFileRefersToOtherFiles() throws IOException {
        Files.createDirectory(directory.resolve("common"));
        Files.writeString(directory.resolve("common/count.json"), "{\"type\": \"integer\"}");
        Files.writeString(
                directory.resolve("common/base.json"), "{\"properties\": {\"id\": {\"$ref\": \"count.json\"}}}");
        Files.writeString(directory.resolve("parcel.json"), """
                {"allOf": [{"$ref": "./common/base.json#"}, {"properties": {"rate": {"type": "number"}}}]}""");

        assertThat(new FormatFixture(directory, Map.of("schema_file", "parcel.json")).listColumns())
                .containsExactly("id long", "rate double");
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> createRecord(byte[] key, byte[] value) {
        return new ConsumerRecord<>("parcels", 0, 0, key == null ? null : ByteBuffer.wrap(key), ByteBuffer.wrap(value));
    }

    private static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex);
    }
}
