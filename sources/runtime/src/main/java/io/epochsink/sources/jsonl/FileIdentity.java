package io.epochsink.sources.jsonl;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochsink.protocol.FileIdentities;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;

/** Reads the {@linkplain FileIdentities identity} of a file. */
final class FileIdentity {
    private static final int EMPTY_GZIP_BYTES = 20;

    private FileIdentity() {}

    /**
     * Returns nothing until the file has enough content to tell it from another: the end of an object or a line, or gzip
     * data, in which neither is visible.
     */
    static Optional<String> computeIdentity(FileChannel file) throws IOException {
        return computeIdentity(readPrefix(file));
    }

    static Optional<String> computeIdentity(ByteString prefix) {
        boolean isDistinctive = prefix.size() == FileIdentities.MAX_PREFIX_BYTES || hasGzipData(prefix);
        for (byte value : prefix.toByteArray()) {
            isDistinctive |= value == '}' || Lines.isTerminator(value);
        }
        return isDistinctive ? Optional.of(FileIdentities.formatIdentity(prefix)) : Optional.empty();
    }

    static boolean hasIdentity(FileChannel file, String identity) throws IOException {
        return FileIdentities.hasIdentity(readPrefix(file), identity);
    }

    static ByteString readPrefix(FileChannel file) throws IOException {
        return UnsafeByteOperations.unsafeWrap(FileBytes.readRange(file, 0, FileIdentities.MAX_PREFIX_BYTES));
    }

    private static boolean hasGzipData(ByteString prefix) {
        return prefix.size() > EMPTY_GZIP_BYTES && prefix.byteAt(0) == 0x1F && prefix.byteAt(1) == (byte) 0x8B;
    }
}
