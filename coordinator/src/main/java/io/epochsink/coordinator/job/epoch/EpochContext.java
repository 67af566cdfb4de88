package io.epochsink.coordinator.job.epoch;

import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.protocol.v1.PreparedEpoch;
import java.util.function.Consumer;

/** What the epochs of all rounds of one job coordinator share. */
public final class EpochContext {
    final CloseSchedule schedule;
    final ReportMemory.Account reportMemory;
    private boolean isTableShared;
    private Consumer<PreparedEpoch> encodedEpochListener = epoch -> {};

    public EpochContext(JobContext context) {
        schedule = new CloseSchedule(context.loop, context.getJob().getSpec());
        reportMemory = context.environment.reportMemory().openAccount();
    }

    boolean isTableShared() {
        return isTableShared;
    }

    public void setTableShared(boolean isTableShared) {
        this.isTableShared = isTableShared;
    }

    public void setEncodedEpochListener(Consumer<PreparedEpoch> listener) {
        encodedEpochListener = listener;
    }

    void onEpochEncoded(PreparedEpoch epoch) {
        encodedEpochListener.accept(epoch);
    }

    public void close() {
        reportMemory.close();
    }
}
