package io.epochsink.writer.log;

import java.util.List;

/**
 * The result of rewinding a log to a round's resume offsets.
 *
 * @param appenders one for each assigned slice, by increasing index
 * @param created those of {@code appenders} that are new, whose slices are read from their next offsets
 * @param revoked the appenders of slices that were lost, or that continue at another offset
 * @param cutter cuts the round's epochs
 */
public record Rewind(
        List<SliceAppender> appenders, List<SliceAppender> created, List<SliceAppender> revoked, EpochCutter cutter) {}
