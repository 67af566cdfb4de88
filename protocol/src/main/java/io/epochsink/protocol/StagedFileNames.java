package io.epochsink.protocol;

import io.epochsink.protocol.v1.RoundId;
import java.util.HexFormat;

/**
 * The names of the files that one member stages for one epoch of one round: {@code
 * PREFIX/EPOCH-TERM-ROUND-MEMBER-SUFFIX.parquet}.
 *
 * <p>A coordinator accepts a file only under such a name, so a file that was staged for another epoch or another
 * assignment cannot be committed.
 */
public final class StagedFileNames {
    private static final String EXTENSION = ".parquet";
    private static final int PREFIX_LENGTH = 2;
    private static final int MAX_SUFFIX_LENGTH = 64;

    private final String stem;

    public StagedFileNames(RoundId round, long epoch, int memberIndex) {
        stem = "/" + epoch + "-" + round.getTerm() + "-" + round.getNumber() + "-" + memberIndex + "-";
    }

    /** Returns the directory, with a trailing slash, to which the names of a job's staged files are relative. */
    public static String getStagingLocation(String dataLocation, String jobUuid) {
        return dataLocation + "/epochsink/" + jobUuid + "/";
    }

    /** Returns a name that is unique if {@code randomBits} is. Its prefix spreads load over S3 partitions. */
    public String createName(long randomBits) {
        String suffix = HexFormat.of().toHexDigits(randomBits);
        return suffix.substring(0, PREFIX_LENGTH) + stem + suffix + EXTENSION;
    }

    /** Returns whether {@code name} has this stem, and a prefix and a suffix of lower-case hexadecimal digits. */
    public boolean isValidName(String name) {
        int suffixStart = PREFIX_LENGTH + stem.length();
        int suffixEnd = name.length() - EXTENSION.length();
        return suffixEnd > suffixStart
                && suffixEnd - suffixStart <= MAX_SUFFIX_LENGTH
                && name.startsWith(stem, PREFIX_LENGTH)
                && name.endsWith(EXTENSION)
                && isHexadecimal(name, 0, PREFIX_LENGTH)
                && isHexadecimal(name, suffixStart, suffixEnd);
    }

    private static boolean isHexadecimal(String text, int start, int end) {
        for (int index = start; index < end; index++) {
            char digit = text.charAt(index);
            if ((digit < '0' || digit > '9') && (digit < 'a' || digit > 'f')) {
                return false;
            }
        }
        return true;
    }
}
