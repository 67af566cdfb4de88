package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the record that a state machine needs next, until the machine sees its effect and stops asking.
 *
 * <p>State machines learn of a record only from the replicated state, so a lost, late or repeated append needs no
 * handling of its own.
 */
public final class Proposer {
    private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(400);

    private final ReplicatedLog log;
    private final EventLoop loop;
    private final Alarm alarm;
    private @Nullable LogRecord lastRecord;
    private long lastAppendNanos;

    /** {@code alarm} runs the code that calls {@link #proposeRecord}. */
    public Proposer(ReplicatedLog log, EventLoop loop, Alarm alarm) {
        this.log = log;
        this.loop = loop;
        this.alarm = alarm;
    }

    /** Appends {@code record}, unless the previous call appended the same record a moment ago. */
    public void proposeRecord(LogRecord record) {
        if (Objects.equals(record, lastRecord) && !alarm.checkOrArmTimeout(lastAppendNanos, RETRY_DELAY)) {
            return;
        }
        lastRecord = record;
        lastAppendNanos = loop.getNanoTime();
        alarm.wakeAt(lastAppendNanos + RETRY_DELAY.toNanos());
        loop.whenComplete(
                log.append(record),
                result -> {
                    if (!result.getRejection().isEmpty()) {
                        LOG.debug("{} was rejected: {}", record.getBodyCase(), result.getRejection());
                    }
                },
                error -> LOG.debug("Cannot append {}: {}", record.getBodyCase(), error.toString()));
    }
}
