package io.epochsink.writer;

import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SliceRange;
import java.time.Instant;
import java.util.List;

/**
 * One writer's part of an epoch that is durably committed.
 *
 * @param round the round in which the writer reported the epoch
 * @param epoch the epoch's number
 * @param ranges the half-open offset range of each assigned slice, by increasing index
 * @param scheduledCloseTime when the epoch was due to close, on the coordinator's clock
 */
public record SavedEpoch(RoundId round, long epoch, List<SliceRange> ranges, Instant scheduledCloseTime) {}
