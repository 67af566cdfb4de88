package io.epochsink.coordinator.raft;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.TlsChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/**
 * The gRPC service that members offer each other on the Raft port. Ratis serves that port with a relocated copy of gRPC,
 * which generated stubs cannot use, so the methods are declared here.
 */
final class PeerProtocol {
    static final String SERVICE_NAME = "epochsink.v1.cluster.Peer";
    static final MethodDescriptor<PeerStatus, PeerStatus> PROBE =
            describeMethod("Probe", PeerStatus.parser(), PeerStatus.parser());
    static final MethodDescriptor<LeaderRequest, LeaderReply> CALL_LEADER =
            describeMethod("CallLeader", LeaderRequest.parser(), LeaderReply.parser());

    private PeerProtocol() {}

    static ServerServiceDefinition createService(
            UnaryOperator<PeerStatus> probeHandler,
            Function<LeaderRequest, CompletableFuture<LeaderReply>> leaderHandler) {
        return ServerServiceDefinition.builder(SERVICE_NAME)
                .addMethod(
                        PROBE, createHandler(request -> CompletableFuture.completedFuture(probeHandler.apply(request))))
                .addMethod(CALL_LEADER, createHandler(leaderHandler))
                .build();
    }

    static ManagedChannel openChannel(String address, TransportSecurity security) {
        InetSocketAddress parsed = security.checkAddress(address);
        ChannelCredentials credentials = security.getCredentials()
                .map(tls -> TlsChannelCredentials.newBuilder()
                        .keyManager(tls.getKeyManager())
                        .trustManager(tls.createTrustManager(Set.of(Role.COORDINATOR)))
                        .build())
                .orElseGet(InsecureChannelCredentials::create);
        return NettyChannelBuilder.forAddress(parsed.getHostString(), parsed.getPort(), credentials)
                .directExecutor()
                // A fixed window, because an adaptive one adds a ping to each probe.
                .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW)
                .disableRetry()
                .disableServiceConfigLookUp()
                .proxyDetector(target -> null)
                .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
                .build();
    }

    static <Q, R> CompletableFuture<R> callMethod(
            ManagedChannel channel, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS);
        ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, new StreamObserver<R>() {
            @Override
            public void onNext(R value) {
                reply.complete(value);
            }

            @Override
            public void onError(Throwable error) {
                reply.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {
                reply.completeExceptionally(new IOException(method.getFullMethodName() + " ended without a reply"));
            }
        });
        return reply;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage reports both outcomes to the caller.
    private static <Q, R> ServerCallHandler<Q, R> createHandler(Function<Q, CompletableFuture<R>> handler) {
        return ServerCalls.asyncUnaryCall((request, observer) -> CompletableFuture.completedFuture(request)
                .thenCompose(handler)
                .whenComplete((reply, error) -> {
                    if (error == null) {
                        observer.onNext(reply);
                        observer.onCompleted();
                    } else {
                        String description = Throwables.getRootCause(error).getMessage();
                        observer.onError(
                                Status.ABORTED.withDescription(description).asException());
                    }
                }));
    }

    private static <Q extends MessageLite, R extends MessageLite> MethodDescriptor<Q, R> describeMethod(
            String name, Parser<Q> requestParser, Parser<R> replyParser) {
        return MethodDescriptor.newBuilder(new Marshaller<>(requestParser), new Marshaller<>(replyParser))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
                .build();
    }

    private record Marshaller<T extends MessageLite>(Parser<T> parser) implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T message) {
            return message.toByteString().newInput();
        }

        @Override
        public T parse(InputStream input) {
            try {
                return parser.parseFrom(input);
            } catch (InvalidProtocolBufferException error) {
                throw Status.INVALID_ARGUMENT
                        .withDescription(error.getMessage())
                        .asRuntimeException();
            }
        }
    }
}
