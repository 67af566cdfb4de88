package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.RecordSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests whose producers register schemas. In schemas and records, a single quote stands for a double one. */
abstract class RegistryTest {
    /** Encodes a record from its format's text form: Avro's JSON encoding, Protobuf's text format, or JSON. */
    interface Producer {
        byte[] encodeRecord(String text) throws IOException;
    }

    @TempDir
    Path directory;

    @AutoClose
    FakeRegistry registry;

    /** Where the next schemas are registered. */
    String subject = "parcels-value";

    @BeforeEach
    void startRegistry() throws IOException {
        registry = new FakeRegistry(true);
    }

    static List<byte[]> encodeLines(String lines) {
        return lines.replace('\'', '"')
                .lines()
                .map(line -> line.getBytes(UTF_8))
                .toList();
    }

    /** Returns a job with {@code on_unknown_field: add_column}. */
    FormatFixture createJob(String format, Map<String, String> mapping, String... columns) {
        FormatFixture job = new FormatFixture(directory, createSource(format, mapping), columns);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        return job;
    }

    /** Returns the keys of a source that reads the topic of {@link #subject}. */
    Map<String, Object> createSource(String format, Map<String, String> mapping) {
        return new HashMap<>(Map.of(
                "format",
                format,
                "topic",
                subject.replaceAll("^:.*:|-value$", ""),
                "schema_registry_url",
                registry.getUrl(),
                "mapping",
                mapping));
    }

    Producer registerAvro(String fields) {
        return registerAvroType("{'type': 'record', 'name': 'Parcel', 'fields': [" + fields + "]}");
    }

    Producer registerAvroType(String type) {
        int id = registry.registerSchema(subject, "AVRO", type.replace('\'', '"'));
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION).parse(type.replace('\'', '"'));
        return text -> {
            Object record = new GenericDatumReader<>(schema)
                    .read(null, DecoderFactory.get().jsonDecoder(schema, text.replace('\'', '"')));
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            new GenericDatumWriter<>(schema).write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
            return FakeRegistry.prependHeader(id, bytes.toByteArray());
        };
    }

    /** The producer writes the first message of the proto3 {@code definitions}. */
    Producer registerProtobuf(String definitions) {
        String file = "syntax = 'proto3'; " + definitions;
        int id = registry.registerSchema(subject, "PROTOBUF", file);
        ProtobufSchema schema =
                (ProtobufSchema) RecordSchema.parseSchema(FormatOptions.Format.PROTOBUF, Map.of("schema", file));
        return text -> {
            DynamicMessage.Builder message = DynamicMessage.newBuilder(schema.getMessage(Optional.empty()));
            TextFormat.merge(text, message);
            return FakeRegistry.prependHeader(
                    id, Bytes.concat(new byte[1], message.build().toByteArray()));
        };
    }

    Producer registerJson(String schema) {
        int id = registry.registerSchema(subject, "JSON", schema.replace('\'', '"'));
        return text -> FakeRegistry.prependHeader(id, encodeLines(text).get(0));
    }
}
