package io.epochsink.protocol;

import java.util.BitSet;

/** What records show of the path of a mapping. The order defines the bits of {@code Report.found_mappings}. */
public enum PathEvidence {
    /** A schema declares the path, or a record has a value or a null at its end. */
    FOUND,
    /** A record has a null or an empty array or map before the path's end, which hides the rest. */
    HIDDEN,
    /** A row has a value on the path that lacks the next name, and no null hides a later part. */
    REFUTED;

    /** A null that is further from the end of its path counts as at this distance, and an object there refutes nothing. */
    public static final int MAX_REMAINING_NAME_COUNT = 8;

    private static final int COUNT = values().length;

    /**
     * Returns whether the rows with {@code evidenceBits} lack the path. Only those that have a value where the deepest null was
     * count for a hidden path.
     */
    public static boolean isRefuted(BitSet evidenceBits, int mappingIndex) {
        if (evidenceBits.get(FOUND.getBitIndex(mappingIndex))) {
            return false;
        }
        for (int count = 1; count <= MAX_REMAINING_NAME_COUNT; count++) {
            boolean hasValue = evidenceBits.get(REFUTED.getBitIndex(mappingIndex, count));
            if (hasValue || evidenceBits.get(HIDDEN.getBitIndex(mappingIndex, count))) {
                return hasValue;
            }
        }
        return true;
    }

    /** Returns the value of {@code JobState.hidden_mappings} for a null that {@code hiddenNameCount} names of {@code path} follow. */
    public static String formatHiddenPath(String path, int hiddenNameCount) {
        return hiddenNameCount + ":" + path;
    }

    /** Returns the bit for the last name of the path, which is the only bit of {@link #FOUND}. */
    public int getBitIndex(int mappingIndex) {
        return getBitIndex(mappingIndex, 1);
    }

    /** {@code remainingNameCount}, from 1 to {@link #MAX_REMAINING_NAME_COUNT}, names of the path follow the null or the object. */
    @SuppressWarnings("EnumOrdinal")
    public int getBitIndex(int mappingIndex, int remainingNameCount) {
        return (mappingIndex * MAX_REMAINING_NAME_COUNT + remainingNameCount - 1) * COUNT + ordinal();
    }
}
