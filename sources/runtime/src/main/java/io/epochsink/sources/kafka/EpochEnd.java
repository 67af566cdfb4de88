package io.epochsink.sources.kafka;

import org.apache.kafka.common.TopicPartition;

/**
 * A leader's answer to a client that validates its position.
 *
 * @param currentEpoch the epoch of that leader
 * @param foundEpoch the highest epoch of its log that does not exceed {@code requestedEpoch}; -1 if it cannot tell
 * @param endOffset where {@code foundEpoch} ends in its log
 */
record EpochEnd(TopicPartition partition, int requestedEpoch, int currentEpoch, int foundEpoch, long endOffset) {}
