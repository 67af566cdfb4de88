package io.epochsink.simulation.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Routes the product's log calls to the simulation that runs on the calling thread. Each message template counts as a
 * branch, and an error that is logged with an unexpected exception is a violation.
 */
public final class LogCapture extends TurboFilter {
    private record Run(Scheduler scheduler, boolean verbose) {}

    private static final ThreadLocal<Run> CURRENT_RUN = new ThreadLocal<>();

    static {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).getTurboFilterList().add(0, new LogCapture());
    }

    private LogCapture() {}

    /** Runs {@code simulation}, and prints the log with simulated times if {@code verbose}. */
    public static <T> T captureLog(Scheduler scheduler, boolean verbose, Supplier<T> simulation) {
        CURRENT_RUN.set(new Run(scheduler, verbose));
        try {
            return simulation.get();
        } finally {
            CURRENT_RUN.remove();
        }
    }

    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String format,
            Object @Nullable [] arguments,
            @Nullable Throwable thrown) {
        Run run = CURRENT_RUN.get();
        if (run == null) {
            return FilterReply.NEUTRAL;
        }
        if (format == null) {
            return FilterReply.DENY;
        }
        if (level.isGreaterOrEqual(Level.WARN)) {
            run.scheduler().countBranch("log: " + format);
        }
        Throwable error = thrown != null ? thrown : MessageFormatter.getThrowableCandidate(arguments);
        if (level == Level.ERROR
                && error != null
                && Throwables.getCausalChain(error).stream()
                        .noneMatch(cause -> cause instanceof IOException || cause instanceof InjectedException)) {
            run.scheduler().reportViolation(format + ": " + Throwables.getStackTraceAsString(error));
        }
        if (run.verbose()) {
            System.out.printf(
                    "%9.3f %-5s %s%n",
                    run.scheduler().getNowNanos() / 1e9, level, MessageFormatter.basicArrayFormat(format, arguments));
        }
        return FilterReply.DENY;
    }
}
