package io.epochsink.coordinator.server;

import com.google.common.cache.CacheBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Closes accepted sockets beyond the limits, before they cost a TLS handshake. It runs on the accepting thread. */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final int MAX_TRACKED_ADDRESSES = 100_000;

    private final ServerLimits limits;
    private final RejectionLog rejections;
    private final AtomicInteger connectionCount = new AtomicInteger();
    /** An entry that has been idle for the burst duration is full again, and so equal to a new one. */
    private final Map<InetAddress, RateLimit> rateLimits = CacheBuilder.newBuilder()
            .maximumSize(MAX_TRACKED_ADDRESSES)
            .expireAfterAccess(ServerLimits.BURST_DURATION)
            .<InetAddress, RateLimit>build()
            .asMap();

    ConnectionLimiter(ServerLimits limits, RejectionLog rejections) {
        this.limits = limits;
        this.rejections = rejections;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        SocketChannel socket = (SocketChannel) accepted;
        if (admitClient(socket.remoteAddress().getAddress())) {
            connectionCount.incrementAndGet();
            socket.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
            context.fireChannelRead(socket);
        } else {
            // The socket has no event loop yet, which an ordinary close needs.
            socket.unsafe().closeForcibly();
        }
    }

    private boolean admitClient(InetAddress client) {
        if (connectionCount.get() >= limits.maxConnections()) {
            rejections.recordRejection(
                    RejectionLog.Reason.CONNECTION_COUNT,
                    client,
                    "the node has --max-connections " + limits.maxConnections());
            return false;
        }
        long nowNanos = System.nanoTime();
        RateLimit rateLimit = rateLimits.computeIfAbsent(
                client, key -> new RateLimit(limits.maxConnectionRate(), ServerLimits.BURST_DURATION, nowNanos));
        if (!rateLimit.tryAcquire(1, nowNanos)) {
            rejections.recordRejection(
                    RejectionLog.Reason.CONNECTION_RATE,
                    client,
                    "the address exceeds --max-connection-rate " + limits.maxConnectionRate());
            return false;
        }
        return true;
    }
}
