package io.epochsink.sources.schema;

import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.writer.record.TimeCount.Kind;
import java.util.Map;
import java.util.Optional;

/** The dates and times that Kafka Connect and Debezium declare by name, in an Avro or JSON schema. */
final class ConnectTypes {
    static final String DECIMAL_NAME = "org.apache.kafka.connect.data.Decimal";

    /** A time stays a count in a new column, because MySQL's can exceed a day. A timestamp is a count in UTC. */
    private static final Map<String, Scalar> INTEGER_TYPES = Map.of(
            "org.apache.kafka.connect.data.Date", Scalar.ofCount("date", Kind.DATE, 1),
            "org.apache.kafka.connect.data.Time", Scalar.ofCount("int", Kind.TIME_OF_DAY, 1_000),
            "org.apache.kafka.connect.data.Timestamp", Scalar.ofCount("timestamptz", Kind.INSTANT, 1_000),
            "io.debezium.time.Date", Scalar.ofCount("date", Kind.DATE, 1),
            "io.debezium.time.Time", Scalar.ofCount("int", Kind.TIME_OF_DAY, 1_000),
            "io.debezium.time.MicroTime", Scalar.ofCount("long", Kind.TIME_OF_DAY, 1_000_000),
            "io.debezium.time.NanoTime", Scalar.ofCount("long", Kind.TIME_OF_DAY, 1_000_000_000),
            "io.debezium.time.Timestamp", Scalar.ofCount("timestamp", Kind.INSTANT, 1_000),
            "io.debezium.time.MicroTimestamp", Scalar.ofCount("timestamp", Kind.INSTANT, 1_000_000),
            "io.debezium.time.NanoTimestamp", Scalar.ofCount("timestamp", Kind.INSTANT, 1_000_000_000));

    private ConnectTypes() {}

    static Optional<Scalar> findIntegerType(String name) {
        return Optional.ofNullable(INTEGER_TYPES.get(name));
    }

    static Scalar getStringType(String name) {
        return Scalar.ofName(name.equals("io.debezium.time.ZonedTimestamp") ? "timestamptz" : "string");
    }

    /** Returns false only if the schema {@code text} declares no unit of time. */
    static boolean mentionsIntegerType(String text) {
        return INTEGER_TYPES.keySet().stream().anyMatch(text::contains);
    }
}
