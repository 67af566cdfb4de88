package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.Watermark;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one job's ledger says of the dead letters that the dead-letter table lacks. */
final class JobPublication {
    /** The result of one read of the ledger. */
    private record Comparison(CommitIntent.JobDeadLetters watermarks, DeadLetterBacklog backlog) {}

    private final String job;
    private final CommitContext main;
    private final CommitContext context;
    private final CallSlot reads;
    private @Nullable Comparison comparison;
    private boolean isCurrent;

    /** The watermark of the dead-letter table that was seen before the load {@link #mainLoadNumber} of the main table. */
    private @Nullable Watermark confirmedWatermark;

    /** The epoch of the dead-letter table's watermark at the last plan. The initial value makes the first plan request a load. */
    private long lastPublishedEpoch = Long.MAX_VALUE;

    private long mainLoadNumber;

    JobPublication(String job, CommitContext main, CommitContext context) {
        this.job = job;
        this.main = main;
        this.context = context;
        reads = new CallSlot(context.createPlannerContext(), "read the dead letters of job " + job);
    }

    /** Returns the dead letters to publish now. {@code stored} is the job's watermark in the dead-letter table. */
    Optional<CommitIntent.JobDeadLetters> planPublication(
            CommitIntent.JobDeadLetters watermarks, Optional<Watermark> stored) {
        long publishedEpoch = watermarks.published().getEpoch();
        if (publishedEpoch < lastPublishedEpoch) {
            // A restore of the catalog may have reverted both tables, and the main table's view may be from before it.
            mainLoadNumber = main.loader.requestLoad();
        }
        lastPublishedEpoch = publishedEpoch;
        Comparison known = comparison;
        boolean isValid = known != null && isValidFor(known.watermarks(), watermarks);
        isCurrent = known != null
                && isValid
                && known.watermarks().committed().deadLetterCount()
                        == watermarks.committed().deadLetterCount();
        if (!isCurrent && reads.isFree()) {
            reads.startCall(
                    context.store.readBacklog(watermarks), backlog -> comparison = new Comparison(watermarks, backlog));
        }
        if (known == null || !isValid || !main.loader.hasLoaded(mainLoadNumber)) {
            return Optional.empty();
        }
        if (known.backlog().epochs().isEmpty()) {
            // After an undone rollback nothing is missing, but a watermark that is not on main blocks maintenance.
            boolean needsNewSnapshot = isCurrent
                    && stored.filter(Watermark::isRolledBack).isPresent()
                    && known.backlog().endsAtWatermark(watermarks);
            return needsNewSnapshot ? Optional.of(known.watermarks()) : Optional.empty();
        }
        boolean replacesWatermark = stored.isPresent()
                && (known.backlog().hasSupersededEpochs()
                        || watermarks.published().getEpoch() == 0);
        return replacesWatermark && !(confirmReplacement(stored.get()) && isCurrent)
                ? Optional.empty()
                : Optional.of(known.watermarks());
    }

    /** Returns whether, as of the last plan, the ledger has shown that nothing is unpublished. */
    boolean isComplete() {
        return isCurrent && countEpochs() == 0;
    }

    boolean isCompleteUpTo(Watermark committed) {
        Watermark compared = comparison == null ? null : comparison.watermarks().committed();
        return compared != null
                && isComplete()
                && compared.jobUuid().equals(committed.jobUuid())
                && compared.epoch() <= committed.epoch()
                && compared.deadLetterCount() == committed.deadLetterCount();
    }

    /** Returns how many epochs are known to be unpublished. */
    int countEpochs() {
        return comparison == null || !isCurrent
                ? 0
                : comparison.backlog().epochs().size();
    }

    long getFirstNeededEpoch(Watermark committed) {
        if (comparison == null
                || !comparison.watermarks().committed().jobUuid().equals(committed.jobUuid())
                || comparison.watermarks().committed().epoch() > committed.epoch()) {
            return 0;
        }
        boolean needsNoEntry =
                isCompleteUpTo(committed) && !comparison.backlog().hasSupersededEpochs();
        return needsNoEntry
                ? committed.epoch()
                : Math.min(committed.epoch(), comparison.backlog().commonEpoch());
    }

    /** Returns whether the stored watermark may cover epochs whose files are still to be published. */
    boolean mayHaveDiverged() {
        return comparison == null || comparison.backlog().hasSupersededEpochs();
    }

    /** Returns whether the ledger has shown that the chain of {@code committed} has every published epoch. */
    boolean hasPublishedEpochs(Watermark committed) {
        Watermark compared = comparison == null ? null : comparison.watermarks().committed();
        return compared != null
                && !mayHaveDiverged()
                && compared.jobUuid().equals(committed.jobUuid())
                && compared.epoch() <= committed.epoch();
    }

    String getJobName() {
        return job;
    }

    String getError() {
        return reads.getError();
    }

    /** The main table may have gained epochs since, but not gone back. */
    private static boolean isValidFor(CommitIntent.JobDeadLetters read, CommitIntent.JobDeadLetters current) {
        return read.published().equals(current.published())
                && read.retainedEpoch() == current.retainedEpoch()
                && read.committed().jobUuid().equals(current.committed().jobUuid())
                && read.committed().epoch() <= current.committed().epoch();
    }

    /** A watermark that the main table's chain lacks is the newer of the two, unless a later load of that table agrees. */
    private boolean confirmReplacement(Watermark stored) {
        if (!stored.equals(confirmedWatermark)) {
            confirmedWatermark = stored;
            mainLoadNumber = main.loader.requestLoad();
        }
        return main.loader.hasLoaded(mainLoadNumber);
    }
}
