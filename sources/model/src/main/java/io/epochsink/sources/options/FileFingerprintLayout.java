package io.epochsink.sources.options;

import java.util.OptionalLong;

/**
 * The bit fields of the fingerprint of a file's offset. They are a stored format.
 *
 * <ul>
 *   <li>Bits 0 to 32: a CRC-32C of the bytes before the offset, plus 1. Of an uncompressed file it covers at most two blocks.
 *   <li>Bits 33 to 61: the sum of the hashes of all complete blocks before the offset.
 *   <li>Bit 62: whether that sum is present. Releases before 0.4.0 do not accept it.
 * </ul>
 */
public final class FileFingerprintLayout {
    private static final int SUM_SHIFT = 33;
    private static final long SUM_MASK = (1L << 29) - 1;
    private static final long SUM_FLAG = 1L << 62;

    private FileFingerprintLayout() {}

    /** Stores the low 29 bits of {@code blockSum}. */
    public static long addBlockSum(long suffixFingerprint, long blockSum) {
        return SUM_FLAG | (blockSum & SUM_MASK) << SUM_SHIFT | suffixFingerprint;
    }

    public static OptionalLong findBlockSum(long fingerprint) {
        return (fingerprint & SUM_FLAG) == 0
                ? OptionalLong.empty()
                : OptionalLong.of((fingerprint >>> SUM_SHIFT) & SUM_MASK);
    }

    public static long removeBlockSum(long fingerprint) {
        return fingerprint & ((1L << SUM_SHIFT) - 1);
    }
}
