package io.epochsink.coordinator.job.context;

import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundSummary;

/** Receives a job's events for metrics. It is called on the event loop and must not block. */
public interface JobObserver {
    default void onRoundOpened(String job) {}

    default void onRoundAligned(String job, RoundSummary round) {}

    default void onRefusal(String job, RefusalCode code) {}

    default void onEpochSaved(String job, EpochTimeline epoch) {}
}
