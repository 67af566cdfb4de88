package io.epochsink.tablesim.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Forwards requests to another shard over pooled connections. */
public final class PeerClient {
    private static final AttributeKey<CompletableFuture<Response>> PENDING_RESPONSE =
            AttributeKey.valueOf(PeerClient.class, "response");
    private static final int MAX_CONNECTIONS = 256;
    private static final int MAX_QUEUED_REQUESTS = 50_000;
    private static final int RESPONSE_TIMEOUT_SECONDS = 60;

    private final URI endpoint;
    private final ChannelPool pool;

    public PeerClient(URI endpoint, Threads threads) {
        this.endpoint = endpoint;
        Bootstrap bootstrap = new Bootstrap()
                .group(threads.getEventLoops())
                .channel(NioSocketChannel.class)
                .remoteAddress(endpoint.getHost(), endpoint.getPort());
        AbstractChannelPoolHandler initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                channel.pipeline()
                        .addLast(
                                new HttpClientCodec(HttpServer.createDecoderConfig(), false, false),
                                new HttpObjectAggregator(Integer.MAX_VALUE),
                                new ResponseReader());
            }
        };
        pool = new FixedChannelPool(bootstrap, initializer, MAX_CONNECTIONS, MAX_QUEUED_REQUESTS);
    }

    /** Returns the response of the shard, or status 503 if the shard does not respond. */
    public CompletableFuture<Response> forwardRequest(Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Future<Channel> acquisition = pool.acquire();
        acquisition.addListener(ignored -> {
            if (acquisition.isSuccess()) {
                sendRequest(acquisition.getNow(), request, response);
            } else {
                response.completeExceptionally(acquisition.cause());
            }
        });
        return response.exceptionally(
                failure -> Response.ofText(503, "Shard " + endpoint + " is unavailable: " + failure));
    }

    private void sendRequest(Channel channel, Request request, CompletableFuture<Response> response) {
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.getMethod()),
                request.getUri(),
                Unpooled.wrappedBuffer(request.getBody()));
        message.headers()
                .set(request.getHeaders())
                .remove(HttpHeaderNames.CONNECTION)
                .set(Request.FORWARDED_HEADER, "1");
        channel.attr(PENDING_RESPONSE).set(response);
        Future<?> timeout = channel.eventLoop()
                .schedule(
                        () -> channel.pipeline().fireExceptionCaught(new TimeoutException()),
                        RESPONSE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        var unused = response.whenComplete((result, failure) -> {
            timeout.cancel(false);
            var unusedRelease = pool.release(channel);
        });
        channel.writeAndFlush(message)
                .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE)
                .addListener(write -> {
                    if (!write.isSuccess()) {
                        response.completeExceptionally(write.cause());
                    }
                });
    }

    private static final class ResponseReader extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            Map<String, String> headers = new HashMap<>();
            message.headers().forEach(header -> headers.put(header.getKey(), header.getValue()));
            ByteBuffer body = ByteBuffer.wrap(ByteBufUtil.getBytes(message.content()));
            context.channel()
                    .attr(PENDING_RESPONSE)
                    .get()
                    .complete(new Response(message.status().code(), headers, body));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            CompletableFuture<Response> response =
                    context.channel().attr(PENDING_RESPONSE).get();
            if (response != null) {
                response.completeExceptionally(new ClosedChannelException());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var unused = context.close();
        }
    }
}
