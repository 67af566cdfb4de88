package io.epochsink.sources.options;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The options of the {@code kafka} source. Client properties may hold credentials, so they are given to each writer
 * process instead.
 *
 * @param bootstrapServers empty if the process's client properties name the brokers
 * @param groupId the consumer group to which saved offsets are mirrored; empty for {@code epochsink-JOB}
 * @param startsAtLatest whether the partitions that exist when the job first starts are read from their end
 * @param skipsTombstones whether a record with a null value is skipped; otherwise it is a bad record
 * @param skipsLostOffsets whether offsets that were deleted before they were read become one bad record; otherwise they
 *     stop the job
 */
public record KafkaOptions(
        String topic,
        Optional<String> bootstrapServers,
        Optional<String> groupId,
        boolean startsAtLatest,
        boolean skipsTombstones,
        boolean skipsLostOffsets)
        implements SourceOptions {
    private static final List<String> KEYS =
            List.of("topic", "bootstrap_servers", "group_id", "start_from", "on_tombstone", "on_lost_offsets");
    private static final Pattern TOPIC = Pattern.compile("[A-Za-z0-9._-]{1,249}");
    private static final Pattern SERVER = Pattern.compile("[A-Za-z0-9._%:\\[\\]-]+:\\d{1,5}");

    static KafkaOptions parseOptions(JsonNode options) {
        if (options.has("properties")) {
            throw new IllegalArgumentException("source.properties: a job file must not hold Kafka client properties;"
                    + " pass them to each writer process with --kafka-properties FILE");
        }
        OptionReader reader = new OptionReader("source", options, KEYS);
        String topic = reader.requireValue("topic", reader.readText("topic"));
        if (!TOPIC.matcher(topic).matches()) {
            throw reader.createError("topic", "expected a name matching " + TOPIC + ", found \"" + topic + "\"");
        }
        Optional<String> servers = reader.readText("bootstrap_servers");
        if (servers.isPresent() && !isServerList(servers.get())) {
            // The value is omitted because it may be a URL with a password.
            throw reader.createError("bootstrap_servers", "expected HOST:PORT[,HOST:PORT...]");
        }
        return new KafkaOptions(
                topic,
                servers,
                reader.readText("group_id"),
                reader.readChoice("start_from", List.of("earliest", "latest")).equals("latest"),
                reader.readChoice("on_tombstone", List.of("bad_record", "skip")).equals("skip"),
                reader.readChoice("on_lost_offsets", List.of("fail", "bad_record"))
                        .equals("bad_record"));
    }

    private static boolean isServerList(String text) {
        return List.of(text.split(",", -1)).stream()
                .allMatch(server -> SERVER.matcher(server.strip()).matches());
    }
}
