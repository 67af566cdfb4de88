package io.epochsink.coordinator.table.plan;

import com.google.common.primitives.Longs;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableVersion;
import java.util.Map;

/**
 * Issues the leases of rewrites, and plans the commits that revoke them.
 *
 * <p>A deposed committer could commit its rewrite at any time, so the outputs stay until their lease has ended. A lease is a
 * sequence number, which a table with few commits takes long to pass. A commit that raises the lease floor ends it earlier: it fences
 * the requests in flight, and no later request holds a rewrite below the floor.
 */
final class RewriteLeases {
    private final EventLoop loop;
    private long highestKnownLease;
    private long plannedFloor;
    private long plannedNanos;

    RewriteLeases(EventLoop loop) {
        this.loop = loop;
        plannedNanos = loop.getNanoTime();
    }

    long issueLease(TableVersion version, MaintenanceSettings.Rewrites settings) {
        long lease = Longs.max(
                version.lastSequenceNumber().value() + settings.leaseCommitCount(),
                Rewrite.getLeaseFloor(version),
                plannedFloor);
        observeLease(lease);
        return lease;
    }

    /** Takes the lease of a stored file, which an earlier term may have issued under another setting. */
    void observeLease(long lease) {
        highestKnownLease = Math.max(highestKnownLease, lease);
    }

    /** Once in each check interval, plans to revoke every lease below {@code lowestUsedLease}. */
    void planRevocation(TableVersion version, MaintenanceSettings settings, long lowestUsedLease) {
        if (!settings.cleanup().removesOrphans()
                || loop.getElapsed(plannedNanos).compareTo(settings.cleanup().getCheckInterval()) < 0) {
            return;
        }
        plannedNanos = loop.getNanoTime();
        long nextLease =
                version.lastSequenceNumber().value() + settings.rewrites().leaseCommitCount();
        // After a commit that only raised the floor, nextLease equals the floor, so an idle table gets no further
        // commit.
        if (Math.max(nextLease - 1, highestKnownLease) >= Rewrite.getLeaseFloor(version)) {
            plannedFloor = Math.min(Math.max(nextLease, highestKnownLease) + 1, lowestUsedLease);
        }
    }

    Map<String, String> planProperties(TableVersion base) {
        return plannedFloor > Rewrite.getLeaseFloor(base)
                ? Map.of(Rewrite.LEASE_FLOOR_PROPERTY, Long.toString(plannedFloor))
                : Map.of();
    }
}
