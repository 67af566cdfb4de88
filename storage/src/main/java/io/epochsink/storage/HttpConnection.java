package io.epochsink.storage;

import io.epochsink.storage.HttpEndpoint.Request;
import io.epochsink.storage.HttpEndpoint.Response;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFutureListener;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultLastHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpMethod;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpObject;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpStatusClass;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import io.grpc.netty.shaded.io.netty.handler.codec.http.LastHttpContent;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, with one exchange at a time. Its state is confined to the I/O thread. Errors close it. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** A body is written in parts, so that a large one is not copied and encrypted at once while others wait. */
    private static final int BODY_PART_BYTES = 128 << 10;

    private final HttpConnector connector;
    private final Channel channel;
    private @Nullable Exchange exchange;

    private static final class Exchange {
        final CompletableFuture<Response> result;
        final boolean isHead;
        boolean isRequestWritten;

        @Nullable
        HttpResponse head;

        ByteSink body = new ByteSink(0);

        Exchange(CompletableFuture<Response> result, boolean isHead) {
            this.result = result;
            this.isHead = isHead;
        }
    }

    HttpConnection(HttpConnector connector, Channel channel) {
        this.connector = connector;
        this.channel = channel;
    }

    /** Netty wraps the exceptions of its decoders, such as those of TLS, in unchecked ones. */
    static IOException convertFailure(Throwable failure) {
        if (failure instanceof IOException direct) {
            return direct;
        }
        return failure.getCause() instanceof IOException wrapped ? wrapped : new IOException(failure);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    void close() {
        if (channel.isOpen()) {
            var unused = channel.close();
        }
    }

    /** The future fails only with an {@link IOException}. */
    CompletableFuture<Response> sendRequest(Request request) {
        return connector.startOperation(result -> {
            byte[] body = request.body();
            HttpMethod method = HttpMethod.valueOf(request.method());
            HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, request.path());
            request.headers().forEach(head.headers()::add);
            if (body != null) {
                HttpUtil.setContentLength(head, body.length);
            }
            Exchange started = new Exchange(result, method.equals(HttpMethod.HEAD));
            exchange = started;
            var unused = channel.write(head).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            writeBody(started, body == null ? new byte[0] : body, 0);
        });
    }

    private void writeBody(Exchange current, byte[] body, int offset) {
        int length = Math.min(BODY_PART_BYTES, body.length - offset);
        boolean isLast = offset + length == body.length;
        ByteBuf part = Unpooled.wrappedBuffer(body, offset, length);
        var unused = channel.writeAndFlush(isLast ? new DefaultLastHttpContent(part) : new DefaultHttpContent(part))
                .addListener(written -> {
                    if (!written.isSuccess()) {
                        failExchange(written.cause());
                    } else if (isLast) {
                        current.isRequestWritten = true;
                    } else {
                        writeBody(current, body, offset + length);
                    }
                });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        Exchange current = exchange;
        if (current == null || message.decoderResult().isFailure()) {
            throw new IOException(
                    "The server sent an invalid HTTP response",
                    message.decoderResult().cause());
        }
        if (message instanceof HttpResponse head && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            current.head = head;
            // The response to HEAD announces a length, but has no body.
            current.body = new ByteSink(current.isHead ? 0 : Math.toIntExact(HttpUtil.getContentLength(head, 0L)));
        }
        if (message instanceof HttpContent content && current.head != null) {
            int length = content.content().readableBytes();
            int start = current.body.allocate(length);
            content.content().readBytes(current.body.getArray(), start, length);
            if (content instanceof LastHttpContent) {
                finishExchange(current, current.head);
            }
        }
    }

    private void finishExchange(Exchange current, HttpResponse head) {
        exchange = null;
        // A server can refuse a request before it has read the body.
        if (!current.isRequestWritten || !HttpUtil.isKeepAlive(head)) {
            close();
        }
        ByteSink body = current.body;
        long contentLength = HttpUtil.getContentLength(head, -1L);
        current.result.complete(new Response(
                head.status().code(),
                body.getSize() == body.getArray().length ? body.getArray() : body.toByteArray(),
                contentLength < 0 ? OptionalLong.empty() : OptionalLong.of(contentLength)));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            failExchange(new SocketTimeoutException("Read or write timed out"));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failExchange(new IOException("The connection was closed before the end of the response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        failExchange(failure);
    }

    private void failExchange(Throwable failure) {
        Exchange current = exchange;
        exchange = null;
        close();
        if (current != null) {
            current.result.completeExceptionally(convertFailure(failure));
        }
    }
}
