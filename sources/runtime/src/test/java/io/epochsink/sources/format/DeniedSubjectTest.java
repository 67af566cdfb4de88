package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Types;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that needs the versions of a subject waits while the registry denies them. Other records do not. */
class DeniedSubjectTest extends RegistryTest {
    private static final String CENTS = "{'name': 'cents', 'type': 'int'}";
    private static final String AMOUNT = "{'name': 'amount', 'type': 'int'}";

    @BeforeEach
    void forbidSubjects() {
        registry.forbidSubjects();
    }

    @Test
    void replacedAvroFieldWaitsUntilTheSubjectIsPermitted() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        byte[] earlier = registerAvro(CENTS).encodeRecord("{'cents': 5}");
        job.listRows(earlier);
        byte[] value = registerAvro(AMOUNT).encodeRecord("{'amount': 7}");

        PayloadEncoder encoder = assertWaiting(job, value);
        assertThat(job.listRows(earlier)).containsExactly(Map.of("cents", 5));

        registry.permitSubjects();
        await().atMost(Duration.ofMinutes(1)).until(() -> isAccepted(encoder, value));
        assertThat(encoder.findError()).isEmpty();
        assertThat(job.listRows(value)).containsExactly(Map.of("amount", 7));
    }

    @Test
    void replacedAvroFieldAfterANewFieldWaits() throws IOException {
        String price = "{'name': 'price', 'type': {'type': 'record', 'name': 'Price', 'fields': [%s]}}";
        FormatFixture job = createJob("avro", Map.of(), "id long");
        job.listRows(registerAvro(price.formatted(CENTS)).encodeRecord("{'price': {'cents': 5}}"));
        byte[] value = registerAvro("{'name': 'note', 'type': 'string'}, " + price.formatted(AMOUNT))
                .encodeRecord("{'note': 'x', 'price': {'amount': 7}}");

        assertWaiting(job, value, "price.cents");
    }

    @Test
    void replacedFieldWaitsBesideADeferredChangeOfAnotherPartition() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        byte[] original = registerAvro(CENTS).encodeRecord("{'cents': 5}");
        job.listRows(original);
        byte[] extended =
                registerAvro(CENTS + ", {'name': 'note', 'type': 'string'}").encodeRecord("{'cents': 5, 'note': 'x'}");
        byte[] replaced = registerAvro(AMOUNT).encodeRecord("{'amount': 7}");
        job.startsRound = true;
        job.expectsPartialEpoch = true;
        job.secondSliceIndex = 2;

        assertThat(job.listRows(original, extended, original, replaced)).hasSize(2);

        job.secondSliceIndex = 1;
        assertThatThrownBy(() -> job.stageValues(extended, replaced))
                .rootCause()
                .hasMessageContaining("denies access");
    }

    @Test
    void renamedProtobufFieldAfterANewFieldWaits() throws IOException {
        FormatFixture job = createJob("protobuf", Map.of(), "id long");
        job.listRows(registerProtobuf("message Event { Price price = 3; } message Price { int32 cents = 1; }")
                .encodeRecord("price { cents: 5 }"));
        byte[] value = registerProtobuf(
                        "message Event { string note = 2; Price price = 3; } message Price { int32 amount = 1; }")
                .encodeRecord("note: \"x\" price { amount: 7 }");

        assertWaiting(job, value, "price.cents");
    }

    @Test
    void newColumnEndsTheWait() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        job.listRows(registerAvro(CENTS).encodeRecord("{'cents': 5}"));
        byte[] value = registerAvro(AMOUNT).encodeRecord("{'amount': 7}");
        PayloadEncoder encoder = assertWaiting(job, value);

        job.table.updateSchema(update -> update.addColumn("amount", Types.IntegerType.get()));
        encoder.setLayout(job.table.createLayout("parcels").build());

        assertThat(isAccepted(encoder, value)).isTrue();
        assertThat(job.listRows(value)).containsExactly(Map.of("amount", 7));
    }

    @Test
    void renamedProtobufFieldWaitsUntilItIsMapped() throws IOException {
        FormatFixture job = createJob("protobuf", Map.of(), "cents int");
        job.listRows(registerProtobuf("message Event { int32 cents = 2; }").encodeRecord("cents: 5"));
        byte[] value = registerProtobuf("message Event { int32 amount = 2; }").encodeRecord("amount: 7");
        assertWaiting(job, value);

        FormatFixture updated = job.replaceSource(createSource("protobuf", Map.of("cents", "value.#2")));
        updated.formats = job.formats;

        assertThat(updated.listRows(value)).containsExactly(Map.of("cents", 7));
    }

    @Test
    void mappedProtobufFieldWithAnotherNameWaitsUntilItsNumberIsMapped() throws IOException {
        FormatFixture job = createJob("protobuf", Map.of("total", "value.cents"), "total int");
        job.listRows(registerProtobuf("message Event { int32 cents = 2; }").encodeRecord("cents: 5"));
        byte[] value = registerProtobuf("message Event { int32 amount = 2; }").encodeRecord("amount: 7");
        assertWaitingWithAdvice(job, value, "replace it with #2");

        FormatFixture updated = job.replaceSource(createSource("protobuf", Map.of("total", "value.#2")));
        updated.formats = job.formats;

        assertThat(updated.listRows(value)).containsExactly(Map.of("total", 7));
    }

    @Test
    void replacedMappedAvroFieldWaitsUntilTheMappingDecides() throws IOException {
        FormatFixture job = createJob("avro", Map.of("total", "value.cents"), "total int");
        job.listRows(registerAvro(CENTS).encodeRecord("{'cents': 5}"));
        assertThat(job.listRows(
                        registerAvro("{'name': 'note', 'type': 'string'}").encodeRecord("{'note': 'x'}")))
                .containsExactly(Map.of("note", "x"));
        byte[] value = registerAvro(AMOUNT).encodeRecord("{'amount': 7}");
        assertWaitingWithAdvice(job, value, "replace it with =amount");

        FormatFixture updated = job.replaceSource(createSource("avro", Map.of("total", "value.=cents")));
        updated.formats = job.formats;

        assertThat(updated.listRows(value)).containsExactly(Map.of("amount", 7));
    }

    @Test
    void replacedMappedAvroFieldWaitsIfUnknownFieldsAreIgnored() throws IOException {
        FormatFixture job = createJob("avro", Map.of("total", "value.cents"), "total int");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        job.listRows(registerAvro(CENTS).encodeRecord("{'cents': 5}"));

        assertWaitingWithAdvice(job, registerAvro(AMOUNT).encodeRecord("{'amount': 7}"), "replace it with =amount");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void renamedKeyFieldWaitsUntilTheSubjectIsPermitted(boolean isAvro) throws IOException {
        FormatFixture job = createJob("json", Map.of("total", "key.cents"), "total int");
        List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = createRecordsWithRenamedKeyField(isAvro);
        assertThat(job.stageRecords(records.subList(0, 1)).rows()).containsExactly(Map.of("total", 5));

        assertThatThrownBy(() -> job.stageRecords(records)).rootCause().hasMessageContaining("denies access");
        PayloadEncoder encoder = job.formats.createEncoder(
                job.loggedSource, job.table.createLayout("parcels").build());
        assertThat(encoder.tryEncodeRecord(records.get(1))).isNull();
        assertThat(encoder.findError().orElseThrow()).contains("denies access", "source.mapping.total");

        registry.permitSubjects();
        await().atMost(Duration.ofMinutes(1)).until(() -> encoder.tryEncodeRecord(records.get(1)) != null);
        assertThat(encoder.findError()).isEmpty();
        assertThat(job.stageRecords(records.subList(1, 2)).rows()).containsExactly(Map.of("total", 7));
    }

    @Test
    void renamedKeyFieldWaitsBesideADeferredChangeOfAnotherPartition() throws IOException {
        FormatFixture job = createJob("json", Map.of("total", "key.cents"), "total int");
        List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = createRecordsWithRenamedKeyField(true);
        job.startsRound = true;
        job.secondSliceIndex = 2;

        assertThatThrownBy(() -> job.stageRecords(List.of(createRecord(null), records.get(0), records.get(1))))
                .rootCause()
                .hasMessageContaining("denies access");
    }

    /** Returns a record whose key has {@code cents} = 5, and one in whose key that field is {@code amount} = 7. */
    private List<ConsumerRecord<ByteBuffer, ByteBuffer>> createRecordsWithRenamedKeyField(boolean isAvro)
            throws IOException {
        subject = "parcels-key";
        if (!isAvro) {
            return List.of(
                    createRecord(
                            registerProtobuf("message Key { int32 cents = 2; }").encodeRecord("cents: 5")),
                    createRecord(registerProtobuf("message Key { int32 amount = 2; }")
                            .encodeRecord("amount: 7")));
        }
        byte[] firstKey = registerAvro(CENTS).encodeRecord("{'cents': 5}");
        registerAvro("{'name': 'amount', 'aliases': ['cents'], 'type': 'int'}");
        return List.of(createRecord(firstKey), createRecord(registerAvro(AMOUNT).encodeRecord("{'amount': 7}")));
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> createRecord(byte[] key) {
        return new ConsumerRecord<>(
                "parcels",
                0,
                0,
                key == null ? null : ByteBuffer.wrap(key),
                ByteBuffer.wrap(encodeLines("{}").get(0)));
    }

    @Test
    void replayKeepsTheDeadLetter() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        job.formats = RecordFormats.createForReplay(FakeRegistry.CLIENT_PROPERTIES);
        job.listRows(registerAvro(CENTS).encodeRecord("{'cents': 5}"));

        assertThat(job.getReason(registerAvro(AMOUNT).encodeRecord("{'amount': 7}")))
                .endsWith("[ambiguous_field]");
    }

    /** Returns the encoder with which the writer reads its source again. */
    private static PayloadEncoder assertWaiting(FormatFixture job, byte[] value) {
        return assertWaiting(job, value, "cents");
    }

    private static PayloadEncoder assertWaiting(FormatFixture job, byte[] value, String column) {
        return assertWaitingWithAdvice(job, value, "source.mapping: " + column + ": value.");
    }

    private static PayloadEncoder assertWaitingWithAdvice(FormatFixture job, byte[] value, String advice) {
        assertThatThrownBy(() -> job.stageValues(value)).rootCause().hasMessageContaining("denies access");
        PayloadEncoder encoder = job.formats.createEncoder(
                job.loggedSource, job.table.createLayout("parcels").build());
        assertThat(isAccepted(encoder, value)).isFalse();
        assertThat(encoder.findError().orElseThrow()).contains("denies access", advice);
        return encoder;
    }

    private static boolean isAccepted(PayloadEncoder encoder, byte[] value) {
        return encoder.tryEncodeRecord(new ConsumerRecord<>("parcels", 0, 0, null, ByteBuffer.wrap(value))) != null;
    }
}
