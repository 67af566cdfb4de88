package io.epochsink.coordinator.pool;

import io.epochsink.protocol.v1.CoordinatorMessage;
import java.util.Optional;
import java.util.Set;

/** The stream of a process that offers its capacity. */
public interface PoolStream {
    String getProcessId();

    /** Returns the job names of the process's credential. */
    Set<String> getCredentialScope();

    /** Returns whether the process's credential covers {@code job}, and its release supports the job's keys. */
    boolean canWriteJob(String job);

    /** Returns why the process is of too early a release for {@code job}, if it is. */
    Optional<String> findVersionError(String job);

    void send(CoordinatorMessage message);
}
