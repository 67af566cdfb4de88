package io.epochsink.table.api;

import io.epochsink.protocol.v1.JobState;
import java.util.Optional;

/** What the epochs of one job name have depended on, and a restore of the catalog can take away. */
public interface JobRequirements {
    JobRequirements NONE = (view, job, position) -> Optional.empty();

    /** Returns why {@code job} would lose or double saved data if it continued at {@code position}. It performs no I/O. */
    Optional<String> findError(TableView view, JobState job, JobPosition position);
}
