package io.epochsink.table.api;

import com.google.common.base.Ascii;
import io.epochsink.protocol.v1.RequestOutcome;
import io.epochsink.protocol.v1.TableRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The value of the table property {@code epochsink.requests}: the outcomes of the latest table requests. It changes only
 * in commits that move {@code main}, so a request for which a base has no outcome is not settled twice.
 *
 * @param evictedSequenceNumber that of the newest entry that was evicted; 0 if none was
 * @param entries oldest first
 */
public record RequestLog(long evictedSequenceNumber, List<Entry> entries) {
    public static final String PROPERTY = "epochsink.requests";
    public static final RequestLog EMPTY = new RequestLog(0, List.of());
    public static final int CAPACITY = 32;

    private static final int MAX_ERROR_LENGTH = 400;

    /** {@code error} is empty if the snapshot with {@code sequenceNumber} applied the request. */
    public record Entry(String id, long sequenceNumber, String error) {}

    public RequestLog {
        entries = List.copyOf(entries);
    }

    /** Returns nothing only if no commit has settled {@code request}. */
    public Optional<RequestOutcome> findOutcome(TableRequest request) {
        return entries.stream()
                .filter(entry -> entry.id().equals(request.getId()))
                .map(Entry::error)
                .findFirst()
                .or(() -> request.getBaseSequenceNumber() < evictedSequenceNumber
                        ? Optional.of(
                                "The result is unknown, because later requests have replaced it in table %s; repeat the command"
                                        .formatted(request.getTable()))
                        : Optional.empty())
                .map(error -> RequestOutcome.newBuilder().setError(error).build());
    }

    public RequestLog addEntry(String id, long sequenceNumber, String error, int capacity) {
        List<Entry> next = new ArrayList<>(entries);
        next.add(new Entry(id, sequenceNumber, Ascii.truncate(error, MAX_ERROR_LENGTH, "...")));
        return new RequestLog(next.size() > capacity ? next.remove(0).sequenceNumber() : evictedSequenceNumber, next);
    }
}
