package io.epochsink.sources.kafka;

import com.google.common.base.Throwables;
import java.util.stream.Stream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;

/** Classifies and describes the errors of Kafka's clients. */
final class KafkaErrors {
    private KafkaErrors() {}

    /**
     * Returns whether an error of a poll is caused by the stored records. Every other error is retried: hosted brokers
     * refuse authentication when they throttle, and tokens and ACLs reach brokers late.
     */
    static boolean isCorruption(RuntimeException error) {
        // The consumer reports an error code that it does not expect as an IllegalStateException.
        return error instanceof CorruptRecordException
                || error instanceof InvalidRecordException
                || !(error instanceof ApiException || error instanceof IllegalStateException);
    }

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
