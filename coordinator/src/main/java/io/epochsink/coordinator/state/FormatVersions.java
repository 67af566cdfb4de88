package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.RejectedRecordException.require;

import io.epochsink.protocol.Releases;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.RaiseFormatVersion;
import java.util.List;
import java.util.Optional;

/**
 * Keeps nodes of different releases from computing different states from one log.
 *
 * <p>The state's {@code format_version} determines the effect of every record. It is raised by one record, once every
 * member supports the new version, and a node of an earlier release stops at that record. Until then each record must
 * have exactly the effect that it has in the earlier release: see {@link VersionedFields}.
 */
public final class FormatVersions {
    /** The highest version of {@link ClusterState} that this release supports. */
    public static final int LATEST = 6;

    /** The state before the first record of a Raft log. */
    public static final ClusterState EMPTY_LOG_STATE =
            ClusterState.newBuilder().setFormatVersion(1).build();

    private FormatVersions() {}

    /** Returns whether every node that can apply the log or own a term supports all features of this release. */
    public static boolean isLatest(ClusterState state) {
        return hasVersion(state, LATEST);
    }

    /** Returns whether records have the effects that were introduced with {@code version}. */
    public static boolean hasVersion(ClusterState state, int version) {
        return state.getFormatVersion() >= version;
    }

    /** Returns whether nodes register in {@code state}, and accept commands. An earlier version is only replayed and raised. */
    public static boolean isServed(ClusterState state) {
        return hasVersion(state, Releases.MIN_VERSION);
    }

    public static LogRecord createRaiseRecord(int version) {
        return LogRecord.newBuilder()
                .setFormatVersion(version)
                .setRaiseFormatVersion(RaiseFormatVersion.getDefaultInstance())
                .build();
    }

    /**
     * Returns why an administrator's {@code record} cannot have its full effect in the version of {@code state}. That
     * includes a field of a job's spec that an owner of the earlier release would ignore.
     */
    public static Optional<String> findValidationError(ClusterState state, LogRecord record) {
        List<String> fieldNames =
                isLatest(state) ? List.of() : VersionedFields.listLaterFields(record, state.getFormatVersion());
        if (fieldNames.isEmpty()) {
            return Optional.empty();
        }
        List<String> outdatedNodes = listNodesBelow(state, LATEST);
        return Optional.of("%s cannot be used until every coordinator node runs this release: %s"
                .formatted(
                        String.join(", ", fieldNames),
                        outdatedNodes.isEmpty()
                                ? "start or remove the members that are not live"
                                : "upgrade " + String.join(", ", outdatedNodes)));
    }

    static ClusterState raiseVersion(ClusterState state, int version) throws RejectedRecordException {
        List<String> outdatedNodes = listNodesBelow(state, version);
        require(outdatedNodes.isEmpty(), "The nodes " + outdatedNodes + " do not support format_version " + version);
        return state.toBuilder()
                .setFormatVersion(Math.max(version, state.getFormatVersion()))
                .build();
    }

    /** Returns the ids of the live nodes that do not support {@code version}, in order. */
    public static List<String> listNodesBelow(ClusterState state, int version) {
        return state.getNodesMap().values().stream()
                .filter(node -> Math.max(1, node.getMaxFormatVersion()) < version)
                .map(NodeState::getId)
                .sorted()
                .toList();
    }
}
