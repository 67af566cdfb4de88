package io.epochsink.writer;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.protocol.Limits;
import java.time.Duration;

/** What a program provides so that its client can run whichever writers a pool places on it. No method may block. */
public interface PoolHost {
    /**
     * How a process appears in its pool.
     *
     * @param zone empty for none
     * @param processName unique in the pool; the writers' ids are NAME-0, NAME-1 and so on
     */
    record Identity(String pool, String zone, String processName, double capacityCores) {
        public Identity {
            checkName("pool", pool, pool);
            checkName("zone", zone, zone.isEmpty() ? "none" : zone);
            checkName("process name", processName, processName + "-" + Limits.MAX_WRITERS_PER_JOB);
            checkArgument(
                    capacityCores > 0 && capacityCores <= Limits.MAX_PROCESS_CORES,
                    "The capacity must be above 0 and at most " + Limits.MAX_PROCESS_CORES + " cores, but is %s",
                    capacityCores);
        }

        private static void checkName(String subject, String name, String longestUse) {
            checkArgument(
                    Limits.NAME.matcher(longestUse).matches(),
                    "The %s '%s' is too long or does not match %s",
                    subject,
                    name,
                    Limits.NAME);
        }
    }

    /** Called for each placement that a coordinator sends, even one without writers. */
    default void onPlacement() {}

    /** Starts a writer on the client, and connects it to its job's source. */
    Writer startWriter(String jobName, String writerId);

    void onWriterClosed(Writer writer);

    /** Returns the CPU time that the process has used for its writers since any fixed time. */
    Duration getCpuTime();
}
