package io.epochsink.coordinator.server;

import com.google.common.base.Throwables;
import io.epochsink.protocol.security.Peer;
import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CredentialsGrpc;
import io.epochsink.protocol.v1.GetCredentialsRequest;
import io.epochsink.protocol.v1.GetCredentialsResponse;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.credentials.CredentialCache;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives writers and compactors the storage credentials that the catalog vends to this node. It does not block. */
final class CredentialService extends CredentialsGrpc.CredentialsImplBase {
    private final CredentialCache credentials;
    private final Supplier<ClusterState> clusterState;
    private final RejectionLog rejections;

    CredentialService(CredentialCache credentials, Supplier<ClusterState> clusterState, RejectionLog rejections) {
        this.credentials = credentials;
        this.clusterState = clusterState;
        this.rejections = rejections;
    }

    @Override
    public void getCredentials(GetCredentialsRequest request, StreamObserver<GetCredentialsResponse> observer) {
        ServerCall<?, ?> call = CallLimiter.getCurrentCall();
        Peer peer = Authorizer.getPeer(call);
        Optional<String> refusal = findRefusal(
                clusterState.get(),
                peer,
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
                request.getTable());
        if (refusal.isPresent()) {
            rejections.recordRejection(
                    RejectionLog.Reason.PERMISSION, Authorizer.describeClient(call, peer), refusal.get());
            observer.onError(
                    Status.PERMISSION_DENIED.withDescription(refusal.get()).asRuntimeException());
            return;
        }
        var unused = credentials
                .getCredentials(request.getTable(), request.getRefusedAccessKeyId())
                .whenComplete((vended, failure) -> {
                    if (failure == null) {
                        observer.onNext(vended.toResponse());
                        observer.onCompleted();
                    } else {
                        observer.onError(Status.UNAVAILABLE
                                .withDescription(
                                        Throwables.getRootCause(failure).getMessage())
                                .asRuntimeException());
                    }
                });
    }

    /** Returns why {@code peer} at {@code address} may not have the credentials of {@code table}. */
    static Optional<String> findRefusal(ClusterState state, Peer peer, @Nullable SocketAddress address, String table) {
        if (peer.equals(Peer.PLAINTEXT)
                && !(address instanceof InetSocketAddress remote
                        && remote.getAddress().isLoopbackAddress())) {
            return Optional.of("storage credentials are sent beyond loopback only over TLS; pass --tls-directory");
        }
        return coversTable(state, peer.permissions(), table)
                ? Optional.empty()
                : Optional.of(
                        "this node knows no job of that table that the certificate of " + peer.name() + " covers");
    }

    /** A writer stages dead letters beside the ledger, so only a compactor needs the dead-letter table. */
    private static boolean coversTable(ClusterState state, Permissions permissions, String table) {
        if (permissions.roles().contains(Role.COMPACTOR)
                && state.getTablesMap().keySet().stream()
                        .anyMatch(name -> name.equals(table)
                                || DeadLetterTable.getTableName(name).equals(table))) {
            return true;
        }
        return state.getJobsMap().values().stream()
                .map(JobState::getSpec)
                .anyMatch(job -> job.getTable().equals(table) && permissions.canWriteJob(job.getName()));
    }
}
