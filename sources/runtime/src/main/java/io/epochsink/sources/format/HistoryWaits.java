package io.epochsink.sources.format;

import io.epochsink.sources.format.JobBindings.WriterSchema;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.writer.record.InvalidValueException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The schemas whose records wait because they need the versions of a subject that this process may not read. Only a decoder can
 * tell which do, and only a source can wait for one partition. It lasts for one source definition and table schema, because a
 * mapping or a column can replace the versions. It is thread-safe.
 */
final class HistoryWaits {
    private record Key(String topic, RegisteredSchema schema) {}

    private final boolean isEnabled;
    private final Map<Key, String> reasons = new ConcurrentHashMap<>();

    /** Unless it {@code isEnabled}, such records are bad records. */
    HistoryWaits(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    /** Returns whether the record must wait, because a permission could remove {@code failure}. */
    boolean needsPermission(WriterSchema schema, InvalidValueException failure) {
        return isEnabled
                && failure.needsSchemaHistory()
                && schema.registered().history().isDenied();
    }

    /** Returns the exception to throw. It is unchecked, so the writer reads its source again. */
    IllegalStateException startWait(WriterSchema schema, InvalidValueException failure) {
        String reason = "the schema registry denies access to the subject of topic %s; permit it, or else: %s"
                .formatted(schema.topic(), failure.getMessage());
        reasons.put(new Key(schema.topic(), schema.registered()), reason);
        return new IllegalStateException(reason);
    }

    /** Returns why the keys or values of {@code topic} with {@code schema} wait. A schema whose history has changed is another key. */
    Optional<String> findReason(String topic, RegisteredSchema schema) {
        return Optional.ofNullable(reasons.get(new Key(topic, schema)));
    }
}
