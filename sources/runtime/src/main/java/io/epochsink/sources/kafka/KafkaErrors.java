package io.epochsink.sources.kafka;

import com.google.common.base.Throwables;
import java.util.stream.Stream;

/** Describes the errors of Kafka's clients. */
final class KafkaErrors {
    private KafkaErrors() {}

    static String describeError(String topic, Throwable error) {
        return "Cannot read Kafka topic " + topic + ": " + describeCause(error);
    }

    /** The messages of Kafka's JAAS parser quote the text at which it stopped, which can be part of a password. */
    static String describeCause(Throwable error) {
        Throwable cause = Throwables.getRootCause(error);
        boolean isJaasSyntaxError = Stream.of(cause.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals("org.apache.kafka.common.security.JaasConfig"));
        return isJaasSyntaxError
                ? "sasl.jaas.config is not of the form MODULE required KEY=\"VALUE\" ...; in a properties file, a quote inside a value"
                        + " needs two backslashes"
                : cause.toString();
    }
}
