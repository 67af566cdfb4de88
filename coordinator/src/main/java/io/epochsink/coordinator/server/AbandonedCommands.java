package io.epochsink.coordinator.server;

import io.epochsink.coordinator.raft.ClusterStatus;
import io.epochsink.coordinator.raft.RaftNode;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.PendingCommand;
import io.epochsink.runtime.ThreadEventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes the pending commands whose client or node may have stopped: on the Raft leader, or on the others if it is not registered. */
final class AbandonedCommands implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedCommands.class);
    /** An attempt beside the client's own is harmless, so this only avoids repeated work. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final ThreadEventLoop loop = new ThreadEventLoop("abandoned-commands");
    private final RaftNode member;
    private final CommandRunner commands;
    private final Set<String> runningIds = new HashSet<>();

    AbandonedCommands(RaftNode member, CommandRunner commands) {
        this.member = member;
        this.commands = commands;
        loop.execute(() -> resumeCommands(List.of()));
    }

    @Override
    public void close() {
        loop.close();
    }

    /** A node with another catalog id can lead, and never registers. */
    static boolean isResponsible(ClusterStatus status, ClusterState state) {
        return status.isLeader() || (!status.leaderId().isEmpty() && !state.containsNodes(status.leaderId()));
    }

    private void resumeCommands(Collection<PendingCommand> previous) {
        Collection<PendingCommand> current =
                member.getState().getPendingCommandsMap().values();
        loop.schedule(POLL_INTERVAL, () -> resumeCommands(current));
        for (PendingCommand pending : current) {
            String id = pending.getCommand().getId();
            if (previous.contains(pending)
                    && isResponsible(member.getStatus(), member.getState())
                    && runningIds.add(id)) {
                loop.whenComplete(commands.resumeCommand(pending), command -> runningIds.remove(id), error -> {
                    runningIds.remove(id);
                    LOG.warn(
                            "Cannot complete the pending command for {}: {}",
                            pending.getCommand().getSubject(),
                            error.getMessage());
                });
            }
        }
    }
}
