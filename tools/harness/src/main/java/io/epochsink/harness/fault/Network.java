package io.epochsink.harness.fault;

import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.scenario.FaultSpec;
import io.epochsink.harness.scenario.FaultType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** The links between the processes of a proxied cluster, and their faults. It does nothing in another cluster. */
public final class Network implements TcpProxy.Links, AutoCloseable {
    private final LocalCluster cluster;
    private final List<TcpProxy> proxies = new ArrayList<>();
    private final List<Rule> rules = new CopyOnWriteArrayList<>();

    /** Blocks, or else delays, the bytes from one process id to another for which {@code matcher} holds. */
    private record Rule(BiPredicate<String, String> matcher, boolean blocks, Duration delay) {}

    public Network(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        Map<String, Integer> ports = cluster.getFile().ports();
        for (ClusterProcess process : cluster.getProcesses()) {
            for (String portName : List.of(process.getId(), ClusterPlanner.getRaftPortName(process.getId()))) {
                Integer proxyPort = ports.get(ClusterPlanner.getProxyName(portName));
                if (proxyPort != null) {
                    SocketOwners.checkSupported();
                    proxies.add(new TcpProxy(
                            proxyPort, Objects.requireNonNull(ports.get(portName)), process.getId(), this));
                }
            }
        }
    }

    /** Cuts the targets off from all other processes or, for every second random fault, from one role only. */
    ActiveFault startFault(
            FaultSpec fault, List<ClusterProcess> targets, SplittableRandom random, boolean mayBePartial) {
        Set<String> inside = targets.stream().map(ClusterProcess::getId).collect(Collectors.toSet());
        List<Role> roles = targets.get(0).getRole() == Role.COORDINATOR
                ? List.of(Role.COORDINATOR, Role.WRITER, Role.TABLE_SIM)
                : List.of(Role.COORDINATOR, targets.get(0).getRole() == Role.WRITER ? Role.TABLE_SIM : Role.WRITER);
        List<Role> peerRoles =
                mayBePartial && random.nextBoolean() ? List.of(roles.get(random.nextInt(roles.size()))) : roles;
        // Targets are cut off from each other too.
        Set<String> peers = peerRoles.stream()
                .flatMap(role -> cluster.getProcesses(role).stream())
                .map(ClusterProcess::getId)
                .collect(Collectors.toSet());
        BiPredicate<String, String> outbound =
                (from, to) -> !from.equals(to) && inside.contains(from) && peers.contains(to);
        BiPredicate<String, String> inbound = (from, to) -> outbound.test(to, from);
        String detail = "towards " + peerRoles.stream().map(Role::getLabel).collect(Collectors.joining(","));
        if (fault.type() == FaultType.CONNECTION_RESET) {
            proxies.forEach(proxy -> proxy.resetConnections(outbound.or(inbound)));
            return ActiveFault.createInstant(detail);
        }
        Duration delay = Objects.requireNonNullElse(fault.delay(), Duration.ZERO);
        var rule = new Rule(
                switch (fault.type()) {
                    case PARTITION_INBOUND -> inbound;
                    case PARTITION_OUTBOUND -> outbound;
                    default -> outbound.or(inbound);
                },
                fault.type() != FaultType.DELAY,
                delay);
        rules.add(rule);
        return new ActiveFault(
                detail + (rule.blocks() ? "" : " by " + delay.toMillis() + " ms"), () -> rules.remove(rule));
    }

    @Override
    public String identifyClient(int clientPort, int serverPort) {
        return SocketOwners.findOwner(clientPort, serverPort, cluster.getProcesses())
                .map(ClusterProcess::getId)
                .orElse("");
    }

    @Override
    public boolean isBlocked(String from, String to) {
        return rules.stream().anyMatch(rule -> rule.blocks() && rule.matcher().test(from, to));
    }

    @Override
    public Duration getDelay(String from, String to) {
        return rules.stream()
                .filter(rule -> rule.matcher().test(from, to))
                .map(Rule::delay)
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() throws IOException {
        for (TcpProxy proxy : proxies) {
            proxy.close();
        }
    }
}
