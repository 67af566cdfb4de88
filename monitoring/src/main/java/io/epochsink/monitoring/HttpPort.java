package io.epochsink.monitoring;

import io.epochsink.protocol.security.Peer;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.runtime.EvictableConnections;
import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelFutureListener;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.ChannelInputShutdownEvent;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.FullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpDecoderConfig;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpObject;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponseStatus;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpServerCodec;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one HTTP request on each connection. A connection has no thread until its request is complete, and idle ones are
 * evicted, so that no client can keep a probe waiting. The JDK's server permits neither.
 */
final class HttpPort implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
    private static final int MAX_THREAD_COUNT = 256;
    /** A browser sends the cookies of every service on the host, which can exceed Netty's default of 8 KiB. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

    private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    /** It runs on a thread of its own, and may block. */
    interface Handler {
        HttpResponse handleRequest(String method, String uri, Peer peer);
    }

    private final EventLoopGroup networkThread =
            new MultiThreadIoEventLoopGroup(1, DaemonThreads.createFactory("http-network"), NioIoHandler.newFactory());
    private final ExecutorService executor = new ThreadPoolExecutor(
            0, MAX_THREAD_COUNT, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), DaemonThreads.createFactory("http"));
    private final EvictableConnections idleConnections = new EvictableConnections("HTTP connections without a request");
    private final EvictableConnections activeConnections =
            new EvictableConnections("HTTP connections with an unread response");
    private final Optional<SSLContext> tlsContext;
    private final Handler handler;
    private int port;

    HttpPort(Optional<SSLContext> tlsContext, Handler handler) {
        this.tlsContext = tlsContext;
        this.handler = handler;
    }

    void bind(InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(networkThread)
                .channel(NioServerSocketChannel.class)
                // A client may shut down its output after the request.
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        tlsContext.ifPresent(context -> channel.pipeline().addLast(createTlsHandler(context)));
                        channel.pipeline().addLast(createCodec(), new Exchange(channel));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(binding.cause().getMessage(), binding.cause());
        }
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    int getPort() {
        return port;
    }

    long getEvictionCount() {
        return idleConnections.getEvictionCount() + activeConnections.getEvictionCount();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // awaitUninterruptibly returns its receiver.
    public void close() {
        networkThread.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        executor.shutdownNow();
    }

    private static HttpServerCodec createCodec() {
        return new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES));
    }

    private static SslHandler createTlsHandler(SSLContext context) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setWantClientAuth(true);
        return new SslHandler(engine);
    }

    private static FullHttpResponse encodeResponse(HttpResponse response) {
        byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
        // The codec omits the body of a response to HEAD.
        FullHttpResponse encoded = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.statusCode()), Unpooled.wrappedBuffer(body));
        encoded.headers()
                .set("Content-Type", response.contentType())
                .set("Content-Length", body.length)
                .set("Connection", "close")
                // The status page takes the coordinator's time from it.
                .set("Date", DATE_FORMAT.format(Instant.now()))
                .set("Allow", "GET, HEAD")
                .set("Cache-Control", "no-store")
                .set("X-Content-Type-Options", "nosniff")
                .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
        return encoded;
    }

    /** One connection. A failed write or close needs no handling, since the timeout closes the channel. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
        private final Channel channel;
        private final InetSocketAddress client;
        private Future<?> timeout;
        private boolean hasRequest;

        Exchange(SocketChannel channel) {
            this.channel = channel;
            client = channel.remoteAddress();
            timeout = scheduleClose(channel, REQUEST_TIMEOUT);
            idleConnections.addConnection(client, () -> closeSocket(channel));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (hasRequest || !(message instanceof HttpRequest request)) {
                return;
            }
            hasRequest = true;
            timeout.cancel(false);
            timeout = scheduleClose(channel, RESPONSE_TIMEOUT);
            idleConnections.removeConnection(client);
            activeConnections.addConnection(client, () -> closeSocket(channel));
            if (request.decoderResult().isFailure()) {
                sendResponse(HttpResponse.ofText(HttpURLConnection.HTTP_BAD_REQUEST, "the request is malformed"));
                return;
            }
            SslHandler tls = context.pipeline().get(SslHandler.class);
            Peer peer =
                    tls == null ? Peer.PLAINTEXT : Peer.fromSession(tls.engine().getSession());
            executor.execute(
                    () -> sendResponse(handler.handleRequest(request.method().name(), request.uri(), peer)));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
                closeSocket(channel);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            timeout.cancel(false);
            idleConnections.removeConnection(client);
            activeConnections.removeConnection(client);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            LOG.debug("The HTTP connection of {} has failed", client, error);
            context.close();
        }

        private void sendResponse(HttpResponse response) {
            channel.writeAndFlush(encodeResponse(response)).addListener(ChannelFutureListener.CLOSE);
        }

        private static Future<?> scheduleClose(Channel channel, Duration delay) {
            return channel.eventLoop().schedule(() -> closeSocket(channel), delay.toMillis(), TimeUnit.MILLISECONDS);
        }

        /** It bypasses the TLS handler, which would wait for the client to read. */
        private static void closeSocket(Channel channel) {
            channel.unsafe().close(channel.newPromise());
        }
    }
}
