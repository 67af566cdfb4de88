package io.epochsink.writer.log;

import com.google.common.base.Suppliers;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.LoggedFieldName;
import io.epochsink.protocol.v1.LoggedFieldNames;
import io.epochsink.protocol.v1.RowFieldNames;
import io.epochsink.writer.record.RowHeader;
import io.epochsink.writer.record.RowSchema;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names that the field ids of a log's typed rows had when those were encoded. A table that is restored from a backup can give
 * an id to another column. The log's lock guards it after recovery.
 */
final class LoggedFields {
    static final String FILE_NAME = "fields.bin";

    private static final Logger LOG = LoggerFactory.getLogger(LoggedFields.class);
    private static final int FORMAT_VERSION = 1;

    private final LogDisk disk;
    private final Set<LoggedFieldName> names = new HashSet<>();
    private final Set<RowHeader> acceptedHeaders = new HashSet<>();
    private Supplier<RowSchema> table = () -> {
        throw new IllegalStateException("The log has not been rewound");
    };
    private final Set<LoggedFieldName> unwrittenNames = new HashSet<>();

    LoggedFields(LogDisk disk) {
        this.disk = disk;
    }

    /** Returns false if the file exists and is unreadable, so that the field ids of the log's rows are unknown. */
    boolean tryRecover() {
        try {
            if (!disk.listFiles().contains(FILE_NAME)) {
                return true;
            }
            try (LogDisk.FileReader file = disk.openFile(FILE_NAME)) {
                byte[] bytes = new byte[Math.toIntExact(file.getSize())];
                file.readFully(0, bytes, bytes.length);
                LoggedFieldNames stored = LoggedFieldNames.parseFrom(bytes);
                names.addAll(stored.getNamesList());
                return stored.getFormatVersion() == FORMAT_VERSION;
            }
        } catch (IOException error) {
            LOG.warn("Cannot read {} of a log: {}", FILE_NAME, error.toString());
            return false;
        }
    }

    /** Returns false if the layout of {@code align} has given a logged id to another column. */
    boolean switchLayout(Align align) {
        table = Suppliers.memoize(() -> new RowSchema(align))::get;
        acceptedHeaders.clear();
        return names.stream().noneMatch(name -> table.get().isOtherColumn(name));
    }

    boolean hasAccepted(RowHeader header) {
        return acceptedHeaders.contains(header);
    }

    /** Returns whether the table takes rows with {@code header}, and if so keeps the names of their fields. */
    boolean tryAccept(RowHeader header, RowFieldNames rowNames) {
        if (!table.get().acceptsRow(header, rowNames)) {
            return false;
        }
        table.get().listFieldNames(rowNames).stream().filter(names::add).forEach(unwrittenNames::add);
        acceptedHeaders.add(header);
        return true;
    }

    /** Requires that the log has no records. The caller deletes the file. */
    void clearNames() {
        names.clear();
        unwrittenNames.clear();
        acceptedHeaders.clear();
    }

    /** Returns the bytes that the file lacks, or null if it is complete. */
    byte @Nullable [] takeUnwrittenNames() {
        if (unwrittenNames.isEmpty()) {
            return null;
        }
        LoggedFieldNames.Builder message =
                LoggedFieldNames.newBuilder().setFormatVersion(FORMAT_VERSION).addAllNames(unwrittenNames);
        unwrittenNames.clear();
        return message.build().toByteArray();
    }

    /** Is called after a failed write. */
    void markUnwritten() {
        unwrittenNames.addAll(names);
    }
}
