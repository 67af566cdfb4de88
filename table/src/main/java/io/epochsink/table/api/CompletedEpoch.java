package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import java.util.List;

/**
 * An epoch whose reports cover every slice exactly once.
 *
 * @param job the job in the round of the reports
 * @param previous the checkpoint of the preceding epoch
 * @param checkpoint this epoch's checkpoint, without digest and store state
 * @param closedAtUnixMillis when the coordinator closed the epoch
 * @param reports by member index
 */
public record CompletedEpoch(
        JobState job, Checkpoint previous, Checkpoint checkpoint, long closedAtUnixMillis, List<Report> reports) {}
