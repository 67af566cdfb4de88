package io.epochsink.sources.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.SourceSpec;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventModelTest {
    private static final Instant START = Instant.parse("2027-01-07T23:59:55Z");
    private static final String BURST = """
            "slices": 50, "events_per_second": 1000, "duration": "10s", "rate_changes": [
              {"at": "2s", "events_per_second": 5000},
              {"at": "4s", "events_per_second": 0},
              {"at": "7s", "events_per_second": 2000}]""";

    @Test
    void followsTheRateScheduleAndEnds() {
        EventModel model = createModel("job", BURST);
        assertThat(countEvents(model, 0)).isZero();
        assertThat(countEvents(model, 2)).isBetween(1_950L, 2_050L);
        assertThat(countEvents(model, 4)).isBetween(11_950L, 12_050L);
        assertThat(countEvents(model, 6)).isEqualTo(countEvents(model, 4));
        assertThat(countEvents(model, 10)).isBetween(17_950L, 18_050L).isEqualTo(countEvents(model, 1_000));
        long endOffset = model.countDueEvents(3, EventModel.NEVER);
        assertThatThrownBy(() -> model.createEvent(3, endOffset)).hasMessageContaining("slice 3 ends before it");
    }

    @Test
    void countsExactlyTheEventsThatAreScheduled() {
        EventModel model = createModel("job", BURST);
        streamEvents(model).forEach(event -> {
            assertThat(model.countDueEvents(event.slice(), event.eventTimeMicros()))
                    .isGreaterThan(event.sourceOffset());
            assertThat(model.countDueEvents(event.slice(), event.eventTimeMicros() - 1))
                    .isLessThanOrEqualTo(event.sourceOffset());
        });
    }

    @Test
    void dependsOnlyOnTheJobNameAndOptions() {
        Event event = createModel("job", BURST).createEvent(1, 2);
        assertThat(createModel("job", BURST).createEvent(1, 2)).isEqualTo(event);
        assertThat(createModel("other", BURST).createEvent(1, 2).payload()).isNotEqualTo(event.payload());
        assertThat(createModel("job", BURST + ", \"seed\": 1").createEvent(1, 2).payload())
                .isNotEqualTo(event.payload());
    }

    @Test
    void givesHotKeysTheirShareAndKeepsEachKeyInOneSlice() {
        List<Event> events = streamEvents(createModel("job", BURST + ", \"hot_keys\": 1, \"hot_key_fraction\": 0.5"))
                .toList();
        Map<String, List<Event>> eventsByKey = events.stream().collect(Collectors.groupingBy(Event::entityId));
        assertThat(eventsByKey.values().stream().mapToInt(List::size).max().orElseThrow())
                .isBetween(8_700, 9_300);
        assertThat(eventsByKey.values())
                .allMatch(group -> group.stream().map(Event::slice).distinct().count() == 1);
        assertThat(events.stream().map(Event::eventId).distinct().count()).isEqualTo(events.size());
    }

    @Test
    void sendsAllTrafficToTheOnlyActiveSlice() {
        EventModel model = createModel("job", BURST + ", \"idle_slices\": 49");
        assertThat(streamEvents(model).map(Event::slice).distinct()).hasSize(1);
        assertThat(countEvents(model, 10)).isBetween(17_999L, 18_001L);
    }

    @Test
    void encodesEveryColumnAsJson() throws IOException {
        EventModel model = createModel("job", BURST + ", \"payload_bytes\": 100, \"bad_record_fraction\": 0.1");
        ObjectMapper mapper = new ObjectMapper();
        int badRecordCount = 0;
        for (Event event : streamEvents(model).toList()) {
            JsonNode json = mapper.readTree(model.encodeJson(event.slice(), event.sourceOffset()));
            if (model.isBadRecord(event.slice(), event.sourceOffset())) {
                assertThat(json.get("amount_cents").isTextual()).isTrue();
                badRecordCount++;
                continue;
            }
            assertThat(json.properties().stream().map(Map.Entry::getKey).toList())
                    .isEqualTo(EventModel.COLUMNS.stream().map(Column::getName).toList());
            assertThat(parseEvent(json)).isEqualTo(event);
            assertThat(event.payload()).hasSize(100);
        }
        assertThat(badRecordCount).isBetween(1_600, 2_000);
    }

    private static Event parseEvent(JsonNode json) {
        return new Event(
                json.get("event_id").textValue(),
                json.get("job").textValue(),
                json.get("slice").intValue(),
                json.get("source_offset").longValue(),
                convertToMicros(Instant.parse(json.get("event_time").textValue())),
                json.get("event_type").textValue(),
                json.get("entity_id").textValue(),
                json.get("amount_cents").longValue(),
                json.get("distance_km").doubleValue(),
                json.get("payload").textValue());
    }

    @Test
    void drawsPayloadLengthsWithTheGivenMedianAndTail() {
        EventModel model = createModel("job", """
        "slices": 4, "events_per_second": 50000, "duration": "1s", "payload_bytes": 500, "payload_bytes_p99": 8000""");

        int[] lengths = streamEvents(model)
                .mapToInt(event -> event.payload().length())
                .sorted()
                .toArray();

        assertThat(lengths[lengths.length / 2]).isBetween(480, 520);
        assertThat(lengths[lengths.length * 99 / 100]).isBetween(7_300, 8_700);
    }

    @Test
    void datesLateEventsBeforeTheirArrival() {
        EventModel model = createModel("job", """
        "slices": 4, "events_per_second": 20000, "duration": "1s", "late_event_fraction": 0.1, "max_lateness": "10h\"""");

        var latenessMinutes = streamEvents(model)
                .mapToLong(event ->
                        model.getScheduledMicros(event.slice(), event.sourceOffset()) - event.eventTimeMicros())
                .filter(micros -> micros != 0)
                .map(micros -> micros / 60_000_000)
                .summaryStatistics();

        assertThat(latenessMinutes.getCount()).isBetween(1_850L, 2_150L);
        assertThat(latenessMinutes.getMin()).isBetween(0L, 5L);
        assertThat(latenessMinutes.getMax()).isBetween(595L, 599L);
    }

    private static EventModel createModel(String jobName, String options) {
        return EventModel.fromSpec(JobSpec.newBuilder()
                .setName(jobName)
                .setSource(SourceSpec.newBuilder()
                        .setType("generator")
                        .setOptionsJson("{\"start_time\": \"" + START + "\", " + options + "}"))
                .build());
    }

    private static Stream<Event> streamEvents(EventModel model) {
        return IntStream.range(0, model.getOptions().sliceCount())
                .boxed()
                .flatMap(slice -> LongStream.range(0, model.countDueEvents(slice, EventModel.NEVER))
                        .mapToObj(offset -> model.createEvent(slice, offset)));
    }

    private static long countEvents(EventModel model, int elapsedSeconds) {
        return IntStream.range(0, model.getOptions().sliceCount())
                .mapToLong(slice -> model.countDueEvents(slice, convertToMicros(START.plusSeconds(elapsedSeconds))))
                .sum();
    }

    private static long convertToMicros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
