package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.ClusterTransitions.newRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.RaiseFormatVersion;
import io.epochsink.protocol.v1.RegisterNode;
import org.junit.jupiter.api.Test;

class FormatVersionsTest {
    private ClusterState state = FormatVersions.EMPTY_LOG_STATE;

    @Test
    void versionIsRaisedOnlyOnceEveryLiveNodeSupportsIt() {
        registerNode("a", "a1", 0);
        registerNode("b", "b1", FormatVersions.LATEST);

        assertThat(applyRecord(FormatVersions.createRaiseRecord())).contains("[a]");
        assertThat(state.getFormatVersion()).isEqualTo(1);

        registerNode("a", "a2", FormatVersions.LATEST);

        assertThat(applyRecord(FormatVersions.createRaiseRecord())).isEmpty();
        assertThat(state.getFormatVersion()).isEqualTo(FormatVersions.LATEST);
    }

    @Test
    void laterRecordBodyIsRejectedAsInVersion1() {
        LogRecord record = newRecord()
                .setRaiseFormatVersion(RaiseFormatVersion.getDefaultInstance())
                .build();
        registerNode("a", "a1", 0);

        assertThat(applyRecord(record)).isEqualTo("The record has no body");
        assertThat(FormatVersions.findValidationError(state, record))
                .contains(
                        "raise_format_version cannot be used until every coordinator node runs this release: upgrade a");
    }

    @Test
    void laterFieldOfAStoredMessageIsKeptAsInVersion1() {
        registerNode("a", "a1", 7);

        assertThat(state.getNodesOrThrow("a").getMaxFormatVersion()).isEqualTo(7);
    }

    private void registerNode(String id, String incarnation, int maxFormatVersion) {
        NodeState.Builder node =
                NodeState.newBuilder().setId(id).setIncarnation(incarnation).setMaxFormatVersion(maxFormatVersion);
        assertThat(applyRecord(newRecord()
                        .setRegisterNode(RegisterNode.newBuilder().setNode(node))
                        .build()))
                .isEmpty();
    }

    private String applyRecord(LogRecord record) {
        Transition transition = ClusterTransitions.apply(state, record);
        state = transition.state();
        return transition.result().getRejection();
    }
}
