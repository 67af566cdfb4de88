package io.epochsink.harness.throughput;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import io.epochsink.sources.events.Event;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** The generator's events in Avro and in Protobuf, as they follow a schema id in the registry's wire format. */
final class BinaryEvents {
    static final String AVRO_SCHEMA = """
            {"type": "record", "name": "Event", "fields": [
              {"name": "event_id", "type": "string"}, {"name": "job", "type": "string"},
              {"name": "slice", "type": "int"}, {"name": "source_offset", "type": "long"},
              {"name": "event_time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
              {"name": "event_type", "type": "string"}, {"name": "entity_id", "type": "string"},
              {"name": "amount_cents", "type": "long"}, {"name": "distance_km", "type": "double"},
              {"name": "payload", "type": "string"}]}
            """;
    static final String PROTOBUF_SCHEMA = """
            syntax = "proto3";
            import "google/protobuf/timestamp.proto";
            message Event {
              string event_id = 1; string job = 2; int32 slice = 3; int64 source_offset = 4;
              google.protobuf.Timestamp event_time = 5; string event_type = 6; string entity_id = 7;
              int64 amount_cents = 8; double distance_km = 9; string payload = 10;
            }
            """;

    private BinaryEvents() {}

    static byte[] encodeAvro(Event event) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            encoder.writeString(event.eventId());
            encoder.writeString(event.job());
            encoder.writeInt(event.slice());
            encoder.writeLong(event.sourceOffset());
            encoder.writeLong(event.eventTimeMicros());
            encoder.writeString(event.eventType());
            encoder.writeString(event.entityId());
            encoder.writeLong(event.amountCents());
            encoder.writeDouble(event.distanceKm());
            encoder.writeString(event.payload());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static byte[] encodeProtobuf(Event event) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        // The message indexes of the file's first message.
        bytes.write(0);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, 256);
        Instant time = Instant.EPOCH.plus(event.eventTimeMicros(), ChronoUnit.MICROS);
        try {
            output.writeString(1, event.eventId());
            output.writeString(2, event.job());
            output.writeInt32(3, event.slice());
            output.writeInt64(4, event.sourceOffset());
            output.writeMessage(
                    5,
                    Timestamp.newBuilder()
                            .setSeconds(time.getEpochSecond())
                            .setNanos(time.getNano())
                            .build());
            output.writeString(6, event.eventType());
            output.writeString(7, event.entityId());
            output.writeInt64(8, event.amountCents());
            output.writeDouble(9, event.distanceKm());
            output.writeString(10, event.payload());
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
