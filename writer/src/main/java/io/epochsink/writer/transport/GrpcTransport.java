package io.epochsink.writer.transport;

import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.SessionGrpc;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.session.Transport;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Opens each stream on a channel of its own, so that the session's backoff alone decides when to reconnect. */
public final class GrpcTransport implements Transport {
    // Bounds the batches of one stream that wait for the event loop.
    private static final int MAX_UNHANDLED_BATCH_COUNT = 32;

    private final EventLoop loop;
    private final TransportSecurity security;
    private final Set<ManagedChannel> channels = ConcurrentHashMap.newKeySet();

    public GrpcTransport(EventLoop loop, TransportSecurity security) {
        this.loop = loop;
        this.security = security;
    }

    @Override
    public Stream openStream(String address, Listener listener) {
        try {
            return new GrpcStream(security.openChannel(address), listener);
        } catch (RuntimeException error) {
            // A node can advertise an address that is malformed, or that the security settings forbid.
            loop.execute(() -> listener.onClosed(String.valueOf(error.getMessage())));
            return new FailedStream();
        }
    }

    /** Waits up to {@code timeout} for the finished streams to deliver their batches, and closes all channels. */
    public void close(Duration timeout) {
        long startNanos = loop.getNanoTime();
        try {
            for (ManagedChannel channel : channels) {
                channel.awaitTermination(
                        timeout.minus(loop.getElapsed(startNanos)).toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private final class GrpcStream extends ClientCall.Listener<CoordinatorBatch> implements Stream {
        private final ManagedChannel channel;
        private final ClientCall<WriterBatch, CoordinatorBatch> call;
        private final Transport.Listener listener;
        private int handledBatchCount;
        private boolean hasEnded;

        GrpcStream(ManagedChannel channel, Transport.Listener listener) {
            this.channel = channel;
            this.listener = listener;
            channels.add(channel);
            call = channel.newCall(SessionGrpc.getConnectMethod(), CallOptions.DEFAULT);
            call.start(this, new Metadata());
            call.request(MAX_UNHANDLED_BATCH_COUNT);
        }

        @Override
        public void send(WriterBatch batch) {
            // A heartbeat behind unsent bytes says nothing, and would let the queue grow without limit.
            if (!hasEnded && (batch.getMessagesCount() > 0 || call.isReady())) {
                call.sendMessage(batch);
            }
        }

        @Override
        public void finish() {
            if (!hasEnded) {
                hasEnded = true;
                call.halfClose();
                channel.shutdown();
            }
        }

        @Override
        public void abort() {
            hasEnded = true;
            channel.shutdownNow();
            channels.remove(channel);
        }

        @Override
        public void onMessage(CoordinatorBatch batch) {
            loop.execute(() -> {
                // Each request wakes the network thread, so they are made in bulk.
                if (++handledBatchCount == MAX_UNHANDLED_BATCH_COUNT / 2) {
                    call.request(handledBatchCount);
                    handledBatchCount = 0;
                }
                listener.onBatch(batch);
            });
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            loop.execute(() -> listener.onClosed(describeStatus(status)));
        }

        private static String describeStatus(Status status) {
            Throwable cause = status.getCause();
            return status.getCode()
                    + (status.getDescription() == null ? "" : ": " + status.getDescription())
                    + (cause == null ? "" : ": " + cause.getMessage());
        }
    }

    private static final class FailedStream implements Stream {
        @Override
        public void send(WriterBatch batch) {}

        @Override
        public void finish() {}

        @Override
        public void abort() {}
    }
}
