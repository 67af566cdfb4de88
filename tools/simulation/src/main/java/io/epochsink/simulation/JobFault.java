package io.epochsink.simulation;

/** The faults of one job, which must not delay the others. {@link JobFaultInjector} applies them. */
enum JobFault {
    ADD_BACKLOG,
    HOLD_UPLOADS,
    FAIL_SOURCE,
    ADD_SLICES,
    REQUEST_COLUMNS,
    REQUEST_FORBIDDEN_COLUMNS,
    RESCALE_REPEATEDLY,
    PAUSE_REPEATEDLY,
    RESUBMIT_REPEATEDLY
}
