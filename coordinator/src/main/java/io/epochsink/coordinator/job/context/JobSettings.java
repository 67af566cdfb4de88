package io.epochsink.coordinator.job.context;

import java.time.Duration;

/**
 * The timeouts and limits of job coordinators. They affect how soon a job recovers, never what it commits.
 *
 * @param joinQuietPeriod how long after the latest Join a round proceeds without writers that it expected
 * @param maxJoinPeriod how long after its first Join a round proceeds even though Joins keep arriving
 * @param reportTimeout how long after the others' last report a member is excluded, if the job has no backlog
 * @param reportMemoryBytes the capacity of a node's report memory
 * @param maxInlineBytes up to which uncompressed size a group sends a partition's rows instead of storing a file
 * @param extraUploadsPerSecond what the groups of all jobs of a node may spend on duplicate uploads and early files
 */
public record JobSettings(
        Duration joinQuietPeriod,
        Duration maxJoinPeriod,
        Duration reportTimeout,
        long reportMemoryBytes,
        int maxInlineBytes,
        int extraUploadsPerSecond) {
    public static final JobSettings DEFAULTS = new JobSettings(
            Duration.ofMillis(400), Duration.ofSeconds(5), Duration.ofSeconds(4), 500 << 20, 512 << 10, 20);

    public JobSettings withMemoryLimits(long newReportMemoryBytes, int newMaxInlineBytes) {
        return new JobSettings(
                joinQuietPeriod,
                maxJoinPeriod,
                reportTimeout,
                newReportMemoryBytes,
                newMaxInlineBytes,
                extraUploadsPerSecond);
    }
}
