package io.epochsink.storage;

import com.google.common.primitives.Longs;
import io.epochsink.storage.HttpEndpoint.Request;
import io.epochsink.storage.HttpEndpoint.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.hc.core5.http.EntityDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.impl.BasicEntityDetails;
import org.apache.hc.core5.http.message.BasicHttpRequest;
import org.apache.hc.core5.http.nio.AsyncClientEndpoint;
import org.apache.hc.core5.http.nio.AsyncClientExchangeHandler;
import org.apache.hc.core5.http.nio.CapacityChannel;
import org.apache.hc.core5.http.nio.DataStreamChannel;
import org.apache.hc.core5.http.nio.RequestChannel;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.jspecify.annotations.Nullable;

final class HttpConnection {
    private final AsyncClientEndpoint endpoint;

    HttpConnection(AsyncClientEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    boolean isOpen() {
        return endpoint.isConnected();
    }

    void close() {
        endpoint.releaseAndDiscard();
    }

    CompletableFuture<Response> sendRequest(Request request) {
        Exchange exchange = new Exchange(request);
        endpoint.execute(exchange, HttpCoreContext.create());
        return exchange.result;
    }

    private static final class Exchange implements AsyncClientExchangeHandler {
        final CompletableFuture<Response> result = new CompletableFuture<>();
        private final Request request;
        private final ByteBuffer unsent;
        private final ByteSink received = new ByteSink(0);
        private int status;
        private OptionalLong contentLength = OptionalLong.empty();

        Exchange(Request request) {
            this.request = request;
            unsent = ByteBuffer.wrap(request.body() == null ? new byte[0] : request.body());
        }

        @Override
        public void produceRequest(RequestChannel channel, HttpContext context) throws HttpException, IOException {
            HttpRequest message = new BasicHttpRequest(request.method(), (String) null, null, request.path());
            request.headers().forEach(message::addHeader);
            if (request.body() != null) {
                message.addHeader("content-length", Integer.toString(unsent.remaining()));
            }
            channel.sendRequest(
                    message, request.body() == null ? null : new BasicEntityDetails(unsent.remaining(), null), context);
        }

        @Override
        public int available() {
            return unsent.remaining();
        }

        @Override
        public void produce(DataStreamChannel channel) throws IOException {
            channel.write(unsent);
            if (!unsent.hasRemaining()) {
                channel.endStream();
            }
        }

        @Override
        public void consumeInformation(HttpResponse response, HttpContext context) {}

        @Override
        public void consumeResponse(HttpResponse response, @Nullable EntityDetails entity, HttpContext context) {
            status = response.getCode();
            Header header = response.getFirstHeader("content-length");
            Long length = header == null ? null : Longs.tryParse(header.getValue());
            contentLength = length == null ? OptionalLong.empty() : OptionalLong.of(length);
            if (entity == null) {
                streamEnd(List.of());
            }
        }

        @Override
        public void updateCapacity(CapacityChannel channel) throws IOException {
            channel.update(Integer.MAX_VALUE);
        }

        @Override
        public void consume(ByteBuffer source) {
            int count = source.remaining();
            int start = received.allocate(count);
            source.get(received.getArray(), start, count);
        }

        @Override
        public void streamEnd(List<? extends Header> trailers) {
            result.complete(new Response(status, received.toByteArray(), contentLength));
        }

        @Override
        public void failed(Exception failure) {
            result.completeExceptionally(failure);
        }

        @Override
        public void cancel() {
            failed(new IOException("The connection was closed before the request was sent"));
        }

        @Override
        public void releaseResources() {}
    }
}
