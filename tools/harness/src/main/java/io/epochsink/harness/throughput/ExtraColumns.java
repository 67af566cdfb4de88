package io.epochsink.harness.throughput;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;

/** Widens the generator's events by columns of mixed types. Each value is missing from a fifth of the events. */
record ExtraColumns(int count) {
    private static final List<String> TYPES =
            List.of("string", "long", "double", "boolean", "timestamptz", "decimal(12,2)", "list<int>", "string");
    private static final List<String> CITIES = List.of("Leeds", "Zürich", "Kraków", "Den Haag", "\\\"unknown\\\"");

    void addColumns(ObjectNode columns) {
        for (int index = 0; index < count; index++) {
            columns.put(getName(index), TYPES.get(index % TYPES.size()));
        }
    }

    /** Returns {@code json}, which is one object, with the additional members. */
    byte[] addValues(byte[] json, long seed) {
        if (count == 0) {
            return json;
        }
        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder text = new StringBuilder(new String(json, 0, json.length - 1, StandardCharsets.UTF_8));
        for (int index = 0; index < count; index++) {
            if (random.nextInt(5) > 0) {
                text.append(",\"").append(getName(index)).append("\":").append(generateValue(index, random));
            }
        }
        return text.append('}').toString().getBytes(StandardCharsets.UTF_8);
    }

    private static String getName(int index) {
        return "attribute_" + index;
    }

    private static Object generateValue(int index, SplittableRandom random) {
        return switch (TYPES.get(index % TYPES.size())) {
            case "long" -> random.nextLong(1_000_000);
            case "double" -> random.nextDouble(180);
            case "boolean" -> random.nextBoolean();
            case "timestamptz" -> "\"" + Instant.ofEpochMilli(1_800_000_000_000L + random.nextInt()) + "\"";
            case "decimal(12,2)" -> random.nextInt(100_000) / 100.0;
            case "list<int>" -> random.ints(random.nextInt(4), 0, 1_000).boxed().toList();
            default -> "\"" + CITIES.get(random.nextInt(CITIES.size())) + "\"";
        };
    }
}
