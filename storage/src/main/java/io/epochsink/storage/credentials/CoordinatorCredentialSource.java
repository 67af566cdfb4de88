package io.epochsink.storage.credentials;

import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.CredentialsGrpc;
import io.epochsink.protocol.v1.GetCredentialsRequest;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Asks the coordinator nodes in turn, starting with the one that answered last. Thread-safe. */
public final class CoordinatorCredentialSource implements CredentialSource {
    /** A node continues its catalog call after this, and keeps the result for the next request. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_ADDRESS_COUNT = 32;

    private final TransportSecurity security;
    private final Deque<String> addresses = new ArrayDeque<>();

    public CoordinatorCredentialSource(TransportSecurity security) {
        this.security = security;
    }

    /** Adds a node to which the process connects. If there are too many, it replaces the one that failed last. */
    public synchronized void addAddress(String address) {
        if (!addresses.contains(address)) {
            if (addresses.size() == MAX_ADDRESS_COUNT) {
                addresses.removeLast();
            }
            addresses.addLast(address);
        }
    }

    @Override
    public TableCredentials fetchCredentials(String table, String refusedAccessKeyId) {
        GetCredentialsRequest request = GetCredentialsRequest.newBuilder()
                .setTable(table)
                .setRefusedAccessKeyId(refusedAccessKeyId)
                .build();
        List<String> failures = new ArrayList<>();
        for (String address : listAddresses()) {
            try {
                return callNode(address, request);
            } catch (StatusRuntimeException | IllegalArgumentException e) {
                failures.add(address + ": " + e.getMessage());
                moveToEnd(address);
            }
        }
        throw new IllegalStateException("no coordinator has sent them: " + String.join("; ", failures));
    }

    /** Calls are minutes apart, so none keeps its connection. */
    private TableCredentials callNode(String address, GetCredentialsRequest request) {
        ManagedChannel channel = security.openChannel(address);
        try {
            return TableCredentials.parseResponse(CredentialsGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .getCredentials(request));
        } finally {
            channel.shutdownNow();
        }
    }

    private synchronized List<String> listAddresses() {
        return List.copyOf(addresses);
    }

    private synchronized void moveToEnd(String address) {
        if (addresses.remove(address)) {
            addresses.addLast(address);
        }
    }
}
