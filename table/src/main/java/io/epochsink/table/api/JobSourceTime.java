package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * What a table records of one job's source time.
 *
 * @param time empty until every slice of the job has saved an event time
 * @param retired whether the job no longer counts in the table's source time
 */
public record JobSourceTime(Optional<Instant> time, boolean retired) {
    /** Returns {@code checkpoint} with this source time. */
    public Checkpoint applyTo(Checkpoint checkpoint) {
        Checkpoint.Builder result = checkpoint.toBuilder().clearSourceTimeMicros();
        time.ifPresent(value ->
                result.setSourceTimeMicros(TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, value))));
        return result.build();
    }
}
