package io.epochsink.coordinator.pool;

/**
 * The capacity and load of one pool, from the offers of its processes.
 *
 * @param spareCores the load that can be added before the pool exceeds its target utilization; negative if it does
 * @param missingWriterCount the writers of the pool's jobs that no process runs
 */
public record PoolStatus(
        String pool,
        int processCount,
        double capacityCores,
        double loadCores,
        double spareCores,
        int missingWriterCount) {}
