package io.epochsink.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.table.api.Warehouse;
import io.epochsink.testing.ManualEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that owns a committer, and loses its contact with the cluster. Each load fails, so the committer repeats it. */
class ExcludedNodeTest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<LogRecord> records = new ArrayList<>();
    private final CoordinatorNode node = new CoordinatorNode(
            "a",
            "a",
            new NodeEnvironment(
                    loop,
                    record -> {
                        records.add(record);
                        return new CompletableFuture<>();
                    },
                    createStore(Warehouse.class),
                    NodeSettings.DEFAULTS,
                    NodeObserver.NONE));
    private int loadCount;

    @BeforeEach
    void startCommitter() {
        node.onClusterState(createState(1));
    }

    @Test
    void excludedNodeCallsNoCatalogUntilItsNextTerm() {
        runNode(Duration.ofSeconds(3), false, true);
        loadCount = 0;
        runNode(Duration.ofSeconds(30), false, true);
        runNode(Duration.ofSeconds(30), false, false);
        assertThat(loadCount).isZero();
        assertThat(node.getTableStatus("table").orElseThrow().getBlockedBy()).contains("no contact");

        runNode(Duration.ofSeconds(1), true, false);
        assertThat(records).anyMatch(record -> record.getEndTerm().getTerm() == 1);
        node.onClusterState(createState(2));
        runNode(Duration.ofSeconds(1), true, false);
        assertThat(loadCount).isPositive();
    }

    @Test
    void committerKeepsItsTermThroughALostQuorumAndAShortExclusion() {
        runNode(Duration.ofSeconds(30), false, false);
        runNode(Duration.ofSeconds(1), false, true);
        loadCount = 0;
        runNode(Duration.ofSeconds(30), true, false);

        assertThat(loadCount).isPositive();
        assertThat(records).noneMatch(LogRecord::hasEndTerm);
    }

    private void runNode(Duration duration, boolean isInContact, boolean isExcluded) {
        for (long count = 0; count < duration.dividedBy(POLL_INTERVAL); count++) {
            node.onContactChanged(isInContact);
            node.onExclusionPolled(isExcluded);
            loop.advance(POLL_INTERVAL);
        }
    }

    private <T> T createStore(Class<T> type) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            if (method.getName().equals("loadTable")) {
                loadCount++;
                return CompletableFuture.failedFuture(new IOException("injected error"));
            }
            Class<?> result = method.getReturnType();
            if (result == CompletableFuture.class) {
                return new CompletableFuture<>();
            }
            if (result == boolean.class) {
                return false;
            }
            if (result == Set.class) {
                return Set.of();
            }
            return result.isInterface() ? createStore(result) : null;
        });
    }

    private static ClusterState createState(long term) {
        Ownership owner = Ownership.newBuilder()
                .setNodeId("a")
                .setIncarnation("a")
                .setTerm(term)
                .build();
        JobState.Builder job = JobState.newBuilder().setUuid("uuid");
        job.getSpecBuilder().setName("job").setTable("table");
        return ClusterTransitions.INITIAL_STATE.toBuilder()
                .setLastTerm(term)
                .putNodes(
                        "a",
                        NodeState.newBuilder().setId("a").setIncarnation("a").build())
                .putJobs("job", job.build())
                .putTables("table", owner)
                .build();
    }
}
