package io.epochsink.sources.jsonl;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;

/**
 * Identifies a file by a hash of its first bytes, as {@code LENGTH:HASH}. Unlike an inode number, that is the same on
 * every machine, survives a copy, and is not inherited by a file that reuses the inode.
 */
final class FileIdentity {
    private static final int MAX_PREFIX_BYTES = 4 << 10;
    private static final int EMPTY_GZIP_BYTES = 20;

    private FileIdentity() {}

    /**
     * Returns nothing until the file has enough content to tell it from another: the end of an object or a line, or gzip
     * data, in which neither is visible.
     */
    static Optional<String> computeIdentity(FileChannel file) throws IOException {
        byte[] prefix = FileBytes.readRange(file, 0, MAX_PREFIX_BYTES);
        boolean isDistinctive = prefix.length == MAX_PREFIX_BYTES || hasGzipData(prefix);
        for (byte value : prefix) {
            isDistinctive |= value == '}' || Lines.isTerminator(value);
        }
        return isDistinctive ? Optional.of(formatIdentity(prefix)) : Optional.empty();
    }

    static boolean hasIdentity(FileChannel file, String identity) throws IOException {
        int prefixLength = Integer.parseInt(identity.substring(0, identity.indexOf(':')));
        return formatIdentity(FileBytes.readRange(file, 0, Math.min(prefixLength, MAX_PREFIX_BYTES)))
                .equals(identity);
    }

    private static boolean hasGzipData(byte[] prefix) {
        return prefix.length > EMPTY_GZIP_BYTES && prefix[0] == 0x1F && prefix[1] == (byte) 0x8B;
    }

    private static String formatIdentity(byte[] prefix) {
        return prefix.length + ":" + Hashing.murmur3_128().hashBytes(prefix);
    }
}
