package io.epochsink.sources.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.PlaintextTransportLayer;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Builds channels that read a response in chunks. The JDK reads into a heap buffer through a direct one of the same size,
 * which it keeps for each thread. A TLS connection already reads one small record at a time.
 */
final class ChunkedChannels {
    private static final int CHUNK_BYTES = 256 << 10;

    private ChunkedChannels() {}

    static ChannelBuilder createBuilder(AbstractConfig config, LogContext logContext) {
        SecurityProtocol protocol =
                SecurityProtocol.forName(config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG));
        if (protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL) {
            return ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext);
        }
        // A login callback handler can have properties that Kafka does not define.
        Map<String, Object> settings = new HashMap<>(config.originals());
        settings.putAll(config.values());
        ChannelBuilder builder = protocol == SecurityProtocol.PLAINTEXT
                ? new PlaintextBuilder()
                : new SaslBuilder(
                        config.getString(SaslConfigs.SASL_MECHANISM),
                        JaasContext.loadClientContext(settings),
                        logContext);
        builder.configure(settings);
        return builder;
    }

    private static final class PlaintextBuilder extends PlaintextChannelBuilder {
        PlaintextBuilder() {
            super(/* listenerName= */ null);
        }

        @Override
        protected PlaintextTransportLayer buildTransportLayer(SelectionKey key) {
            return new ChunkedTransportLayer(key);
        }
    }

    private static final class SaslBuilder extends SaslChannelBuilder {
        /** The null arguments are for brokers. */
        SaslBuilder(String mechanism, JaasContext context, LogContext logContext) {
            super(
                    ConnectionMode.CLIENT,
                    Map.of(mechanism, context),
                    SecurityProtocol.SASL_PLAINTEXT,
                    null,
                    false,
                    mechanism,
                    null,
                    null,
                    null,
                    Time.SYSTEM,
                    logContext,
                    null);
        }

        @Override
        protected TransportLayer buildTransportLayer(
                String id, SelectionKey key, SocketChannel channel, ChannelMetadataRegistry registry) {
            return new ChunkedTransportLayer(key);
        }
    }

    private static final class ChunkedTransportLayer extends PlaintextTransportLayer {
        ChunkedTransportLayer(SelectionKey key) {
            super(key);
        }

        @Override
        public int read(ByteBuffer target) throws IOException {
            int limit = target.limit();
            int totalBytes = 0;
            try {
                int chunkBytes;
                do {
                    target.limit(target.position() + Math.min(CHUNK_BYTES, limit - target.position()));
                    chunkBytes = super.read(target);
                    totalBytes += Math.max(0, chunkBytes);
                } while (chunkBytes == CHUNK_BYTES && target.position() < limit);
                return totalBytes > 0 ? totalBytes : chunkBytes;
            } finally {
                target.limit(limit);
            }
        }
    }
}
