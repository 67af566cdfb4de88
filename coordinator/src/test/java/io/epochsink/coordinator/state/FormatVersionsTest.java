package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.ClusterTransitions.newRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.RaiseFormatVersion;
import io.epochsink.protocol.v1.RegisterNode;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatVersionsTest {
    private ClusterState state = FormatVersions.EMPTY_LOG_STATE;

    @Test
    void versionIsRaisedOnlyOnceEveryLiveNodeSupportsIt() {
        registerNode("a", "a1", 0);
        registerNode("b", "b1", FormatVersions.LATEST);

        assertThat(applyRecord(FormatVersions.createRaiseRecord(FormatVersions.LATEST)))
                .contains("[a]");
        assertThat(state.getFormatVersion()).isEqualTo(1);

        registerNode("a", "a2", FormatVersions.LATEST);

        assertThat(applyRecord(FormatVersions.createRaiseRecord(FormatVersions.LATEST)))
                .isEmpty();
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

    @Test
    void sourceOptionOfVersion3IsRefusedUntilEveryNodeSupportsIt() {
        registerNode("a", "a1", 2);
        applyRecord(FormatVersions.createRaiseRecord(2));
        LogRecord.Builder record = newRecord();
        record.getSubmitJobBuilder().getSpecBuilder().setPool("main");
        assertThat(FormatVersions.findValidationError(state, record.build())).isEmpty();

        record.getSubmitJobBuilder().getSpecBuilder().getSourceBuilder().addVersion3Options("key_format");

        assertThat(FormatVersions.findValidationError(state, record.build()))
                .contains("source.key_format cannot be used until every coordinator node runs this release: upgrade a");
        registerNode("a", "a2", FormatVersions.LATEST);
        applyRecord(FormatVersions.createRaiseRecord(FormatVersions.LATEST));
        assertThat(FormatVersions.findValidationError(state, record.build())).isEmpty();
    }

    /** The fixtures list the fields of releases 0.2.0 to 0.5.0, and never change. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void everyFieldThatAReleaseLacksDeclaresALaterStateVersion(int version) throws IOException {
        Stream<String> fields = Stream.of(LogRecord.getDescriptor(), ClusterState.getDescriptor())
                .flatMap(root -> VersionedFields.findReachableTypes(root, version).stream())
                .distinct()
                .filter(type -> !type.getOptions().getMapEntry())
                .flatMap(type -> type.getFields().stream())
                .filter(field -> VersionedFields.getStateVersion(field) <= version)
                .map(field -> field.getContainingType().getName() + " " + field.getNumber());

        assertThat(fields)
                .as("the fields without a state_version above %d", version)
                .containsExactlyInAnyOrderElementsOf(
                        Resources.readLines(Resources.getResource(getClass(), "fields-v" + version + ".txt"), UTF_8));
    }

    private void registerNode(String id, String incarnation, int maxFormatVersion) {
        NodeState.Builder node =
                NodeState.newBuilder().setId(id).setIncarnation(incarnation).setMaxFormatVersion(maxFormatVersion);
        assertThat(applyRecord(newRecord()
                        .setRegisterNode(RegisterNode.newBuilder().setNode(node))
                        .build()))
                .isEmpty();
    }

    @CanIgnoreReturnValue
    private String applyRecord(LogRecord record) {
        Transition transition = ClusterTransitions.applyRecord(state, record);
        state = transition.state();
        return transition.result().getRejection();
    }
}
