package io.epochsink.sources.events;

/** Counter-based pseudorandom numbers: the SplitMix64 output function, which needs no state between events. */
final class Hashes {
    private Hashes() {}

    static long computeHash(long seed, long counter) {
        long bits = seed + (counter + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns a value in [0, 1). */
    static double drawFraction(long seed, long counter) {
        return (double) (computeHash(seed, counter) >>> 11) * 0x1.0p-53;
    }

    /** Returns a value in [0, {@code bound}). */
    static int drawInt(long seed, long counter, int bound) {
        return (int) (((computeHash(seed, counter) >>> 32) * bound) >>> 32);
    }
}
