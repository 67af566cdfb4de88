package io.epochsink.protocol;

import java.time.Duration;
import java.util.regex.Pattern;

/** The protocol version, and the limits beyond which a coordinator refuses input. */
public final class Limits {
    /** A built-in source samples the end of each slice more often than this, unless it hangs. */
    public static final Duration MAX_END_SAMPLE_AGE = Duration.ofSeconds(6);
    /** The times of {@code SourceCoverage} lead the coordinator's clock by at most this; writers subtract any excess. */
    public static final Duration MAX_WRITER_CLOCK_LEAD = Duration.ofMillis(500);

    public static final int PROTOCOL_VERSION = 1;
    /** The {@code Hello.feature_version} of this release's writers. */
    public static final int WRITER_FEATURE_VERSION = 6;

    /** The {@code Hello.library} of the Java writer library. */
    public static final String JAVA_LIBRARY = "epochsink-java";

    public static final int MAX_MESSAGE_BYTES = 16 << 20;
    public static final int MAX_FILES_PER_REPORT = 1_000;
    /** What a {@code FileBudget.max_inline_partition_count} of 0 stands for. */
    public static final int DEFAULT_INLINE_PARTITION_COUNT = 64;

    public static final int MAX_JOBS = 1_000;
    public static final int MAX_SLICES_PER_JOB = 20_000;
    /** All slices of a job. One record of the replicated log must hold them, with their offsets and the table's layout. */
    public static final int MAX_SLICE_LIST_BYTES = 3_000_000;

    /** The JSON of a requested schema. One record of the replicated log holds it, and the current one. */
    public static final int MAX_SCHEMA_BYTES = 1_000_000;

    public static final int MAX_WRITERS_PER_JOB = 10_000;
    /** Members and standbys together. */
    public static final int MAX_SESSIONS_PER_JOB = 2 * MAX_WRITERS_PER_JOB;

    public static final int MAX_SNAPSHOTS_PER_REQUEST = 64;
    /** The longest slice name, slice identity or failure reason. */
    public static final int MAX_TEXT_LENGTH = 2_000;
    /** Job names, writer ids and node ids, which appear in paths and property names. */
    public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    /** The most cores that one process can offer to a pool. */
    public static final int MAX_PROCESS_CORES = 1_024;

    private Limits() {}
}
