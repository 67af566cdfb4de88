package io.epochsink.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.JobIndex;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.Warehouse;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work that a change of one job causes on a node. */
class WorkPerEventTest {
    private int scheduledTaskCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void progressOfOneJobSchedulesAsManyTasksAt1000JobsAsAt10(boolean sharesTable) {
        int expectedCount = countTasksOfOneChange(10, sharesTable);

        assertThat(expectedCount).isPositive();
        assertThat(countTasksOfOneChange(1_000, sharesTable)).isEqualTo(expectedCount);
    }

    @Test
    void progressOfOneJobIsDeliveredToThatJobAlone() {
        JobIndex index = new JobIndex();
        ClusterState state = createState(1_000, true);
        assertThat(index.updateState(state).listJobs()).hasSize(1_000);
        List<JobState> siblings = index.listJobs("table");

        ClusterState next = advanceJob(state);
        JobIndex.Change change = index.updateState(next);

        assertThat(change.isProgressOnly()).isTrue();
        assertThat(change.listJobs()).containsExactly(next.getJobsOrThrow("job3"));
        assertThat(index.listJobs("table")).isSameAs(siblings).contains(next.getJobsOrThrow("job3"));
    }

    @Test
    void deletionReachesTheSiblingsAndANodeChangeEveryJob() {
        JobIndex index = new JobIndex();
        ClusterState state = createState(10, true);
        assertThat(index.updateState(state).isProgressOnly()).isFalse();
        List<JobState> siblings = index.listJobs("table");

        state = state.toBuilder().removeJobs("job3").build();
        JobIndex.Change deletion = index.updateState(state);
        assertThat(deletion.removedJobs()).containsExactly("job3");
        assertThat(deletion.listJobs()).hasSize(9);
        assertThat(index.listJobs("table")).isNotSameAs(siblings).hasSize(9);

        assertThat(index.updateState(state.toBuilder().clearNodes().build()).listJobs())
                .hasSize(9);
    }

    private int countTasksOfOneChange(int jobCount, boolean sharesTable) {
        ManualEventLoop loop = new ManualEventLoop();
        EventLoop countingLoop = Reflection.newProxy(EventLoop.class, (proxy, method, arguments) -> {
            if (method.getName().equals("schedule") || method.getName().equals("execute")) {
                scheduledTaskCount++;
            }
            return method.invoke(loop, arguments);
        });
        CoordinatorNode node = new CoordinatorNode(
                "a",
                "a",
                new NodeEnvironment(
                        countingLoop,
                        record -> new CompletableFuture<>(),
                        createUnresponsive(Warehouse.class),
                        NodeSettings.DEFAULTS,
                        NodeObserver.NONE));
        ClusterState state = createState(jobCount, sharesTable);
        node.onClusterState(state);
        loop.advance(Duration.ofMillis(10));
        assertThat(node.listOwnedJobs()).hasSize(jobCount);
        scheduledTaskCount = 0;
        node.onClusterState(advanceJob(state));
        loop.runDueTasks();
        return scheduledTaskCount;
    }

    /** Returns an implementation of {@code type} whose calls never complete. */
    private static <T> T createUnresponsive(Class<T> type) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            Class<?> result = method.getReturnType();
            if (result == CompletableFuture.class) {
                return new CompletableFuture<>();
            }
            return result.isInterface() ? createUnresponsive(result) : null;
        });
    }

    private static ClusterState advanceJob(ClusterState state) {
        JobState.Builder job = state.getJobsOrThrow("job3").toBuilder();
        job.getCommittedBuilder().setEpoch(1);
        return state.toBuilder().putJobs("job3", job.build()).build();
    }

    private static ClusterState createState(int jobCount, boolean sharesTable) {
        Ownership owner = Ownership.newBuilder()
                .setNodeId("a")
                .setIncarnation("a")
                .setTerm(1)
                .build();
        ClusterState.Builder state = ClusterTransitions.INITIAL_STATE.toBuilder()
                .setLastTerm(1)
                .putNodes(
                        "a",
                        NodeState.newBuilder().setId("a").setIncarnation("a").build());
        for (int index = 0; index < jobCount; index++) {
            String table = sharesTable ? "table" : "table" + index;
            JobState.Builder job = JobState.newBuilder().setUuid("uuid" + index).setOwner(owner);
            job.getSpecBuilder()
                    .setName("job" + index)
                    .setTable(table)
                    .setWriterCount(1)
                    .setEpochIntervalMs(1_000);
            state.putJobs("job" + index, job.build()).putTables(table, owner);
        }
        return state.build();
    }
}
