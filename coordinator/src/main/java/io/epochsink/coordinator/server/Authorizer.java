package io.epochsink.coordinator.server;

import io.epochsink.compaction.v1.CompactionGrpc;
import io.epochsink.protocol.security.Peer;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.v1.AdminGrpc;
import io.epochsink.protocol.v1.SessionGrpc;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits a call only if the client's certificate is valid now and has a role that the method needs. */
final class Authorizer implements ServerInterceptor {
    private static final Set<Role> READER_ROLES = EnumSet.of(Role.ADMIN, Role.MONITOR, Role.COORDINATOR);
    /** A method that is not listed needs the role admin. */
    private static final Map<String, Set<Role>> ROLES_BY_METHOD = Map.of(
            SessionGrpc.getConnectMethod().getFullMethodName(),
            Set.of(Role.WRITER),
            CompactionGrpc.getPollMethod().getFullMethodName(),
            Set.of(Role.COMPACTOR),
            AdminGrpc.getGetTableMethod().getFullMethodName(),
            READER_ROLES,
            AdminGrpc.getGetJobMethod().getFullMethodName(),
            READER_ROLES,
            AdminGrpc.getListJobsMethod().getFullMethodName(),
            READER_ROLES,
            AdminGrpc.getGetClusterMethod().getFullMethodName(),
            READER_ROLES,
            AdminGrpc.getGetLocalStatusMethod().getFullMethodName(),
            READER_ROLES);

    private static final Logger LOG = LoggerFactory.getLogger(Authorizer.class);

    private final RejectionLog rejections;

    Authorizer(RejectionLog rejections) {
        this.rejections = rejections;
    }

    static Peer getPeer(ServerCall<?, ?> call) {
        // A port with TLS accepts no connection without it.
        SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        return session == null ? Peer.PLAINTEXT : Peer.fromSession(session);
    }

    /** Returns whether a monitor may call {@code method}. */
    static boolean isQuery(MethodDescriptor<?, ?> method) {
        return READER_ROLES.equals(ROLES_BY_METHOD.get(method.getFullMethodName()));
    }

    static String describeClient(ServerCall<?, ?> call, Peer peer) {
        return peer.name() + " at " + call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    }

    static Status createExpiryStatus(Peer peer) {
        return Status.UNAUTHENTICATED.withDescription("certificate " + peer.name() + " expired at " + peer.expiry());
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Peer peer = getPeer(call);
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        Set<Role> roles = ROLES_BY_METHOD.getOrDefault(method.getFullMethodName(), Set.of(Role.ADMIN));
        if (peer.isExpired(Instant.now())) {
            return rejectCall(call, peer, RejectionLog.Reason.EXPIRED_CERTIFICATE, createExpiryStatus(peer));
        }
        if (!peer.permissions().hasAnyRole(roles)) {
            return rejectCall(
                    call,
                    peer,
                    RejectionLog.Reason.PERMISSION,
                    Status.PERMISSION_DENIED.withDescription("%s needs one of the roles %s, but certificate %s has %s"
                            .formatted(
                                    method.getBareMethodName(),
                                    roles,
                                    peer.name(),
                                    peer.permissions().roles())));
        }
        if (!ROLES_BY_METHOD.containsKey(method.getFullMethodName())) {
            LOG.info("Administration call {} from {}", method.getBareMethodName(), describeClient(call, peer));
        }
        return next.startCall(call, headers);
    }

    private <Q> ServerCall.Listener<Q> rejectCall(
            ServerCall<Q, ?> call, Peer peer, RejectionLog.Reason reason, Status status) {
        rejections.recordRejection(reason, describeClient(call, peer), String.valueOf(status.getDescription()));
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
