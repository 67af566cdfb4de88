package io.epochsink.simulation;

/** The kinds of fault of one table, and of change by its other clients. {@link TableFaultInjector} applies them. */
enum TableFault {
    APPEND_ROW,
    DELETE_ROW,
    REWRITE_FILE,
    EXPIRE_SNAPSHOTS,
    COMMIT_TO_BRANCH,
    CREATE_REFERENCE,
    DROP_REFERENCE,
    MOVE_GUARD_TAG,
    DISABLE_DELETION,
    CHANGE_DATA_PATH,
    /** For a while the table has the properties of one that was copied or renamed. */
    CHANGE_OWNER,
    STALE_LOADS,
    FAIL_LOADS,
    HANG_COMMITS,
    TRUNCATE_OBJECT,
    ROLL_BACK
}
