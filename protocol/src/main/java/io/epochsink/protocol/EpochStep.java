package io.epochsink.protocol;

import io.epochsink.protocol.v1.EpochTimeline;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** The steps of an {@link EpochTimeline} after the close, in their usual order. */
public enum EpochStep {
    REPORTED(EpochTimeline::getReportedMicros),
    WRITTEN(EpochTimeline::getWrittenMicros),
    PREPARED(EpochTimeline::getPreparedMicros),
    REQUEST_STARTED(EpochTimeline::getRequestStartedMicros),
    REQUEST_BUILT(EpochTimeline::getRequestBuiltMicros),
    LIST_STORED(EpochTimeline::getListStoredMicros),
    CALL_SENT(EpochTimeline::getCallSentMicros),
    SEEN_APPLIED(EpochTimeline::getSeenAppliedMicros),
    SAVED(EpochTimeline::getSavedMicros);

    @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
    private final ToLongFunction<EpochTimeline> getter;

    EpochStep(ToLongFunction<EpochTimeline> getter) {
        this.getter = getter;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the time from the scheduled close until this step, unless it is unknown. */
    public OptionalLong findMicros(EpochTimeline epoch) {
        long micros = getter.applyAsLong(epoch);
        return micros > 0 ? OptionalLong.of(micros) : OptionalLong.empty();
    }
}
