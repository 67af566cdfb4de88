package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.raft.ClusterStatus;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.NodeState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedCommandsTest {
    @ParameterizedTest
    @CsvSource({"local, true", "registered, false", "unregistered, true", "'', false"})
    void followerCompletesCommandsOnlyForAnUnregisteredLeader(String leaderId, boolean expected) {
        ClusterState state = ClusterState.newBuilder()
                .putNodes("local", NodeState.getDefaultInstance())
                .putNodes("registered", NodeState.getDefaultInstance())
                .build();

        assertThat(AbandonedCommands.isResponsible(new ClusterStatus("local", leaderId, 1, "", List.of()), state))
                .isEqualTo(expected);
    }
}
