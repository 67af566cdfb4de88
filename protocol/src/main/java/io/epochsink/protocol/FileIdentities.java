package io.epochsink.protocol;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/**
 * Identifies a file by a hash of its first bytes, as {@code LENGTH:HASH}. Unlike an inode number, that is the same on
 * every machine, survives a copy, and is not inherited by a file that reuses the inode.
 */
public final class FileIdentities {
    public static final int MAX_PREFIX_BYTES = 4 << 10;

    private FileIdentities() {}

    public static String formatIdentity(ByteString prefix) {
        return prefix.size() + ":" + Hashing.murmur3_128().hashBytes(prefix.asReadOnlyByteBuffer());
    }

    /** Returns whether a file that starts with {@code prefix} has {@code identity}, which it may have got when it was shorter. */
    public static boolean hasIdentity(ByteString prefix, String identity) {
        return formatIdentity(prefix.substring(0, Math.min(getPrefixLength(identity), prefix.size())))
                .equals(identity);
    }

    /** Returns 0 if {@code identity} is not that of a file. */
    public static int getPrefixLength(String identity) {
        Integer length = Ints.tryParse(identity.substring(0, Math.max(0, identity.indexOf(':'))));
        return length == null ? 0 : Math.max(0, length);
    }
}
