package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommittedRewrite;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the outputs of the table's last rewrite after its commit, and reverses it if one is missing. Another client's orphan removal
 * can delete them while the request is in flight, and no requirement of a request can assert a file.
 *
 * <p>The request of a rewrite stores a {@link CommittedRewrite}, so each new committer repeats the check. Until it passes, the inputs
 * are the only proven copy of the rows: no other rewrite is committed, no file is deleted, and their snapshot does not expire.
 */
final class RewriteVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteVerifier.class);
    /** The file can return, and a prepared reversal can become invalid. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    /** The state of the check of one rewrite. */
    private final class Check {
        final CommittedRewrite rewrite;
        final CallSlot checks = new CallSlot(context, "check the outputs of the last rewrite");
        final CallSlot reversals = new CallSlot(context, "reverse the last rewrite");
        boolean hasPassed;
        String missingLocation = "";
        long checkedNanos;
        boolean isReversalDue;

        @Nullable
        Rewrite reversal;

        Check(CommittedRewrite rewrite) {
            this.rewrite = rewrite;
            hasPassed = rewrite.outputCount() == 0;
        }
    }

    private final PlannerContext context;
    private final RewriteLeases leases;
    private @Nullable Check check;

    RewriteVerifier(PlannerContext context, RewriteLeases leases) {
        this.context = context;
        this.leases = leases;
    }

    /** The other methods answer for {@code view}. */
    void advanceState(TableView view, MaintenanceSettings.Rewrites settings) {
        CommittedRewrite rewrite = CommittedRewrite.readFrom(view.getVersion()).orElse(null);
        if (check == null || !check.rewrite.equals(rewrite)) {
            check = rewrite == null ? null : new Check(rewrite);
        }
        Check current = findPendingCheck().orElse(null);
        if (current == null || !current.checks.isFree() || !current.reversals.isFree()) {
            return;
        }
        if (current.isReversalDue) {
            current.isReversalDue = false;
            current.reversals.startCall(
                    context.store()
                            .prepareReversal(view, current.rewrite, leases.issueLease(view.getVersion(), settings)),
                    reversal -> current.reversal = reversal);
        } else if (current.missingLocation.isEmpty()
                || context.alarm().checkOrArmTimeout(current.checkedNanos, RETRY_INTERVAL)) {
            current.checks.startCall(
                    context.store().findMissingOutput(view, current.rewrite),
                    missing -> recordResult(current, missing));
        }
    }

    boolean isVerified() {
        return findPendingCheck().isEmpty();
    }

    boolean hasMissingOutput() {
        return findPendingCheck()
                .filter(current -> !current.missingLocation.isEmpty())
                .isPresent();
    }

    Optional<CommitIntent> findReversal() {
        return findPendingCheck()
                .map(current -> current.reversal)
                .map(reversal -> new CommitIntent.Rewrites(List.of(reversal)));
    }

    /** Returns {@code expiry} without the snapshot that has the inputs, and that of the rewrite. Only a table with the guard tag may have a gap in its ancestry. */
    Optional<CommitIntent> restrictExpiry(TableVersion base, CommitIntent.Expiry expiry) {
        List<Long> retainedIds = findPendingCheck()
                .map(current -> List.of(current.rewrite.baseSnapshotId(), current.rewrite.snapshotId()))
                .orElse(List.of());
        List<Long> ids = expiry.snapshotIds().stream()
                .filter(id -> !retainedIds.contains(id))
                .toList();
        boolean isAllowed =
                ids.equals(expiry.snapshotIds()) || base.references().containsKey(CommitIntent.GuardTag.TAG);
        return isAllowed && !ids.isEmpty() ? Optional.of(new CommitIntent.Expiry(ids)) : Optional.empty();
    }

    /** Returns why the check cannot pass at present; empty if it is only in progress. */
    String getError() {
        return findPendingCheck()
                .map(current -> current.missingLocation.isEmpty()
                        ? current.checks.getError()
                        : "The last rewrite's output %s is missing. Its inputs are retained in snapshot %d. %s"
                                .formatted(
                                        current.missingLocation,
                                        current.rewrite.baseSnapshotId(),
                                        current.reversals.getError())
                                .strip())
                .orElse("");
    }

    private Optional<Check> findPendingCheck() {
        return Optional.ofNullable(check).filter(current -> !current.hasPassed);
    }

    private void recordResult(Check current, Optional<String> missing) {
        if (missing.isPresent() && current.missingLocation.isEmpty()) {
            LOG.warn(
                    "Table {}: the output {} of snapshot {} is missing, so the rewrite is reversed",
                    context.table(),
                    missing.get(),
                    current.rewrite.snapshotId());
        }
        current.hasPassed = missing.isEmpty();
        current.isReversalDue = missing.isPresent();
        current.missingLocation = missing.orElse("");
        current.checkedNanos = context.loop().getNanoTime();
    }
}
