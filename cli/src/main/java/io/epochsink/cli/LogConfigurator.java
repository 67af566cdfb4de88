package io.epochsink.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import com.google.common.base.Splitter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * Sends logs to standard error. It is code rather than XML because Logback's XML parser slows every process start.
 *
 * <p>{@code EPOCHSINK_LOG_FORMAT} is {@code text} or {@code json}. {@code EPOCHSINK_LOG_LEVEL} is a comma-separated list
 * of a level for epochsink's own loggers and {@code LOGGER=LEVEL} pairs. The system property {@code
 * logback.configurationFile} replaces this configuration.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        if (System.getProperty("logback.configurationFile") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        Encoder<ILoggingEvent> encoder = "json".equalsIgnoreCase(System.getenv("EPOCHSINK_LOG_FORMAT"))
                ? createJsonEncoder()
                : createTextEncoder();
        encoder.setContext(loggers);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggers);
        appender.setTarget("System.err");
        appender.setEncoder(new RedactingEncoder(encoder));
        appender.start();

        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        root.setLevel(Level.WARN);
        // Ratis warns of every failed append to a node that is down, many times a second.
        loggers.getLogger("org.apache.ratis").setLevel(Level.ERROR);
        // These print stack traces for a failed start, which the command then reports in one line.
        loggers.getLogger("org.apache.ratis.util.LifeCycle").setLevel(Level.OFF);
        loggers.getLogger("org.apache.ratis.grpc.server.GrpcServicesImpl").setLevel(Level.OFF);
        // The Kafka source ends a poll at its memory limit with an exception, which the consumer logs.
        loggers.getLogger("org.apache.kafka.clients.consumer.internals.CompletedFetch")
                .setLevel(Level.OFF);
        // With a JDBC catalog, each hedged request that loses its race would log a stack trace.
        loggers.getLogger("org.apache.iceberg.util.Tasks").setLevel(Level.ERROR);
        String levels = "info," + Objects.requireNonNullElse(System.getenv("EPOCHSINK_LOG_LEVEL"), "");
        for (String setting : Splitter.on(',').trimResults().omitEmptyStrings().split(levels)) {
            int separatorIndex = setting.indexOf('=');
            loggers.getLogger(separatorIndex < 0 ? "io.epochsink" : setting.substring(0, separatorIndex))
                    .setLevel(Level.toLevel(setting.substring(separatorIndex + 1), Level.INFO));
        }
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static Encoder<ILoggingEvent> createTextEncoder() {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setCharset(StandardCharsets.UTF_8);
        // Messages quote text from peers, which must not be able to start a line of its own.
        encoder.setPattern("%d{\"yyyy-MM-dd'T'HH:mm:ss.SSSX\",UTC} %-5level %logger{0}"
                + " %replace(%msg %kvp){'\\p{Cntrl}',' '}%n");
        return encoder;
    }

    private static Encoder<ILoggingEvent> createJsonEncoder() {
        JsonEncoder encoder = new JsonEncoder();
        encoder.setWithFormattedMessage(true);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithContext(false);
        encoder.setWithSequenceNumber(false);
        encoder.setWithNanoseconds(false);
        return encoder;
    }
}
