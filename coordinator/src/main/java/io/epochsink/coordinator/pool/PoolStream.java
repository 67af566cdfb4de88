package io.epochsink.coordinator.pool;

import io.epochsink.protocol.v1.CoordinatorMessage;

/** The stream of a process that offers its capacity. */
public interface PoolStream {
    String getProcessId();

    /** Returns whether the process's credential covers {@code job}. */
    boolean canWriteJob(String job);

    void send(CoordinatorMessage message);
}
