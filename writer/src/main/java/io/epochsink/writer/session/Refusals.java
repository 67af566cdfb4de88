package io.epochsink.writer.session;

import io.epochsink.protocol.v1.Refusal;
import java.time.Duration;

/** What refusals mean to a writer. */
final class Refusals {
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

    private Refusals() {}

    static Duration getRetryDelay(Refusal refusal, Duration minDelay) {
        long millis = Math.max(Integer.toUnsignedLong(refusal.getRetryDelayMs()), minDelay.toMillis());
        return Duration.ofMillis(Math.min(millis, MAX_RETRY_DELAY.toMillis()));
    }

    /** Returns whether the job goes on without the writer, or is stopped, so that reading its slices is useless. */
    static boolean isLossOfSlices(Refusal refusal) {
        return switch (refusal.getCode()) {
            case REFUSAL_CODE_NO_OPEN_ROUND,
                    REFUSAL_CODE_SURPLUS,
                    REFUSAL_CODE_DUPLICATE_WRITER_ID,
                    REFUSAL_CODE_EXCLUDED,
                    REFUSAL_CODE_JOB_STOPPED -> true;
            default -> false;
        };
    }

    /** Returns whether the refusal occurs in normal operation. */
    static boolean isRoutine(Refusal refusal) {
        return switch (refusal.getCode()) {
            case REFUSAL_CODE_NOT_OWNER,
                    REFUSAL_CODE_NO_OPEN_ROUND,
                    REFUSAL_CODE_SURPLUS,
                    REFUSAL_CODE_LATE_JOIN,
                    REFUSAL_CODE_WRONG_ROUND -> true;
            default -> false;
        };
    }
}
