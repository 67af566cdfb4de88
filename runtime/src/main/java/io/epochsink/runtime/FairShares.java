package io.epochsink.runtime;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The one rule that divides every shared resource: max-min fairness by demand. See journal/fair-shares.md. */
public final class FairShares {
    private FairShares() {}

    /**
     * Returns the largest share that any claimant gets: the highest level for which the demands, each capped at that
     * level, fit {@code capacity}. It is {@code capacity} if all demands fit.
     */
    public static long computeLevel(long capacity, LongStream demands) {
        long[] sortedDemands = demands.sorted().toArray();
        long remaining = capacity;
        for (int index = 0; index < sortedDemands.length; index++) {
            long equalShare = remaining / (sortedDemands.length - index);
            if (sortedDemands[index] > equalShare) {
                return equalShare;
            }
            remaining -= sortedDemands[index];
        }
        return capacity;
    }

    /**
     * Divides a resource of which a claimant needs its whole demand to make progress. Demands within the fair level of half
     * the capacity are always met. The others are met in their order while they fit, and get 0 otherwise. The first of them
     * gets all that remains if it needs more, so a caller that rotates the order serves every claimant.
     */
    public static long[] divideWholeDemands(long capacity, long[] demands) {
        long level = computeLevel(capacity / 2, Arrays.stream(demands));
        long[] shares = Arrays.stream(demands)
                .map(demand -> demand <= level ? demand : 0)
                .toArray();
        long remaining = capacity - Arrays.stream(shares).sum();
        boolean isFirst = true;
        for (int index = 0; index < demands.length; index++) {
            if (demands[index] > level && (isFirst || demands[index] <= remaining)) {
                shares[index] = Math.min(demands[index], remaining);
                remaining -= shares[index];
                isFirst = false;
            }
        }
        return shares;
    }
}
