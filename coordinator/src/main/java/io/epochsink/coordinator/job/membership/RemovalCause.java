package io.epochsink.coordinator.job.membership;

/** Why a writer stops being a member, and how that counts against it. */
public enum RemovalCause {
    LEFT("left", 0),
    DISCONNECTED("disconnected", 1),
    LOST_ALIGNMENT("lost its alignment", 1),
    INVALID_REPORT("sent an invalid report", 1),
    /** A lagging writer has stalled its job for seconds, so its first exclusion is already 16 s. */
    LAG("did not report in time", 7),
    /** Its whole process is excluded instead, because a corrected process keeps the writer's id. */
    WRONG_STORAGE("staged a file that object storage does not have", 0);

    final String description;
    /** The fault count that the writer has afterwards, at least. 0 means that the removal is no fault. */
    final int minFaultCount;

    RemovalCause(String description, int minFaultCount) {
        this.description = description;
        this.minFaultCount = minFaultCount;
    }
}
