package io.epochsink.coordinator.table;

import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableView;
import java.util.List;
import java.util.Optional;

/** Plans the commits that add data to one table: the jobs' epochs, or their dead letters. */
interface DataPlanner {
    /** Takes the next steps that {@code view} allows, and returns what the next request on it must hold. */
    Optional<CommitIntent> planIntent(TableView view);

    /** Returns, as of the last plan, why no file of the table may be deleted; empty if files may be. */
    String getDeletionBlocker();

    /** Returns whether to start the commit of the last plan now. See {@link CallPolicy#isEager}. */
    default boolean checkCommitDue(boolean isEager) {
        return true;
    }

    /** Called for the first call of each commit. */
    default void onCommitStarted() {}

    /** Returns whether the table is maintained. */
    default boolean allowsMaintenance() {
        return true;
    }

    /** Returns the part of {@code planned} that a call which starts now holds; empty if none may start yet. */
    default Optional<CommitIntent> startCall(TableView base, CommitIntent planned) {
        return Optional.of(planned);
    }

    /** Takes the end of any call of the sequencer, also of one whose request could not be built. */
    default void onCallEnded(List<CommitIntent> intents, CallOutcome outcome) {}

    /** Takes the reason for which an intent gave no request. */
    default void onUnbuilt(BuildResult result) {}

    /** Takes the exception of a build. */
    default void onBuildFailed(Throwable failure) {}

    /** Returns what delays the planner; empty if nothing does. */
    String describeDelay();

    /** Returns whether {@link #describeDelay} is an error of object storage. */
    default boolean isDelayedByStorage() {
        return false;
    }
}
