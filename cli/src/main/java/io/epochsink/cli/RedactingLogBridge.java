package io.epochsink.cli;

import io.epochsink.runtime.Secrets;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Passes {@code java.util.logging} records, such as those of gRPC and of the PostgreSQL driver, to SLF4J. The driver logs
 * an invalid URI whole, so secrets are removed here too, where a user's own Logback configuration does not replace it.
 */
final class RedactingLogBridge extends SLF4JBridgeHandler {
    static void replaceRootHandlers() {
        removeHandlersForRootLogger();
        Logger.getLogger("").addHandler(new RedactingLogBridge());
    }

    @Override
    public void publish(LogRecord record) {
        if (record.getMessage() != null) {
            record.setMessage(Secrets.redactText(new SimpleFormatter().formatMessage(record)));
            record.setParameters(null);
        }
        super.publish(record);
    }
}
