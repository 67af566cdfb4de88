package io.epochsink.tablesim.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The other processes of a sharded simulator, and the rule that assigns each object key to one process. */
public final class Shards {
    private final int localIndex;
    private final Map<Integer, PeerClient> peers = new TreeMap<>();

    /** An empty list of {@code endpoints} means that this process is the only shard. */
    public Shards(List<URI> endpoints, int localIndex, Threads threads) {
        this.localIndex = localIndex;
        for (int index = 0; index < endpoints.size(); index++) {
            if (index != localIndex) {
                peers.put(index, new PeerClient(endpoints.get(index), threads));
            }
        }
    }

    public boolean isSharded() {
        return !peers.isEmpty();
    }

    /** Returns the client of the shard that owns {@code key}, or null if this process owns it. */
    public @Nullable PeerClient findRemoteOwner(String key) {
        if (peers.isEmpty()) {
            return null;
        }
        int ownerIndex = getOwnerIndex(key);
        return ownerIndex == localIndex ? null : peers.get(ownerIndex);
    }

    /** Forwards {@code request} to every other shard, unless it came from one. */
    public CompletableFuture<List<Response>> broadcastRequest(Request request) {
        if (request.isForwarded()) {
            return completedFuture(List.of());
        }
        List<CompletableFuture<Response>> responses = peers.values().stream()
                .map(peer -> peer.forwardRequest(request))
                .toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
                .thenApply(ignored ->
                        responses.stream().map(CompletableFuture::join).toList());
    }

    private int getOwnerIndex(String key) {
        // The catalog writes table metadata directly to the store of its own process.
        if (key.endsWith(".metadata.json")) {
            return 0;
        }
        CRC32 checksum = new CRC32();
        checksum.update(key.getBytes(UTF_8));
        return (int) (checksum.getValue() % (peers.size() + 1));
    }
}
