package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.TableLayout;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates typed rows and encodes them as {@link RecordEncoding#ROW} payloads. It is thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class RowEncoder {
    private RowEncoder() {}

    public static RowEncoder create(TableLayout layout) {
        return new RowEncoder();
    }

    public RowEncoder selectColumns(List<String> columnNames) {
        throw new IllegalStateException("Not implemented");
    }

    public byte[] encodeValues(@Nullable Object... values) {
        throw new IllegalStateException("Not implemented");
    }

    public byte[] encodeRow(Map<String, ? extends @Nullable Object> row) {
        throw new IllegalStateException("Not implemented");
    }
}
