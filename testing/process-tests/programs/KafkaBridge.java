import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Reads one JSON request per line, and prints "REPLY " and one JSON object for each. */
public final class KafkaBridge {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Map<String, KafkaProducer<byte[], byte[]>> PRODUCERS = new HashMap<>();

    public static void main(String[] arguments) throws Exception {
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
            Map<String, Object> reply = new HashMap<>();
            try {
                reply.put("result", handleRequest(MAPPER.readTree(line)));
            } catch (Exception e) {
                reply.put("error", e.toString());
            }
            System.out.println("REPLY " + MAPPER.writeValueAsString(reply));
        }
        System.exit(0);
    }

    private static Object handleRequest(JsonNode request) throws Exception {
        String command = request.get("command").asText();
        String servers = request.get("servers").asText();
        var partition = new TopicPartition(request.path("topic").asText(), request.path("partition").asInt());
        if (command.equals("open_producer")) {
            openProducer(request.path("producer").asText(), servers, readSettings(request));
            return null;
        }
        if (command.equals("send_records")) {
            return sendRecords(request, partition);
        }
        // Each request has a new client, since one keeps asking the broker to which it is connected, even a stale one.
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
            return runAdminCommand(admin, command, request, partition);
        }
    }

    private static Object runAdminCommand(Admin admin, String command, JsonNode request, TopicPartition partition)
            throws Exception {
        String topic = partition.topic();
        return switch (command) {
            case "count_brokers" -> admin.describeCluster().nodes().get().size();
            case "create_topic" -> {
                Map<Integer, List<Integer>> replicas = new HashMap<>();
                for (JsonNode ids : request.get("replicas")) {
                    replicas.put(replicas.size(), List.of(MAPPER.convertValue(ids, Integer[].class)));
                }
                yield admin.createTopics(List.of(new NewTopic(topic, replicas).configs(readSettings(request))))
                        .all()
                        .get();
            }
            case "add_partitions" ->
                admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(request.get("count").asInt())))
                        .all()
                        .get();
            case "get_offset" ->
                admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition).get().offset();
            default -> throw new IllegalArgumentException("Unknown command " + command);
        };
    }

    private static Map<String, String> readSettings(JsonNode request) {
        Map<String, String> settings = new HashMap<>();
        request.path("settings").properties().forEach(entry -> settings.put(entry.getKey(), entry.getValue().asText()));
        return settings;
    }

    /** Replaces the producer {@code name}. One with a transactional id begins a transaction. */
    private static void openProducer(String name, String servers, Map<String, String> settings) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", servers);
        var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        var previous = PRODUCERS.put(name, producer);
        if (previous != null) {
            previous.close(Duration.ZERO);
        }
        if (settings.containsKey("transactional.id")) {
            producer.initTransactions();
            producer.beginTransaction();
        }
    }

    /** Sends each record {@code copy_count} times, with {@code header_count} empty headers and {@code headers}, and returns the offsets. */
    private static List<Long> sendRecords(JsonNode request, TopicPartition partition) throws Exception {
        var producer = PRODUCERS.get(request.path("producer").asText());
        List<Header> headers = new ArrayList<>(
                Collections.nCopies(request.path("header_count").asInt(), new RecordHeader("", new byte[0])));
        request.path("headers")
                .forEachEntry((name, value) -> headers.add(new RecordHeader(name, decodeBytes(value))));
        List<Future<RecordMetadata>> futures = new ArrayList<>();
        for (JsonNode record : request.get("records")) {
            byte[] key = decodeBytes(record.get("key"));
            byte[] value = decodeBytes(record.get("value"));
            for (int copy = 0; copy < request.path("copy_count").asInt(1); copy++) {
                Long timestamp = request.has("timestamp_ms") ? request.get("timestamp_ms").asLong() : null;
                futures.add(producer.send(new ProducerRecord<>(
                        partition.topic(), partition.partition(), timestamp, key, value, headers)));
            }
        }
        producer.flush();
        List<Long> offsets = new ArrayList<>();
        for (Future<RecordMetadata> future : futures) {
            offsets.add(future.get().offset());
        }
        return offsets;
    }

    private static byte[] decodeBytes(JsonNode text) {
        return text.isNull() ? null : Base64.getDecoder().decode(text.asText());
    }
}
