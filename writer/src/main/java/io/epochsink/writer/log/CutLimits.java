package io.epochsink.writer.log;

/** An epoch ends with the record that reaches either of these limits, which are positive. */
public record CutLimits(long maxPayloadBytes, long maxRecordCount) {}
