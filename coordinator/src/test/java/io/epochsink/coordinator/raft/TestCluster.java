package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.security.Addresses;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.SubmitJob;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real members in this process, with a {@link LinkProxy} on each direction between the initial voters. */
final class TestCluster implements AutoCloseable {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(90);

    private final Path directory;
    private final List<String> initialIds;
    private final PortAllocator ports;
    private final Map<List<String>, LinkProxy> links = new HashMap<>();
    private final Map<String, RaftNode> members = new TreeMap<>();
    private final Map<String, LocalReplica> localReplicas = new TreeMap<>();
    private final Map<String, List<ClusterState>> deliveredStates = new TreeMap<>();
    private int snapshotInterval = RatisSettings.SNAPSHOT_INTERVAL;
    private TransportSecurity security = TransportSecurity.LOOPBACK_PLAINTEXT;
    private boolean bootstrap = true;
    private Consumer<ClusterState> stateListener = state -> {};

    TestCluster(Path directory, int voterCount) throws IOException {
        this.directory = directory;
        ports = new PortAllocator(directory);
        initialIds =
                IntStream.range(0, voterCount).mapToObj(index -> "c" + index).toList();
        for (String from : initialIds) {
            for (String to : initialIds) {
                if (!from.equals(to)) {
                    links.put(List.of(from, to), new LinkProxy(ports.getPort(to)));
                }
            }
        }
    }

    /** This and the other setters apply to later starts. */
    void setSnapshotInterval(int entryCount) {
        snapshotInterval = entryCount;
    }

    void setSecurity(TransportSecurity security) {
        this.security = security;
    }

    void setStateListener(Consumer<ClusterState> stateListener) {
        this.stateListener = stateListener;
    }

    void setBootstrap(boolean bootstrap) {
        this.bootstrap = bootstrap;
    }

    /** Starts every initial voter that is not running, and waits until all nodes are ready. */
    void startAll() throws Exception {
        for (String id : initialIds) {
            if (!members.containsKey(id)) {
                start(id);
            }
        }
        waitUntilReady();
    }

    RaftNode start(String id) throws IOException {
        return start(id, new VoteGate(bootstrap, listPeers(id).keySet()));
    }

    /** Starts a node as plain Ratis would, with a gate that has been opened on the lowest possible floor. */
    RaftNode startWithoutGate(String id) throws IOException {
        VoteGate gate = new VoteGate(true, Set.of());
        gate.updatePhase(PeerStatus.getDefaultInstance());
        assertThat(gate.isOpen()).isTrue();
        return start(id, gate);
    }

    void stop(String id) {
        members.remove(id).close();
    }

    void stopAll() {
        List.copyOf(members.keySet()).forEach(this::stop);
    }

    RaftNode getMember(String id) {
        return members.get(id);
    }

    LocalReplica getLocalReplica(String id) {
        return localReplicas.get(id);
    }

    /** Returns what the listener of the node's latest start has received. */
    List<ClusterState> getDeliveredStates(String id) {
        return deliveredStates.get(id);
    }

    String getAddress(String id) throws IOException {
        return "127.0.0.1:" + ports.getPort(id);
    }

    List<String> getOtherIds(String id) {
        return members.keySet().stream().filter(other -> !other.equals(id)).toList();
    }

    void blockLink(String from, String to) {
        links.get(List.of(from, to)).setBlocked(true);
    }

    void isolate(String id) {
        links.forEach((pair, link) -> {
            if (pair.contains(id)) {
                link.setBlocked(true);
            }
        });
    }

    void limitLinksTo(String id, double bytesPerSecond) {
        links.forEach((pair, link) -> {
            if (pair.get(1).equals(id)) {
                link.setBytesPerSecond(bytesPerSecond);
            }
        });
    }

    void healLinks() {
        links.values().forEach(link -> link.setBlocked(false));
    }

    List<Path> listFiles(String id, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve(id))) {
            return paths.filter(path -> path.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }

    void wipeDisk(String id) throws IOException {
        MoreFiles.deleteRecursively(directory.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Copies the disk of a stopped node, for {@link #restoreDisk}. */
    void backUpDisk(String id) throws IOException {
        Path source = directory.resolve(id);
        for (Path path : listFiles(id, ".*")) {
            Files.copy(path, directory.resolve(id + ".backup").resolve(source.relativize(path)));
        }
    }

    void restoreDisk(String id) throws IOException {
        wipeDisk(id);
        Files.move(directory.resolve(id + ".backup"), directory.resolve(id));
    }

    void waitUntilReady() throws Exception {
        waitUntil(
                "all nodes are ready and know each other",
                () -> members.values().stream()
                        .allMatch(member -> member.isReady()
                                && member.getState().getNodesMap().keySet().containsAll(members.keySet())));
    }

    String waitForLeader() throws Exception {
        return retry(
                "a node is the leader",
                () -> members.entrySet().stream()
                        .filter(entry -> entry.getValue().isReady()
                                && entry.getValue().getStatus().isLeader())
                        .findFirst()
                        .orElseThrow()
                        .getKey());
    }

    void submitJob(String nodeId, String jobName) throws Exception {
        ApplyResult result = retry(
                "job " + jobName + " is submitted",
                () -> members.get(nodeId).append(createSubmission(jobName)).get());
        assertThat(result.getRejection()).isEmpty();
    }

    ClusterState readState(String nodeId) throws Exception {
        return retry(
                nodeId + " has read the state",
                () -> members.get(nodeId).readState().get());
    }

    void waitUntil(String description, BooleanSupplier condition) throws Exception {
        retry(
                description,
                () -> Optional.of(condition.getAsBoolean())
                        .filter(value -> value)
                        .orElseThrow());
    }

    /** Repeats {@code action} until it succeeds, because an election on a busy machine can fail any one request. */
    <T> T retry(String description, Callable<T> action) throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return action.call();
            } catch (ExecutionException | NoSuchElementException error) {
                if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                    List<ClusterStatus> statuses =
                            members.values().stream().map(RaftNode::getStatus).toList();
                    throw new AssertionError("Timed out waiting until " + description + ": " + statuses, error);
                }
                Thread.sleep(5);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (LinkProxy link : links.values()) {
            link.close();
        }
        stopAll();
    }

    static LogRecord createSubmission(String jobName) {
        JobSpec spec = JobSpec.newBuilder()
                .setName(jobName)
                .setTable("analytics." + jobName)
                .setWriterCount(4)
                .setMinWriterCount(1)
                .setEpochIntervalMs(1000)
                .setMaxSnapshotsPerRequest(1)
                .build();
        return ClusterTransitions.newRecord()
                .setSubmitJob(SubmitJob.newBuilder().setSpec(spec).setProposedUuid("uuid-" + jobName))
                .build();
    }

    private Map<String, String> listPeers(String id) throws IOException {
        Map<String, String> peers = new TreeMap<>(Map.of(id, getAddress(id)));
        for (String peerId : initialIds) {
            LinkProxy link = links.get(List.of(id, peerId));
            peers.put(peerId, link == null ? getAddress(peerId) : link.getAddress());
        }
        return peers;
    }

    private RaftNode start(String id, VoteGate gate) throws IOException {
        ClusterConfig config = new ClusterConfig(
                id,
                id + ":1",
                directory.resolve(id),
                Addresses.resolve(Addresses.parse(getAddress(id))),
                listPeers(id),
                Set.of(),
                bootstrap,
                new ClusterTimeouts(
                        ClusterTimeouts.DEFAULT.electionTimeout(),
                        ClusterTimeouts.DEFAULT.nodeTimeout(),
                        Duration.ofSeconds(1)),
                security);
        deliveredStates.put(id, new CopyOnWriteArrayList<>());
        localReplicas.put(
                id,
                new LocalReplica(
                        config,
                        "catalog",
                        gate,
                        snapshotInterval,
                        stateListener.andThen(deliveredStates.get(id)::add)));
        members.put(id, RaftNode.start(config, localReplicas.get(id)));
        return members.get(id);
    }
}
