package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

/** Broker 1 has answered a request for the partition's end as the leader of epoch 5. */
class BrokerViewsTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    @Test
    void leaderIsConfirmedByAnotherBroker() {
        assertThat(isConfirmed(Map.of(1, createResponse(1, 5, 1, 2), 2, createResponse(1, 5, 1, 2))))
                .isTrue();
    }

    @Test
    void leaderIsNotConfirmedIfAnyBrokerKnowsALaterOne() {
        MetadataResponse stale = createResponse(1, 5, 1, 2, 3);

        assertThat(isConfirmed(Map.of(1, stale, 2, stale, 3, createResponse(3, 6, 3))))
                .isFalse();
    }

    @Test
    void leaderConfirmsItselfOnlyWithoutAnotherInSyncReplica() {
        assertThat(isConfirmed(Map.of(1, createResponse(1, 5, 1)))).isTrue();
        assertThat(isConfirmed(Map.of(1, createResponse(1, 5, 1, 2)))).isFalse();
        assertThat(isConfirmed(Map.of())).isFalse();
    }

    /** Brokers 1 and 2 may both be cut off from the controller, which has then elected broker 3. */
    @Test
    void leaderIsNotConfirmedWhileAnInSyncReplicaDoesNotAnswer() {
        MetadataResponse allInSync = createResponse(1, 5, 1, 2, 3);

        assertThat(isConfirmed(Map.of(1, allInSync, 2, allInSync))).isFalse();
        assertThat(isConfirmed(Map.of(1, createResponse(1, 5, 1, 2), 2, allInSync)))
                .isTrue();
    }

    /** Broker 1 is cut off from the controller, which has then elected broker 2 in an unclean election. */
    @Test
    void leaderIsNotConfirmedAfterTheElectionOfAReplicaThatIsNotInSync() {
        MetadataResponse stale = createResponse(1, 5, 1);
        stale.data().topics().find("t").partitions().get(0).setReplicaNodes(List.of(1, 2));

        boolean isConfirmed = isConfirmed(Map.of(1, stale));

        KnownIssue.expectFailure(
                "A Kafka replica that is not in sync becomes the leader",
                () -> assertThat(isConfirmed).isFalse());
    }

    /** Broker 3 follows broker 1, and only the writer cannot reach it. */
    @Test
    void currentLeaderIsConfirmedBesideAnUnreachableFollower() {
        MetadataResponse current = createResponse(1, 5, 1, 2, 3);

        boolean isConfirmed = isConfirmed(Map.of(1, current, 2, current));

        KnownIssue.expectFailure(
                "A writer cannot reach an in-sync Kafka follower",
                () -> assertThat(isConfirmed).isTrue());
    }

    private static boolean isConfirmed(Map<Integer, MetadataResponse> responsesByBroker) {
        return new BrokerViews(responsesByBroker)
                .confirmsLeader(TOPIC_ID.toString(), new TopicPartition("t", 0), Optional.of(5));
    }

    private static MetadataResponse createResponse(int leaderId, int leaderEpoch, Integer... inSyncReplicaIds) {
        MetadataResponseData data = new MetadataResponseData();
        data.topics()
                .add(new MetadataResponseData.MetadataResponseTopic()
                        .setName("t")
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(new MetadataResponseData.MetadataResponsePartition()
                                .setLeaderId(leaderId)
                                .setLeaderEpoch(leaderEpoch)
                                .setIsrNodes(List.of(inSyncReplicaIds)))));
        return new MetadataResponse(data, ApiKeys.METADATA.latestVersion());
    }
}
