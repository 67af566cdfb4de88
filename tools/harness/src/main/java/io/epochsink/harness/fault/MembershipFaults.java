package io.epochsink.harness.fault;

import io.epochsink.admin.AdminException;
import io.epochsink.harness.cluster.ClusterProcess;
import java.util.SplittableRandom;

/** Changes of the coordinators' Raft group. */
final class MembershipFaults {
    private final FaultContext context;

    private enum Change {
        /** The voter becomes a listener. */
        DEMOTION,
        /** The node is removed, and is restarted with its disk before it is added. */
        REMOVAL,
        /** The node is removed, and an empty node with its id is added. */
        REPLACEMENT
    }

    MembershipFaults(FaultContext context) {
        this.context = context;
    }

    ActiveFault startFault(ClusterProcess node, SplittableRandom random) {
        Change change = Change.values()[random.nextInt(Change.values().length)];
        String raftAddress = context.planner().getRaftAddress(node.getId());
        String detail = change.name();
        try {
            if (change == Change.DEMOTION) {
                context.admin().addNode(node.getId(), raftAddress, /* listener= */ true);
            } else {
                context.admin().removeNode(node.getId());
            }
        } catch (AdminException e) {
            // The request may still take effect, so the node is added in any case.
            detail += " (unconfirmed)";
        }
        return new ActiveFault(detail, () -> {
            if (change != Change.DEMOTION) {
                node.killProcess();
                if (change == Change.REPLACEMENT) {
                    Disks.deleteDirectory(node.getDataDirectory());
                }
                node.startProcess();
            }
            context.retryRequest(admin -> admin.addNode(node.getId(), raftAddress, /* listener= */ false));
        });
    }
}
