package io.epochsink.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.coordinator.job.TestJob;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.DeadLetterDrains;
import io.epochsink.coordinator.state.Transition;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.Rebalance;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.StoreAccess;
import io.epochsink.table.api.Warehouse;
import io.epochsink.testing.ManualEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The access monitors of three nodes, of which a owns the only job and its table. */
class PartialFailureTest {
    private static final List<String> NODE_IDS = List.of("a", "b", "c");

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<Consumer<ClusterState>> listeners = new ArrayList<>();
    private final Map<String, Integer> processCounts = new HashMap<>();
    private final Set<String> readOnlyNodeIds = new HashSet<>();
    private final Set<String> disconnectedNodeIds = new HashSet<>();
    private final Set<String> hungNodeIds = new HashSet<>();
    private final Set<String> readOnlyTables = new HashSet<>();
    private final Map<String, String> readOnlyTableByNodeId = new HashMap<>();
    private final Set<String> everIsolatedNodeIds = new HashSet<>();
    private final Map<String, Long> lastUploadNanos = new HashMap<>();
    private final Random random = new Random(1);
    private double uploadFailureProbability;
    private double readFailureProbability;
    private Duration uploadLatency = Duration.ZERO;
    private ClusterState state = ClusterTransitions.INITIAL_STATE;

    @BeforeEach
    void startNodes() {
        Ownership owner = Ownership.newBuilder()
                .setNodeId("a")
                .setIncarnation("a")
                .setTerm(1)
                .build();
        JobState.Builder job = new TestJob().getJob().toBuilder().setOwner(owner);
        job.getSpecBuilder().setTable("db.events");
        job.getLayoutBuilder().setTableUuid("db.events");
        ClusterState.Builder initial =
                state.toBuilder().setLastTerm(1).putJobs("job", job.build()).putTables("db.events", owner);
        addNodes(initial, NODE_IDS);
    }

    private void addNodes(ClusterState.Builder initial, List<String> nodeIds) {
        for (String id : nodeIds) {
            initial.putNodes(
                    id, NodeState.newBuilder().setId(id).setIncarnation(id).build());
            NodeEnvironment environment = new NodeEnvironment(
                    loop, this::appendRecord, createWarehouse(id), NodeSettings.DEFAULTS, new NodeObserver() {});
            listeners.add(new StoreAccessMonitor(id, id, environment)::onClusterState);
            listeners.add(
                    new WriterAccessMonitor(id, id, environment, spec -> processCounts.getOrDefault(id, 0))
                            ::onClusterState);
        }
        setState(initial.build());
        loop.advance(Duration.ofSeconds(1));
    }

    @Test
    void nodeThatCannotUploadIsIsolatedUntilItCan() {
        readOnlyNodeIds.add("a");
        loop.advance(Duration.ofSeconds(11));
        assertThat(getOwnerId()).isNotEqualTo("a");

        for (int second = 0; second < 60; second++) {
            loop.advance(Duration.ofSeconds(1));
            assertThat(state.getNodesOrThrow("a").getStoreAccess()).isEqualTo(StoreAccess.STORE_ACCESS_ISOLATED);
        }

        readOnlyNodeIds.clear();
        loop.advance(Duration.ofSeconds(3));
        assertThat(state.getNodesOrThrow("a").getStoreAccess()).isEqualTo(StoreAccess.STORE_ACCESS_WORKING);
    }

    /** The committer stores the job's record, or publishes its dead letters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableOfADeletedJobLeavesANodeThatCannotUpload(boolean isDrain) {
        ClusterState.Builder next = state.toBuilder().clearJobs().clearTables();
        if (isDrain) {
            next.putDeadLetterDrains("db.events", 1);
        } else {
            next.putDeletingJobs(1, state.getJobsOrThrow("job"));
        }
        setState(next.build());
        readOnlyNodeIds.add("a");

        loop.advance(Duration.ofSeconds(11));

        assertThat(DeadLetterDrains.getTableOwner(state, "db.events").getNodeId())
                .isEqualTo("b");
        assertThat(everIsolatedNodeIds).containsExactly("a");
    }

    @Test
    void storeThatRefusesAllUploadsMovesNoJob() {
        readOnlyNodeIds.addAll(NODE_IDS);
        loop.advance(Duration.ofMinutes(1));
        readOnlyNodeIds.clear();
        loop.advance(Duration.ofSeconds(10));

        assertThat(state.getLastTerm()).isEqualTo(1);
        assertThat(state.getNodesMap().values())
                .allMatch(node -> node.getStoreAccess() == StoreAccess.STORE_ACCESS_WORKING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readOnlyTablesDoNotBlockAFailover(boolean canRead) {
        readOnlyTables.addAll(addTables(8));
        loop.advance(Duration.ofMinutes(5));
        assertThat(everIsolatedNodeIds).isEmpty();

        (canRead ? readOnlyNodeIds : disconnectedNodeIds).add("a");
        loop.advance(Duration.ofSeconds(11));

        assertThat(everIsolatedNodeIds).containsExactly("a");
        assertThat(getOwnerId()).isNotEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.4, 0.6, 0.9})
    void uploadsThatAreUnreliableForAllNodesIsolateNone(double failureProbability) {
        uploadFailureProbability = failureProbability;

        loop.advance(Duration.ofHours(1));

        assertThat(everIsolatedNodeIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.4, 0.6, 0.9})
    void readsThatAreUnreliableForAllNodesIsolateNone(double failureProbability) {
        readFailureProbability = failureProbability;

        loop.advance(Duration.ofHours(1));

        assertThat(everIsolatedNodeIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7, 9})
    void slowUploadsDoNotBlockAFailoverOfSeveralTables(int latencySeconds) {
        addTables(8);
        uploadLatency = Duration.ofSeconds(latencySeconds);
        readOnlyNodeIds.add("a");

        loop.advance(uploadLatency.multipliedBy(10).plusSeconds(5));

        assertThat(getOwnerId()).isNotEqualTo("a");
        loop.advance(Duration.ofMinutes(20));
        assertThat(everIsolatedNodeIds).containsExactly("a");
    }

    @Test
    void nodeThatCannotWriteOneTableKeepsTheJobsOfAnother() {
        String table = addTables(1).get(0);
        readOnlyTableByNodeId.put("a", table);

        loop.advance(Duration.ofSeconds(11));

        assertThat(state.getJobsOrThrow(table).getOwner().getNodeId()).isNotEqualTo("a");
        KnownIssue.expectFailure(
                "A coordinator may not write to one table",
                () -> assertThat(getOwnerId()).isEqualTo("a"));
    }

    @Test
    void failoverBesideSlowUploadsTakesAFewOfThem() {
        uploadLatency = Duration.ofSeconds(7);
        readOnlyNodeIds.add("a");

        loop.advance(uploadLatency.multipliedBy(4));

        KnownIssue.expectFailure(
                "A coordinator cannot upload, and the uploads of the others are slow",
                () -> assertThat(getOwnerId()).isNotEqualTo("a"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7, 9})
    void uploadsThatAreSlowForAllNodesIsolateNone(int latencySeconds) {
        readOnlyTables.addAll(addTables(8).subList(0, 2));
        uploadLatency = Duration.ofSeconds(latencySeconds);

        loop.advance(Duration.ofMinutes(20));

        assertThat(everIsolatedNodeIds).isEmpty();
    }

    /** The other nodes keep confirming the table that the isolated node announces. */
    @ParameterizedTest
    @ValueSource(ints = {7, 9})
    void slowUploadsDoNotIsolateTheNextOwnerAmongFiveNodes(int latencySeconds) {
        addNodes(state.toBuilder(), List.of("d", "e"));
        uploadLatency = Duration.ofSeconds(latencySeconds);
        readOnlyNodeIds.add("a");

        loop.advance(Duration.ofMinutes(20));

        assertThat(everIsolatedNodeIds).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextOwnerThatCannotUploadIsIsolatedToo(boolean hasHungUploads) {
        addNodes(state.toBuilder(), List.of("d", "e"));
        Set<String> faultyNodeIds = hasHungUploads ? hungNodeIds : readOnlyNodeIds;
        faultyNodeIds.add("a");
        loop.advance(Duration.ofSeconds(11));
        faultyNodeIds.add(getOwnerId());

        loop.advance(Duration.ofSeconds(hasHungUploads ? 17 : 11));

        assertThat(everIsolatedNodeIds).hasSize(2).isEqualTo(faultyNodeIds);
    }

    @Test
    void isolatedNodeRecoversAlthoughItsTableHasBecomeReadOnly() {
        addTables(1);
        readOnlyNodeIds.add("a");
        loop.advance(Duration.ofSeconds(11));
        readOnlyTables.add(state.getNodesOrThrow("a").getUploadAccess().getUnwritableTable());
        loop.advance(Duration.ofMinutes(1));
        assertThat(state.getNodesOrThrow("a").getStoreAccess()).isEqualTo(StoreAccess.STORE_ACCESS_ISOLATED);

        readOnlyNodeIds.clear();
        loop.advance(Duration.ofSeconds(5));

        assertThat(state.getNodesOrThrow("a").getStoreAccess()).isEqualTo(StoreAccess.STORE_ACCESS_WORKING);
        assertThat(everIsolatedNodeIds).containsExactly("a");
    }

    @Test
    void jobMovesToTheNodeThatItsWritersReachAndIsNotRebalancedBack() {
        processCounts.put("c", 2);
        openRound();
        loop.advance(Duration.ofSeconds(11));
        assertThat(getOwnerId()).isEqualTo("c");

        JobState other = state.getJobsOrThrow("job");
        setState(state.toBuilder()
                .putJobs(
                        "other",
                        other.toBuilder()
                                .setSpec(other.getSpec().toBuilder().setName("other"))
                                .build())
                .removeNodes("b")
                .build());
        loop.advance(Duration.ofMinutes(1));
        assertThat(ClusterTransitions.isRebalanceUseful(state)).isFalse();

        processCounts.put("a", 2);
        loop.advance(Duration.ofSeconds(2));
        appendRecord(ClusterTransitions.newRecord()
                        .setRebalance(Rebalance.getDefaultInstance())
                        .build())
                .join();
        assertThat(getOwnerId()).isEqualTo("a");
    }

    @Test
    void firstJobOfAPoolMovesToTheNodeThatThePoolReachesWhileItIsPaused() {
        JobState.Builder job =
                state.getJobsOrThrow("job").toBuilder().setPaused(true).setRoundStatus(RoundStatus.ROUND_STATUS_ENDED);
        job.getSpecBuilder().setPool("main");
        ClusterState.Builder next = state.toBuilder().putJobs("job", job.build());
        job.getSpecBuilder().setName("second");
        setState(next.putJobs("second", job.build()).build());
        processCounts.put("c", 2);

        loop.advance(Duration.ofSeconds(11));

        assertThat(getOwnerId()).isEqualTo("c");
        assertThat(state.getJobsOrThrow("second").getOwner().getNodeId()).isEqualTo("a");
    }

    @Test
    void jobStaysWhileItsWritersStartAndAreTooFew() {
        openRound();
        loop.advance(Duration.ofSeconds(20));
        for (int count = 1; count < 10; count++) {
            processCounts.put("b", count);
            loop.advance(Duration.ofSeconds(2));
            processCounts.put("a", count);
            loop.advance(Duration.ofSeconds(count));
        }
        loop.advance(Duration.ofMinutes(1));

        assertThat(state.getLastTerm()).isEqualTo(1);
    }

    private String getOwnerId() {
        return state.getJobsOrThrow("job").getOwner().getNodeId();
    }

    private void openRound() {
        JobState.Builder job = state.getJobsOrThrow("job").toBuilder().setRoundStatus(RoundStatus.ROUND_STATUS_OPEN);
        setState(state.toBuilder().putJobs("job", job.build()).build());
    }

    /** Adds tables with one job each, which node a owns, and returns their names. */
    @CanIgnoreReturnValue
    private List<String> addTables(int count) {
        List<String> tables =
                IntStream.range(0, count).mapToObj(index -> "db.other" + index).toList();
        ClusterState.Builder next = state.toBuilder();
        for (String table : tables) {
            JobState.Builder job = state.getJobsOrThrow("job").toBuilder();
            job.getSpecBuilder().setName(table).setTable(table);
            job.getLayoutBuilder().setTableUuid(table);
            next.putJobs(table, job.build()).putTables(table, job.getOwner());
        }
        setState(next.build());
        return tables;
    }

    private Warehouse createWarehouse(String nodeId) {
        return Reflection.newProxy(Warehouse.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "listStalledTableUuids" -> listStalledTables(nodeId);
            case "probeUpload" -> {
                if (hungNodeIds.contains(nodeId)) {
                    yield new CompletableFuture<Void>();
                }
                String table = ((JobState) arguments[0]).getSpec().getTable();
                boolean isSuccess = isWritable(nodeId, table) && random.nextDouble() >= uploadFailureProbability;
                if (isSuccess) {
                    lastUploadNanos.put(nodeId, loop.getNanoTime());
                }
                yield isSuccess && !uploadLatency.isZero() ? createSlowUpload() : createResult(isSuccess);
            }
            default ->
                createResult(!disconnectedNodeIds.contains(nodeId) && random.nextDouble() >= readFailureProbability);
        });
    }

    /** Only the owner of a job, or of a table without one, has uploads of its own, which can stall. */
    private Set<String> listStalledTables(String nodeId) {
        boolean hasSlowUpload = uploadFailureProbability > 0
                && (!lastUploadNanos.containsKey(nodeId)
                        || loop.getElapsed(lastUploadNanos.get(nodeId)).toSeconds() >= 2);
        Stream<String> tablesOfJobs = state.getJobsMap().values().stream()
                .filter(job -> job.getOwner().getNodeId().equals(nodeId))
                .map(job -> job.getSpec().getTable());
        Stream<String> tablesWithoutJobs = DeadLetterDrains.listCommittedTables(state).stream()
                .filter(table -> !state.containsTables(table)
                        && DeadLetterDrains.getTableOwner(state, table)
                                .getNodeId()
                                .equals(nodeId));
        return Stream.concat(tablesOfJobs, tablesWithoutJobs)
                .filter(table -> hasSlowUpload || uploadLatency.toSeconds() >= 2 || !isWritable(nodeId, table))
                .collect(Collectors.toSet());
    }

    private boolean isWritable(String nodeId, String table) {
        return !readOnlyNodeIds.contains(nodeId)
                && !disconnectedNodeIds.contains(nodeId)
                && !hungNodeIds.contains(nodeId)
                && !readOnlyTables.contains(table)
                && !table.equals(readOnlyTableByNodeId.get(nodeId));
    }

    private CompletableFuture<Void> createSlowUpload() {
        CompletableFuture<Void> upload = new CompletableFuture<>();
        loop.schedule(uploadLatency.minusMillis(random.nextInt(500)), () -> upload.complete(null));
        return upload;
    }

    private static CompletableFuture<Void> createResult(boolean isSuccess) {
        return isSuccess
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IOException("status 403"));
    }

    private CompletableFuture<ApplyResult> appendRecord(LogRecord record) {
        Transition transition = ClusterTransitions.applyRecord(state, record);
        setState(transition.state());
        return CompletableFuture.completedFuture(transition.result());
    }

    private void setState(ClusterState next) {
        state = next;
        next.getNodesMap().values().stream()
                .filter(node -> node.getStoreAccess() == StoreAccess.STORE_ACCESS_ISOLATED)
                .forEach(node -> everIsolatedNodeIds.add(node.getId()));
        loop.execute(() -> listeners.forEach(listener -> listener.accept(state)));
    }
}
