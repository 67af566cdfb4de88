package io.epochsink.coordinator.raft;

import io.epochsink.protocol.v1.cluster.LogPosition;
import java.io.IOException;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link VoteGate} to incoming Raft messages, and closes Ratis's client and administration services. */
final class VoteGateInterceptor implements ServerInterceptor {
    private static final Logger LOG = LoggerFactory.getLogger(VoteGateInterceptor.class);

    private final VoteGate gate;
    private final Predicate<String> isSameCluster;
    private final RaftDirectory directory;

    /** Raft messages do not name their cluster, so {@code isSameCluster} has to say that of the sender's id. */
    VoteGateInterceptor(VoteGate gate, Predicate<String> isSameCluster, RaftDirectory directory) {
        this.directory = directory;
        this.gate = gate;
        this.isSameCluster = isSameCluster;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String service = call.getMethodDescriptor().getServiceName();
        if (PeerProtocol.SERVICE_NAME.equals(service)) {
            return next.startCall(call, headers);
        }
        if (!RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(service)) {
            call.close(Status.UNIMPLEMENTED.withDescription(service + " is disabled"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ServerCall.Listener<Q> listener = next.startCall(new VoteReplyRewriter<>(call), headers);
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(listener) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (refused) {
                    return;
                }
                if (isAllowed(message) && storeConfiguration(message)) {
                    super.onMessage(message);
                } else {
                    refused = true;
                    call.close(Status.UNAVAILABLE.withDescription("Refused by the vote gate"), new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    /** Returns false if {@code message} has the configuration of a snapshot, and that cannot be stored. */
    private boolean storeConfiguration(Object message) {
        try {
            if (message instanceof InstallSnapshotRequestProto install
                    && install.hasLastRaftConfigurationLogEntryProto()) {
                directory.storeReceivedConfiguration(install.getLastRaftConfigurationLogEntryProto());
            }
            return true;
        } catch (IOException error) {
            LOG.warn("Cannot store the configuration of a received snapshot: {}", error.toString());
            return false;
        }
    }

    private boolean isAllowed(Object message) {
        if (message instanceof AppendEntriesRequestProto append) {
            return isFromSameCluster(append.getServerRequest()) && gate.allowsAppend(append.getLeaderTerm());
        }
        if (message instanceof InstallSnapshotRequestProto install) {
            return isFromSameCluster(install.getServerRequest()) && gate.allowsAppend(install.getLeaderTerm());
        }
        if (message instanceof RequestVoteRequestProto vote) {
            LogPosition lastEntry = RatisServer.toPosition(TermIndex.valueOf(vote.getCandidateLastEntry()));
            return isFromSameCluster(vote.getServerRequest())
                    && gate.allowsVote(vote.getPreVote(), vote.getCandidateTerm(), lastEntry);
        }
        return message instanceof StartLeaderElectionRequestProto start
                && isFromSameCluster(start.getServerRequest())
                && gate.isOpen();
    }

    private boolean isFromSameCluster(RaftRpcRequestProto request) {
        return isSameCluster.test(request.getRequestorId().toStringUtf8());
    }

    /**
     * Ratis discards the vote of a node with an empty log, unless the reply omits the last entry. The gate makes such a
     * vote safe, and without it the only node that has kept its disk could never be elected.
     */
    private static final class VoteReplyRewriter<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
        VoteReplyRewriter(ServerCall<Q, R> call) {
            super(call);
        }

        @Override
        @SuppressWarnings("unchecked") // R is RequestVoteReplyProto where the cast runs.
        public void sendMessage(R message) {
            super.sendMessage(
                    message instanceof RequestVoteReplyProto reply
                            ? (R) reply.toBuilder().clearLastEntry().build()
                            : message);
        }
    }
}
