package io.epochsink.harness.check;

import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.RunHistory;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** P4: main only grows, and adds the epochs of each job as 1, 2, 3 and so on. Each is an append. */
final class CommitOrderCheck {
    private CommitOrderCheck() {}

    static void checkTable(RunHistory history, String table, Violations violations) {
        List<CommitCall> appliedCalls =
                JobHistory.selectAppliedCalls(history.callsByTable().getOrDefault(table, List.of()));
        checkLineage(table, appliedCalls, violations);
        checkExpiry(table, appliedCalls, violations);
        for (JobHistory job : history.getJobsOfTable(table)) {
            checkEpochOrder(job.getLoad().name(), appliedCalls, violations);
        }
    }

    private static void checkLineage(String table, List<CommitCall> appliedCalls, Violations violations) {
        long headId = CommitCall.NO_SNAPSHOT;
        for (CommitCall call : appliedCalls) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                if (snapshot.parentId() != headId) {
                    violations.addViolation(
                            Promise.P4,
                            table,
                            "snapshot %d has parent %d, but main was at %d, so a commit was dropped",
                            snapshot.id(),
                            snapshot.parentId(),
                            headId);
                }
                headId = snapshot.id();
            }
            boolean isPropertyUpdate = call.snapshots().isEmpty() && call.mainSnapshotId() == CommitCall.NO_SNAPSHOT;
            if (!isPropertyUpdate && call.mainSnapshotId() != headId) {
                violations.addViolation(
                        Promise.P4, table, "main moved to snapshot %d, expected %d", call.mainSnapshotId(), headId);
                headId = call.mainSnapshotId();
            }
        }
    }

    private static void checkExpiry(String table, List<CommitCall> appliedCalls, Violations violations) {
        Set<Long> outsideSnapshotIds = new HashSet<>();
        for (CommitCall call : appliedCalls) {
            call.snapshots().stream()
                    .filter(snapshot -> snapshot.summary().containsKey(CommitCall.OUTSIDE_OFFSET_KEY)
                            || snapshot.summary().containsKey(CommitCall.OUTSIDE_CLIENT_KEY))
                    .forEach(snapshot -> outsideSnapshotIds.add(snapshot.id()));
            call.removedSnapshotIds().stream()
                    .filter(outsideSnapshotIds::contains)
                    .forEach(id -> violations.addViolation(
                            Promise.METADATA, table, "snapshot %d of another client was expired", id));
        }
    }

    private static void checkEpochOrder(String job, List<CommitCall> appliedCalls, Violations violations) {
        long lastEpoch = 0;
        for (CommitCall call : appliedCalls) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                OptionalLong epoch = snapshot.findEpoch(job);
                if (epoch.isPresent() && epoch.getAsLong() != lastEpoch + 1) {
                    violations.addViolation(
                            Promise.P4,
                            job,
                            "snapshot %d adds epoch %d after epoch %d",
                            snapshot.id(),
                            epoch.getAsLong(),
                            lastEpoch);
                }
                if (epoch.isPresent() && !snapshot.operation().equals("append")) {
                    violations.addViolation(
                            Promise.METADATA,
                            job,
                            "snapshot %d adds epoch %d with the operation %s, which incremental readers skip",
                            snapshot.id(),
                            epoch.getAsLong(),
                            snapshot.operation());
                }
                lastEpoch = epoch.orElse(lastEpoch);
            }
        }
    }
}
