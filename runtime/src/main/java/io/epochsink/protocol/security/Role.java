package io.epochsink.protocol.security;

import java.util.Locale;

/** What the holder of a certificate may do. */
public enum Role {
    /** Serves writers and administrators, and takes part in Raft. */
    COORDINATOR,
    /** Reads and changes jobs and cluster membership. */
    ADMIN,
    /** Reads status and metrics. */
    MONITOR,
    /** Rewrites the files of any table; coordinators commit its results. */
    COMPACTOR,
    /** Joins the jobs that the certificate names. */
    WRITER;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
