package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.Watermark;

/** Says which ledger entries must be kept, whatever their age. */
public interface RetainedEpochs {
    /** Returns at most the epoch of {@code watermark}, and 0 to keep the job's whole ledger. */
    long getFirstNeededEpoch(String job, Watermark watermark);
}
