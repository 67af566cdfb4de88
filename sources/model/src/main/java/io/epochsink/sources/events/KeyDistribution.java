package io.epochsink.sources.events;

import io.epochsink.sources.options.GeneratorOptions;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Each slice's share of a job's events, and the keys within it. Hot keys have Zipf weights and are hashed to the
 * slices that are not idle; the other keys are uniform. A key's number modulo the slice count is its slice.
 */
final class KeyDistribution {
    private static final int COLD_KEYS_PER_SLICE = 1_000;

    private final double[] sliceShares;
    private final double[] hotKeyShares;
    private final int[][] hotKeyRanksBySlice;

    KeyDistribution(GeneratorOptions options, long seed) {
        int[] activeSlices = IntStream.range(0, options.sliceCount())
                .boxed()
                .sorted(Comparator.comparingLong(slice -> Hashes.computeHash(seed, slice)))
                .skip(options.idleSliceCount())
                .mapToInt(Integer::intValue)
                .toArray();
        double hotFraction = options.hotKeyCount() == 0 ? 0 : options.hotKeyFraction();
        sliceShares = new double[options.sliceCount()];
        for (int slice : activeSlices) {
            sliceShares[slice] = (1 - hotFraction) / activeSlices.length;
        }

        double harmonicSum = 0;
        for (int rank = 0; rank < options.hotKeyCount(); rank++) {
            harmonicSum += 1.0 / (rank + 1);
        }
        hotKeyShares = new double[options.hotKeyCount()];
        hotKeyRanksBySlice = new int[options.sliceCount()][0];
        for (int rank = 0; rank < hotKeyShares.length; rank++) {
            int slice = activeSlices[Hashes.drawInt(~seed, rank, activeSlices.length)];
            hotKeyShares[rank] = hotFraction / (rank + 1) / harmonicSum;
            sliceShares[slice] += hotKeyShares[rank];
            hotKeyRanksBySlice[slice] = IntStream.concat(IntStream.of(hotKeyRanksBySlice[slice]), IntStream.of(rank))
                    .toArray();
        }
    }

    double getShare(int slice) {
        return sliceShares[slice];
    }

    /** Draws a key of {@code slice}, with a probability proportional to its share. */
    long selectKey(int slice, long eventSeed, long counter) {
        double position = Hashes.drawFraction(eventSeed, counter) * sliceShares[slice];
        for (int rank : hotKeyRanksBySlice[slice]) {
            position -= hotKeyShares[rank];
            if (position < 0) {
                return (long) rank * sliceShares.length + slice;
            }
        }
        long index = (long) hotKeyShares.length + Hashes.drawInt(~eventSeed, counter, COLD_KEYS_PER_SLICE);
        return index * sliceShares.length + slice;
    }
}
