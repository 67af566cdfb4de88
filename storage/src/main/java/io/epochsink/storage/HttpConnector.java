package io.epochsink.storage;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import io.epochsink.runtime.DaemonThreads;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.group.ChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.group.DefaultChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpClientCodec;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SystemPropertyTlsKeyManagersProvider;

/**
 * Opens HTTP connections, and serves all of them on one I/O thread. It uses gRPC's copy of Netty, which every process
 * has loaded anyway, and whose native TLS does not depend on the JIT compiler. See journal/epoch-close.md.
 */
final class HttpConnector implements AutoCloseable {
    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(1, DaemonThreads.createFactory("s3-io"), NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final ChannelGroup channels = new DefaultChannelGroup(loop, /* stayClosed= */ true);
    private final Supplier<SslContext> tlsContext = Suppliers.memoize(HttpConnector::createTlsContext);
    private final Duration idleTimeout;
    private volatile boolean isClosed;

    /** A connection is closed after {@code idleTimeout} without a read or a write, whether or not a request is open. */
    HttpConnector(Duration idleTimeout) {
        this.idleTimeout = idleTimeout;
    }

    /** {@code tlsHost} is the name that the certificate must have, or null for plain HTTP. */
    CompletableFuture<HttpConnection> openConnection(InetSocketAddress address, @Nullable String tlsHost) {
        return startOperation(result -> {
            SslContext context = tlsHost == null ? null : tlsContext.get();
            Channel channel = new NioSocketChannel();
            HttpConnection connection = new HttpConnection(this, channel);
            SslHandler tls = context == null ? null : context.newHandler(channel.alloc(), tlsHost, address.getPort());
            ChannelFuture connecting = new Bootstrap()
                    .group(loop)
                    .channelFactory(() -> channel)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) S3Timeouts.CONNECT_TIMEOUT.toMillis())
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel unused) {
                            channel.pipeline()
                                    .addLast(
                                            new IdleStateHandler(0, 0, idleTimeout.toMillis(), TimeUnit.MILLISECONDS),
                                            new HttpClientCodec(),
                                            connection);
                            if (tls != null) {
                                channel.pipeline().addFirst(tls);
                            }
                        }
                    })
                    .connect(address);
            channels.add(channel);
            var unusedConnecting = connecting.addListener(connected -> {
                Future<?> ready = tls != null && connected.isSuccess() ? tls.handshakeFuture() : connected;
                var unusedReady = ready.addListener(done -> {
                    if (done.isSuccess()) {
                        result.complete(connection);
                    } else {
                        connection.close();
                        result.completeExceptionally(HttpConnection.convertFailure(done.cause()));
                    }
                });
            });
        });
    }

    /** Runs {@code operation} on the I/O thread, and returns the future that it is given to complete. */
    <T> CompletableFuture<T> startOperation(Consumer<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            loop.execute(() -> {
                try {
                    if (isClosed) {
                        throw new RejectedExecutionException("The storage is closed");
                    }
                    operation.accept(result);
                } catch (RuntimeException | Error e) {
                    result.completeExceptionally(HttpConnection.convertFailure(e));
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(new IOException("The storage is closed", e));
        }
        return result;
    }

    /** Closes all connections, which fails their requests. */
    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        // A loop that is told to shut down while it runs tasks can end without closing its channels.
        var unusedClose = channels.close();
        var unused = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** Takes the trust store and any client certificate from the same system properties as the AWS SDK. */
    private static SslContext createTlsContext() {
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        KeyManager[] keyManagers = SystemPropertyTlsKeyManagersProvider.create().keyManagers();
        if (keyManagers != null && keyManagers.length > 0) {
            builder.keyManager(keyManagers[0]);
        }
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new IllegalStateException("Cannot configure TLS for S3; check the javax.net.ssl properties", e);
        }
    }
}
