package io.epochsink.coordinator.raft;

import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.protocol.v1.cluster.Membership;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/** The channels for {@link PeerProtocol}. Like Ratis, it keeps the first address of each id. It is thread-safe. */
final class PeerConnections implements AutoCloseable {
    private final TransportSecurity security;
    private final Map<String, String> addresses;
    private final Map<String, ManagedChannel> channels = new HashMap<>();
    private boolean closed;

    PeerConnections(ClusterConfig config) {
        security = config.security();
        addresses = new HashMap<>(config.peers());
    }

    synchronized void addAddresses(Membership membership) {
        membership.getAddressesMap().forEach(addresses::putIfAbsent);
    }

    /** Returns the address at which this node would connect to {@code peerId} if it advertised {@code address}. */
    synchronized String getEffectiveAddress(String peerId, String address) {
        return addresses.getOrDefault(peerId, address);
    }

    CompletableFuture<PeerStatus> probePeer(String peerId, PeerStatus local, Duration timeout) {
        return callMethod(peerId, PeerProtocol.PROBE, local, timeout);
    }

    CompletableFuture<LeaderReply> callLeader(String leaderId, LeaderRequest request, Duration timeout) {
        return callMethod(leaderId, PeerProtocol.CALL_LEADER, request, timeout);
    }

    /** Probes an address over a connection of its own. */
    CompletableFuture<PeerStatus> probeAddress(String address, PeerStatus local, Duration timeout) {
        ManagedChannel channel = PeerProtocol.openChannel(address, security);
        return PeerProtocol.callMethod(channel, PeerProtocol.PROBE, local, timeout)
                .whenComplete((reply, error) -> channel.shutdown());
    }

    /** Makes the next call open a new connection, which is subject to neither gRPC's nor TCP's backoff. */
    synchronized void disconnectPeer(String peerId) {
        ManagedChannel channel = channels.remove(peerId);
        if (channel != null) {
            channel.shutdownNow();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        List.copyOf(channels.keySet()).forEach(this::disconnectPeer);
    }

    private <Q, R> CompletableFuture<R> callMethod(
            String peerId, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        try {
            return PeerProtocol.callMethod(getChannel(peerId), method, request, timeout);
        } catch (IOException | IllegalArgumentException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    private synchronized ManagedChannel getChannel(String peerId) throws IOException {
        String address = addresses.get(peerId);
        if (closed || address == null) {
            throw new IOException("no connection to node '" + peerId + "' is available");
        }
        return channels.computeIfAbsent(peerId, id -> PeerProtocol.openChannel(address, security));
    }
}
