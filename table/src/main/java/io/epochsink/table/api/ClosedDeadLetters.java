package io.epochsink.table.api;

import java.util.OptionalLong;

/**
 * What a scan has found of one job's dead letters.
 *
 * @param deletedCount those up to the dead-letter table's watermark that it lacks, and that no replay has added to the main table
 * @param replayedCount those that the replay ledger proves to be rows of the main table; present only if {@link TableView#findReplayedCount} is empty
 */
public record ClosedDeadLetters(OptionalLong deletedCount, OptionalLong replayedCount) {
    public static final ClosedDeadLetters UNKNOWN = new ClosedDeadLetters(OptionalLong.empty(), OptionalLong.empty());
}
