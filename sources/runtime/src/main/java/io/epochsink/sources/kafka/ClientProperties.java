package io.epochsink.sources.kafka;

import com.google.common.collect.Maps;
import io.epochsink.runtime.Secrets;
import io.epochsink.sources.options.CredentialRecipients;
import io.epochsink.sources.spi.SourceException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/** The user's Kafka client properties, combined with the defaults of the source. */
final class ClientProperties {
    /** The operating system then sizes the buffer to the connection's bandwidth and round trip. */
    private static final Map<String, String> DEFAULT_CONSUMER_SETTINGS =
            Map.of(ConsumerConfig.RECEIVE_BUFFER_CONFIG, "-1");

    /** A {@link FetchClient} joins no group, always reads committed records with their checksums, and never resets an offset. */
    private static final Set<String> IGNORED_CONSUMER_SETTINGS = Set.of(
            ConsumerConfig.GROUP_ID_CONFIG,
            ConsumerConfig.GROUP_INSTANCE_ID_CONFIG,
            ConsumerConfig.GROUP_PROTOCOL_CONFIG,
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
            ConsumerConfig.CHECK_CRCS_CONFIG,
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
            ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG);

    private static final Map<String, String> DEFAULT_SETTINGS =
            Map.of(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, "false");

    private final Map<String, String> userProperties;

    ClientProperties(Map<String, String> userProperties) {
        this.userProperties = Map.copyOf(userProperties);
        Secrets.registerProperties(userProperties);
        String jaasConfig = userProperties.get(SaslConfigs.SASL_JAAS_CONFIG);
        String protocol = userProperties.getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "");
        // A config provider's variable is resolved only when a client is created.
        if (jaasConfig != null
                && !jaasConfig.contains("${")
                && protocol.toUpperCase(Locale.ROOT).contains("SASL")) {
            try {
                JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(jaasConfig)))
                        .configurationEntries()
                        .forEach(entry ->
                                Secrets.registerProperties(Maps.transformValues(entry.getOptions(), String::valueOf)));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("--kafka-properties: " + KafkaErrors.describeCause(e));
            }
        }
    }

    /** Returns the job's brokers if it names any, and otherwise those of the process. */
    String resolveBootstrapServers(Optional<String> jobServers) {
        jobServers
                .flatMap(servers -> CredentialRecipients.findBrokerRefusal(userProperties, servers))
                .ifPresent(refusal -> {
                    throw new SourceException("The writer's " + refusal);
                });
        return jobServers
                .or(() -> Optional.ofNullable(userProperties.get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)))
                .orElseThrow(() -> new SourceException("No Kafka brokers are configured: set source.bootstrap_servers"
                        + " in the job file, or bootstrap.servers in the writer's --kafka-properties"));
    }

    Map<String, Object> createAdminConfig(String bootstrapServers) {
        Map<String, Object> config = new HashMap<>(DEFAULT_SETTINGS);
        config.putAll(userProperties);
        config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        return config;
    }

    Map<String, Object> createConsumerConfig(String bootstrapServers) {
        Map<String, Object> config = new HashMap<>(DEFAULT_CONSUMER_SETTINGS);
        config.putAll(createAdminConfig(bootstrapServers));
        config.keySet().removeAll(IGNORED_CONSUMER_SETTINGS);
        return config;
    }
}
