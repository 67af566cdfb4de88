package io.epochsink.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.grpc.Status;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

/** The picocli mixin of commands that print status: once or repeatedly, as text or as JSON. */
final class OutputOptions {
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(names = "--json", description = "Print JSON; with --watch, one value per line.")
    private boolean json;

    @Option(names = "--watch", description = "Print again every second, until interrupted.")
    private boolean watch;

    <T> void printStatus(PrintWriter out, Supplier<T> query, Function<T, String> toText, Function<T, JsonNode> toJson)
            throws InterruptedException {
        if (!watch) {
            T status = query.get();
            out.println(json ? toJson.apply(status).toPrettyString() : toText.apply(status));
            return;
        }
        // The error is set once the reader of a pipe has exited.
        while (!out.checkError()) {
            String output;
            try {
                T status = query.get();
                output = json ? toJson.apply(status).toString() : toText.apply(status);
            } catch (AdminException error) {
                if (error.getCode() != Status.Code.UNAVAILABLE) {
                    throw error;
                }
                String message = String.valueOf(error.getMessage());
                output = json
                        ? JsonNodeFactory.instance
                                .objectNode()
                                .put("error", message)
                                .toString()
                        : message;
            }
            out.println(json ? output : (Ansi.AUTO.enabled() ? CLEAR_SCREEN : "\n") + output);
            Thread.sleep(WATCH_INTERVAL.toMillis());
        }
    }
}
