package io.epochsink.table.api;

import java.time.Duration;

/** When the files of an uncommitted epoch need a check, because another client's orphan removal may have deleted them. */
public final class StagedFileAge {
    public static final Duration MAX_UNVERIFIED_AGE = Duration.ofSeconds(5);

    /**
     * Older files are written again instead of committed. An orphan removal deletes a file long after it has found no reference to it,
     * and so possibly after every check. Engines accept no age limit below a day by default.
     */
    public static final Duration MAX_UNCOMMITTED_AGE = Duration.ofHours(1);

    private StagedFileAge() {}

    public static boolean isExpired(long closedAtUnixMillis, long nowUnixMillis) {
        return nowUnixMillis - closedAtUnixMillis >= MAX_UNCOMMITTED_AGE.toMillis();
    }

    /** A clock that is behind the one that closed the epoch causes a check too. */
    public static boolean needsCheck(long closedAtUnixMillis, long nowUnixMillis) {
        return Math.abs(nowUnixMillis - closedAtUnixMillis) >= MAX_UNVERIFIED_AGE.toMillis();
    }
}
