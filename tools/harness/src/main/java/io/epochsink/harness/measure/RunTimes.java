package io.epochsink.harness.measure;

/**
 * The phases of a run, in Unix microseconds.
 *
 * @param measureStartMicros the end of the warm-up
 * @param endMicros when the harness stopped waiting for events to be saved
 */
public record RunTimes(long loadStartMicros, long measureStartMicros, long loadEndMicros, long endMicros) {
    boolean isMeasured(long micros) {
        return micros >= measureStartMicros && micros <= loadEndMicros;
    }
}
