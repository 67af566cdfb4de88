package io.epochsink.protocol;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.KeyFileReference;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of a job's key files: {@code EPOCH-CHECKSUM.keys}. They sort by epoch. */
public final class KeyFileNames {
    /** The subdirectory of a job's ledger directory. */
    public static final String DIRECTORY = "keys/";

    public static final int FORMAT_VERSION = 1;
    public static final int DIGEST_BYTES = 16;

    private static final Pattern NAME = Pattern.compile("/([0-9]{12})-[0-9a-f]{16}\\.keys$");

    private KeyFileNames() {}

    public static String formatName(KeyFileReference file) {
        return Strings.padStart(Long.toString(file.getEpoch()), 12, '0') + "-"
                + HexFormat.of().toHexDigits(file.getChecksum()) + ".keys";
    }

    /** Returns nothing if {@code location} is not that of a key file. */
    public static OptionalLong parseEpoch(String location) {
        Matcher name = NAME.matcher(location);
        return name.find() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }

    public static long computeChecksum(byte[] content) {
        return Hashing.farmHashFingerprint64().hashBytes(content).asLong();
    }
}
