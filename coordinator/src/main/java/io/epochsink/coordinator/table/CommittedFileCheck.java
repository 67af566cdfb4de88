package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an epoch from being recorded as saved until its files are known to exist after its commit. Another client's
 * orphan removal can delete them while the request is in flight, and no requirement of a request can assert a file.
 */
final class CommittedFileCheck {
    private static final Duration SLOW_CHECK = Duration.ofSeconds(2);

    private final CommitContext context;
    private final CallSlot calls;
    private final Set<PreparedEpoch> passedEpochs = new HashSet<>();

    private Optional<String> failure = Optional.empty();
    private boolean isFailureFinal;
    private boolean isPending;
    private UnconfirmedRollback loss;
    private long checkedSnapshotId;

    CommittedFileCheck(CommitContext context, String job) {
        this.context = context;
        loss = new UnconfirmedRollback(context);
        calls = new CallSlot(
                context.createPlannerContext(), "check the committed files of job " + job, Adoption.BACKOFF);
    }

    /**
     * Returns whether the prepared epochs of {@code job} up to {@code lastEpoch}, which {@code view} has, may be recorded. If
     * not, the alarm runs again. Throws {@link InvalidJobException} if a file is missing.
     */
    boolean checkEpochs(JobState job, TableView view, long lastEpoch) {
        passedEpochs.retainAll(job.getPreparedList());
        job.getPreparedList().stream()
                .filter(epoch -> epoch.getCheckpoint().getEpoch() > lastEpoch)
                .forEach(epoch -> context.store.prefetchManifest(view, epoch));
        List<PreparedEpoch> unchecked = job.getPreparedList().stream()
                .filter(epoch -> epoch.getCheckpoint().getEpoch() <= lastEpoch)
                .filter(epoch -> !passedEpochs.contains(epoch))
                .toList();
        isPending = !unchecked.isEmpty();
        if (isPending && failure.isPresent()) {
            // A stale view can reference a file that maintenance has replaced and deleted since.
            loss.recordView(new Comparison.TableBehind(failure.get()));
            if (loss.isConfirmed() && isFailureFinal) {
                throw new InvalidJobException(failure.get());
            }
        }
        // The file can return without a commit, so only a check that starts after the confirmation stops the job.
        boolean isFinalCheck = failure.isPresent() && loss.isConfirmed();
        if (isPending
                && calls.isFree()
                && (failure.isEmpty() || isFinalCheck || view.getHeadSnapshotId() != checkedSnapshotId)) {
            checkedSnapshotId = view.getHeadSnapshotId();
            calls.startCall(findFailure(job, view, unchecked), result -> {
                if (failure.isEmpty()) {
                    loss = new UnconfirmedRollback(context);
                }
                failure = result;
                isFailureFinal = isFinalCheck;
                if (result.isEmpty()) {
                    passedEpochs.addAll(unchecked);
                }
            });
        }
        return !isPending;
    }

    private CompletableFuture<Optional<String>> findFailure(JobState job, TableView view, List<PreparedEpoch> epochs) {
        return context.store
                .findMissingLiveFile(view, epochs)
                .thenApply(missing -> missing.map(location ->
                        "Table %s references the file %s, which was deleted or truncated during its commit, so the epochs after %d are not saved. Restore the file, or remove it from the table and send its records again; then resume the job"
                                .formatted(
                                        context.table,
                                        location,
                                        job.getCommitted().getEpoch())));
    }

    boolean isPending() {
        return isPending;
    }

    /** Returns why the pending check fails or is slow; empty if it is neither. */
    String getError() {
        if (!isPending || !calls.hasFailedOrExceeded(SLOW_CHECK)) {
            return "";
        }
        return calls.getError().isEmpty()
                ? "The check of an epoch's committed files has waited over %d s for object storage"
                        .formatted(SLOW_CHECK.toSeconds())
                : calls.getError();
    }
}
