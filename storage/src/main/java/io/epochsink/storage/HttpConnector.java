package io.epochsink.storage;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.hc.core5.concurrent.FutureCallback;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.bootstrap.AsyncRequesterBootstrap;
import org.apache.hc.core5.http.impl.bootstrap.HttpAsyncRequester;
import org.apache.hc.core5.http.nio.AsyncClientEndpoint;
import org.apache.hc.core5.http.nio.ssl.BasicClientTlsStrategy;
import org.apache.hc.core5.http.protocol.HttpProcessorBuilder;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.reactor.IOReactorConfig;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

final class HttpConnector implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 << 10;
    private final HttpAsyncRequester requester;

    HttpConnector(Duration idleTimeout) {
        requester = AsyncRequesterBootstrap.bootstrap()
                .setIOReactorConfig(IOReactorConfig.custom()
                        .setIoThreadCount(1)
                        .setTcpNoDelay(true)
                        .setSoTimeout(Timeout.of(idleTimeout))
                        .build())
                .setHttp1Config(Http1Config.custom()
                        .setBufferSize(BUFFER_BYTES)
                        .setChunkSizeHint(BUFFER_BYTES)
                        .build())
                .setHttpProcessor(HttpProcessorBuilder.create().build())
                .setTlsStrategy(new BasicClientTlsStrategy())
                .setDefaultMaxPerRoute(Integer.MAX_VALUE)
                .setMaxTotal(Integer.MAX_VALUE)
                .create();
        requester.start();
    }

    CompletableFuture<HttpConnection> openConnection(InetSocketAddress address, @Nullable String tlsHost) {
        CompletableFuture<HttpConnection> result = new CompletableFuture<>();
        var unused = requester.connect(
                new HttpHost(
                        tlsHost != null ? "https" : "http",
                        address.getAddress(),
                        tlsHost != null ? tlsHost : address.getHostString(),
                        address.getPort()),
                Timeout.of(S3Timeouts.CONNECT_TIMEOUT),
                null,
                new FutureCallback<>() {
                    @Override
                    public void completed(AsyncClientEndpoint endpoint) {
                        result.complete(new HttpConnection(endpoint));
                    }

                    @Override
                    public void failed(Exception failure) {
                        result.completeExceptionally(failure);
                    }

                    @Override
                    public void cancelled() {
                        failed(new IOException("The connection attempt was cancelled"));
                    }
                });
        return result;
    }

    @Override
    public void close() {
        requester.close(CloseMode.IMMEDIATE);
    }
}
