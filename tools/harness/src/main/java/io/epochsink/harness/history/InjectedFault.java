package io.epochsink.harness.history;

/**
 * A fault that happened, with times in Unix microseconds.
 *
 * @param detail its targets and parameters, for people
 * @param endMicros when it was undone
 */
public record InjectedFault(String type, String detail, long startMicros, long endMicros) {}
