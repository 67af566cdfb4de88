package io.epochsink.tablesim.api;

/**
 * The part of a request's latency that follows its size. A megabyte is 1,000,000 bytes.
 *
 * @param transferMillisPerMegabyte applies to the bodies of storage requests and responses, and of table loads
 * @param commitMillisPerMegabyte applies to the metadata of the table, in a commit call
 * @param millisPerKey applies to the keys that a request lists or deletes
 */
public record SizeLatency(double transferMillisPerMegabyte, double commitMillisPerMegabyte, double millisPerKey) {
    public static final SizeLatency NONE = new SizeLatency(0, 0, 0);

    public SizeLatency {
        if (!(transferMillisPerMegabyte >= 0 && commitMillisPerMegabyte >= 0 && millisPerKey >= 0)) {
            throw new IllegalArgumentException(
                    "Cannot use %s ms per MB transferred, %s ms per MB committed and %s ms per key: expected at least 0"
                            .formatted(transferMillisPerMegabyte, commitMillisPerMegabyte, millisPerKey));
        }
    }

    public long getTransferMicros(long byteCount, int keyCount) {
        return Math.round(transferMillisPerMegabyte * (double) byteCount / 1e3 + millisPerKey * keyCount * 1e3);
    }

    public long getCommitMicros(long metadataBytes) {
        return Math.round(commitMillisPerMegabyte * (double) metadataBytes / 1e3);
    }
}
