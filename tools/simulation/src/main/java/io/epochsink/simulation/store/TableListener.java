package io.epochsink.simulation.store;

import java.util.List;

/** Observes what happens to one table. */
public interface TableListener {
    default void onRequestBuilt(SimulatedRequest request) {}

    /** The requirements of the request hold. A test can now make a change that they do not cover. */
    default void onRequestAccepted(SimulatedRequest request) {}

    /** Precedes the {@link #onVersion} of the request. */
    default void onRequestApplied(SimulatedRequest request) {}

    default void onVersion(TableState previous, TableState current) {}

    /** The table's sequencer has decided to delete files. The call can reach the storage much later. */
    default void onDeletionSent(List<String> locations) {}

    /** The storage is about to delete files for the table's sequencer. */
    default void onDeletion(List<String> locations) {}
}
