package io.epochsink.sources.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Passes keys and values through, and ends a poll once its records hold a given amount of memory.
 *
 * <p>A consumer limits a poll only by its record count, however far the records decompress. If a deserializer throws,
 * the poll returns the records before that one, and the next poll continues with it, without another fetch. See
 * journal/kafka-source.md.
 */
final class BoundedDeserializer extends ByteBufferDeserializer implements ClusterResourceListener {
    private final long maxPollBytes;
    private final Runnable onMetadataUpdate;
    private long pollBytes;
    /** A decompressed record has an array of its own, with its headers. Other records share that of their fetch. */
    private byte @Nullable [] lastArray;

    BoundedDeserializer(long maxPollBytes, Runnable onMetadataUpdate) {
        this.maxPollBytes = maxPollBytes;
        this.onMetadataUpdate = onMetadataUpdate;
    }

    void startPoll() {
        pollBytes = 0;
        lastArray = null;
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // The whole array is retained, wherever the data is in it.
    public @Nullable ByteBuffer deserialize(String topic, Headers headers, @Nullable ByteBuffer data) {
        if (data != null && data.hasArray() && data.array() != lastArray) {
            if (pollBytes >= maxPollBytes) {
                throw new IllegalStateException("The poll has reached its limit of " + maxPollBytes + " bytes");
            }
            lastArray = data.array();
            pollBytes += lastArray.length;
        }
        return data;
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
        onMetadataUpdate.run();
    }
}
