package io.epochsink.coordinator.job.epoch;

import io.epochsink.coordinator.job.budget.JobBudget;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.runtime.Alarm;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What the epochs of all rounds of one job coordinator share. */
public final class EpochContext {
    public final DelayMonitor delayMonitor;
    public final AbandonedEpochs abandonedEpochs;
    final CloseSchedule schedule;
    final JobBudget budget;
    final EpochWindow window;
    /** The last epoch that earlier terms have prepared. */
    final long inheritedEpoch;

    /** The epoch that was closed last, in any round. */
    long lastClosedEpoch;

    Predicate<Alarm> closePermit = alarm -> true;

    private Consumer<PreparedEpoch> encodedEpochListener = epoch -> {};

    public EpochContext(JobContext context) {
        inheritedEpoch = Jobs.getLastPrepared(context.getJob()).getEpoch();
        schedule = new CloseSchedule(context.loop, context.getJob().getSpec());
        budget = new JobBudget(
                context.environment.reportMemory(),
                context.environment.settings().maxInlineBytes(),
                context.environment.settings().extraUploadsPerSecond()
                        * (context.getJob().getSpec().getEpochIntervalMs() / 1_000.0));
        delayMonitor = new DelayMonitor(context);
        abandonedEpochs = new AbandonedEpochs(context);
        window = new EpochWindow(context.loop);
    }

    /** Takes the latest replicated state. {@code isTableShared} says whether another job writes to the job's table. */
    public void onJobState(JobState job, boolean isTableShared) {
        window.recordState(job, isTableShared);
        budget.setAwaitsStagedFile(Jobs.getLastPrepared(job).getTotalRowCount() == 0);
    }

    public void setEncodedEpochListener(Consumer<PreparedEpoch> listener) {
        encodedEpochListener = listener;
    }

    public void setClosePermit(Predicate<Alarm> permit) {
        closePermit = permit;
    }

    void onEpochEncoded(PreparedEpoch epoch) {
        encodedEpochListener.accept(epoch);
    }

    public void close() {
        budget.close();
    }
}
