package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.writer.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key with its schema id in a header is decoded for the column that the table has when the record is staged. */
class ReplacedKeyColumnTest extends RegistryTest {
    /** The Avro string P-17. */
    private static final ByteBuffer KEY = ByteBuffer.wrap("\bP-17".getBytes(UTF_8));

    private int schemaId;

    @BeforeEach
    void registerKeySchema() {
        schemaId = registry.registerSchema("parcels-key", "AVRO", "\"string\"");
    }

    @Test
    void keyThatWasLoggedForABinaryColumnIsDecodedForAStringColumn() throws IOException {
        assertThat(stageAfterReplacement("binary", Types.StringType.get(), "{}").rows())
                .containsExactly(Map.of("parcel", "P-17"));
    }

    @Test
    void keyThatWasLoggedForAStringColumnIsUnchangedInABinaryColumn() throws IOException {
        assertThat(stageAfterReplacement("string", Types.BinaryType.get(), "{}").rows())
                .containsExactly(Map.of("parcel", KEY));
    }

    @Test
    void keptEncoderNeedsNoSchemaForAKeyWhoseColumnIsNowBinary() {
        FormatFixture job = createKeyJob("string");
        PayloadEncoder encoder = job.formats.createEncoder(
                job.loggedSource, job.table.createLayout("parcels").build());
        ByteBuffer key = ByteBuffer.wrap(FakeRegistry.prependHeader(schemaId + 1, new byte[1]));
        ConsumerRecord<ByteBuffer, ByteBuffer> record =
                new ConsumerRecord<>("parcels", 0, 0, key, ByteBuffer.wrap("{}".getBytes(UTF_8)));
        assertThat(encoder.tryEncodeRecord(record)).isNull();

        job.table.updateSchema(update -> update.deleteColumn("parcel").addColumn("parcel", Types.BinaryType.get()));
        encoder.setLayout(job.table.createLayout("parcels").build());

        assertThat(encoder.tryEncodeRecord(record)).isNotNull();
    }

    @Test
    void deadLetterHasOnlyTheValue() throws IOException {
        assertThat(stageAfterReplacement("binary", Types.StringType.get(), "{").rawValues())
                .containsExactly(Map.entry(0L, ByteBuffer.wrap("{".getBytes(UTF_8))));
    }

    @Test
    void payloadOfAnEarlierReleaseIsRead() throws IOException {
        byte[] bytes = HexFormat.of().parseHex("0a000000" + "00%08x".formatted(schemaId) + "08502d3137" + "7b7d");

        assertThat(createKeyJob("string")
                        .stagePayloads(List.of(Payload.ofSourceDefined(bytes, 0, bytes.length)))
                        .rows())
                .containsExactly(Map.of("parcel", "P-17"));
    }

    private FormatFixture createKeyJob(String columnType) {
        return createJob("json", Map.of("parcel", "key"), "id long", "parcel " + columnType);
    }

    private FormatFixture.Result stageAfterReplacement(String firstType, Type secondType, String value)
            throws IOException {
        FormatFixture job = createKeyJob(firstType);
        ConsumerRecord<ByteBuffer, ByteBuffer> record =
                new ConsumerRecord<>("parcels", 0, 0, KEY.duplicate(), ByteBuffer.wrap(value.getBytes(UTF_8)));
        record.headers().add("__key_schema_id", FakeRegistry.prependHeader(schemaId, new byte[0]));
        List<Payload> payloads = job.encodeRecords(List.of(record));
        job.table.updateSchema(update -> update.deleteColumn("parcel").addColumn("parcel", secondType));
        return job.stagePayloads(payloads);
    }
}
