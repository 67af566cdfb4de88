package io.epochsink.runtime;

/** A bounded count of tokens, which its owner refills by time or by events. Not thread-safe. */
public final class TokenBucket {
    private final double capacity;
    private double tokenCount;

    public TokenBucket(double capacity, double initialTokenCount) {
        this.capacity = capacity;
        tokenCount = initialTokenCount;
    }

    public double getTokenCount() {
        return tokenCount;
    }

    /** Tokens beyond the capacity are discarded. */
    public void addTokens(double count) {
        tokenCount = Math.min(capacity, tokenCount + count);
    }

    /** Takes {@code count} tokens, or none if the bucket has fewer. */
    public boolean tryAcquireTokens(double count) {
        if (tokenCount < count) {
            return false;
        }
        tokenCount -= count;
        return true;
    }

    public void clearTokens() {
        tokenCount = 0;
    }
}
