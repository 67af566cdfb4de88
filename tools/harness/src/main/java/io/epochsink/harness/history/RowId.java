package io.epochsink.harness.history;

import com.google.common.base.Splitter;
import java.util.List;

/** The event that a row holds. */
public record RowId(String job, int slice, long offset) {
    /** Parses a value of the column {@code event_id}. */
    public static RowId parseEventId(String eventId) {
        List<String> parts = Splitter.on(':').splitToList(eventId);
        return new RowId(parts.get(0), Integer.parseInt(parts.get(1)), Long.parseLong(parts.get(2)));
    }
}
