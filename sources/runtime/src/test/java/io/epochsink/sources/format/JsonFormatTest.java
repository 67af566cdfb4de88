package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonFormatTest {
    @TempDir
    Path directory;

    @Test
    void mapsPathsAndNamesWithoutDroppingAValue() throws IOException {
        FormatFixture fixture = new FormatFixture(
                directory,
                Map.of(
                        "mapping",
                        Map.of("id", "value.parcelId", "city", "value.to.address.city", "grams", "value.size.grams")),
                "id decimal(30,0)",
                "city string",
                "grams int",
                "size struct<height: int>",
                "tags list<string>");

        FormatFixture.Result result = fixture.stageValues(
                """
                \uFEFF{"parcelId": 123456789012345678901 , "to": {"address": {"city": "Z\\u00fcrich"}}, "tags": ["}"], "new": null}
                \0\0\0\0\7{"size": {"grams": 5, "height": 2}, "to": null, "parcelId": 1}
                {"to": {"name": "lost"}}
                {"id": 5}
                {"parcelId": 1} {}
                """.lines().map(line -> line.getBytes(UTF_8)).toList());

        assertThat(result.rows())
                .containsExactly(
                        Map.of("id", new BigDecimal("123456789012345678901"), "city", "Zürich", "tags", List.of("}")),
                        Map.of("grams", 5, "size", Map.of("height", 2), "id", BigDecimal.ONE));
        assertThat(result.reasons().get(2L)).contains("no field \"to.name\"");
        assertThat(result.reasons()).containsOnlyKeys(2L, 3L, 4L);
    }

    @Test
    void mapsKafkasMetadataAndKeepsOnlyTheValueOfADeadLetter() throws IOException {
        FormatFixture fixture = new FormatFixture(
                directory,
                Map.of(
                        "mapping",
                        Map.of(
                                "k",
                                "key",
                                "h",
                                "header.trace.id",
                                "absent",
                                "header.other",
                                "at",
                                "timestamp",
                                "t",
                                "topic",
                                "p",
                                "partition",
                                "o",
                                "offset")),
                "n int",
                "k long",
                "h string",
                "absent string",
                "at timestamptz",
                "t string",
                "p int",
                "o long");

        FormatFixture.Result result = fixture.stageRecords(Stream.of("{\"n\": 1}", "{")
                .map(value -> new ConsumerRecord<>(
                        "parcels",
                        3,
                        9,
                        1_500,
                        TimestampType.CREATE_TIME,
                        0,
                        0,
                        UTF_8.encode("42"),
                        UTF_8.encode(value),
                        new RecordHeaders().add("trace.id", "abc".getBytes(UTF_8)),
                        Optional.empty()))
                .toList());

        assertThat(result.rows())
                .containsExactly(Map.of(
                        "n",
                        1,
                        "k",
                        42L,
                        "h",
                        "abc",
                        "at",
                        OffsetDateTime.parse("1970-01-01T00:00:01.5Z"),
                        "t",
                        "parcels",
                        "p",
                        3,
                        "o",
                        9L));
        assertThat(result.rawValues()).isEqualTo(Map.of(1L, UTF_8.encode("{")));
    }

    @Test
    void derivesColumnsFromARegisteredJsonSchema() throws IOException {
        try (FakeRegistry registry = new FakeRegistry(true)) {
            registry.registerSchema(
                    "size.json", "JSON", "{\"properties\": {\"grams\": {\"type\": [\"integer\", \"null\"]}}}");
            registry.registerSchema("parcels-value", "JSON", """
                    {"type": "object", "$defs": {"time": {"type": "string", "format": "date-time"}}, "properties": {
                      "at": {"oneOf": [{"type": "null"}, {"$ref": "#/$defs/time"}]},
                      "sizes": {"type": "array", "items": {"$ref": "size.json"}},
                      "rates": {"type": "object", "additionalProperties": {"type": "number"}},
                      "parent": {"$ref": "#"}}}
                    """, "size.json");
            assertThat(new FormatFixture(directory, Map.of("schema_registry_url", registry.getUrl())).listColumns())
                    .containsExactly(
                            "at timestamptz",
                            "sizes list<struct<grams: long>>",
                            "rates map<string, double>",
                            "parent string");
        }
    }

    @Test
    void infersTheTypesOfNewKeysUpToTheColumnLimit() throws IOException {
        FormatFixture fixture = new FormatFixture(directory, Map.of(), "id long");
        fixture.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        fixture.stageValues(
                "{\"ID\": 1, \"none\": null, \"stops\": [{\"km\": 1}, {\"km\": 1.5, \"late\": true}]}".getBytes(UTF_8),
                "{\"_file\": 1}".getBytes(UTF_8));
        assertThat(fixture.table.listLeafColumns())
                .containsExactlyInAnyOrder("id long", "stops.element.km double", "stops.element.late boolean");

        String wide = IntStream.range(0, 1_000)
                .mapToObj(index -> "\"k" + index + "\": 1")
                .collect(Collectors.joining(",", "{", "}"));
        assertThat(fixture.stageValues(List.of(wide.getBytes(UTF_8))).reasons().get(0L))
                .contains("no field \"k0\"");
    }
}
