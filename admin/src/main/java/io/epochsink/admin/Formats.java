package io.epochsink.admin;

import java.time.Duration;
import java.util.Locale;

/** Numbers and text as people read them in a terminal. */
final class Formats {
    private Formats() {}

    static String formatDuration(Duration duration) {
        long millis = duration.toMillis();
        if (millis < 1_000) {
            return millis + " ms";
        }
        if (millis < 120_000) {
            return String.format(Locale.ROOT, "%.1f s", millis / 1e3);
        }
        return duration.toMinutes() < 60 ? duration.toMinutes() + " min" : duration.toHours() + " h";
    }

    static String formatMillis(long millis) {
        return formatDuration(Duration.ofMillis(millis));
    }

    static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String formatBytes(long bytes) {
        return bytes < 1 << 20
                ? String.format(Locale.ROOT, "%.0f KiB", bytes / 1024.0)
                : String.format(Locale.ROOT, "%.1f MiB", bytes / 1048576.0);
    }

    /** Keeps text that came from a writer or a catalog from controlling the terminal. */
    static String removeControlCharacters(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }
}
