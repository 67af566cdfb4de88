package io.epochsink.table.api;

import java.time.Duration;

/** When the files of an uncommitted epoch need a check, because another client's orphan removal may have deleted them. */
public final class StagedFileAge {
    public static final Duration MAX_UNVERIFIED_AGE = Duration.ofSeconds(5);

    private StagedFileAge() {}

    /** A clock that is behind the one that closed the epoch causes a check too. */
    public static boolean needsCheck(long closedAtUnixMillis, long nowUnixMillis) {
        return Math.abs(nowUnixMillis - closedAtUnixMillis) >= MAX_UNVERIFIED_AGE.toMillis();
    }
}
