package io.epochsink.coordinator.job.context;

import io.epochsink.protocol.v1.CoordinatorMessage;

/** The stream of one writer process, which carries the sessions of all its writers. Compared by identity. */
public interface WriterStream {
    String getProcessId();

    String getDescription();

    /** Queues the message without blocking. It is dropped if the stream is closed. */
    void send(CoordinatorMessage message);
}
