package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.PathEvidence;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a writer reports of the path of a mapping. */
class FoundMappingTest extends RegistryTest {
    private static final String NULLABLE_RECORD = """
            {'name': 'id', 'type': 'long'},
            {'name': 'before', 'type': ['null', {'type': 'record', 'name': 'Row', 'fields': [{'name': 'cents', 'type': 'long'}]}]}""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            amount             | value.cents        | {'cents': 5}                                  | [FOUND 1]
            amount             | value.cents        | {'cents': null}                               | [FOUND 1]
            amount             | value.cents        | {'cnets': 5}                                  | []
            amount             | value.cents        | {'amount': null}                              | []
            amount             | value.before.cents | {'before': null}                              | [HIDDEN 1]
            amount             | value.before.cents | {'before': {'cents': null}}                   | [FOUND 1]
            amount             | value.before.cents | {'before': {'cnets': 5}}                      | [REFUTED 1]
            amount             | value.before.cents | {'before': null};{'before': {'cnets': 5}}     | [HIDDEN 1, REFUTED 1]
            amount             | value.before.cents | {'before': {}};{'before': {'cents': 5}}       | [FOUND 1]
            amount             | value.a.b.cents    | {'a': {'b': null}};{'a': {}}                  | [HIDDEN 1]
            amount             | value.a.b.cents    | {'a': null};{'a': {'bb': {'cents': 5}}}       | [HIDDEN 2, REFUTED 2]
            amount             | value.a.b.cents    | {'a': {}}                                     | [REFUTED 2]
            amount             | value.price.cents  | {'price': null};{'price': 1}                  | [HIDDEN 1, REFUTED 1]
            amount             | value.id.cents     | {'id': null};{'id': 1}                        | [HIDDEN 1, REFUTED 1]
            amount             | value.price.cents  | {'price': null};{'price': [{'cents': 1}]}     | [HIDDEN 1, REFUTED 1]
            amount             | value.price.cents  | {'price': null};{'price': []}                 | [HIDDEN 1]
            amount             | value.price.cents  | {'price': []}                                 | [HIDDEN 1]
            amount             | value.price.cnets  | {'price': null};{'price.cents': 1}            | [HIDDEN 1, REFUTED 1]
            amount             | value.price.cents  | {'price.tax': 1};{'price.cents': 1}           | [FOUND 1]
            amount             | value.price.cents  | {'price': null};{'prices.cents': 1}           | [HIDDEN 1]
            amount             | value.a.b.cents    | {'a.b': null};{'a.c': 1}                      | [HIDDEN 1]
            amount             | value.a.b.cnets    | {'a.b': null};{'a': {'b.cents': 1}}           | [HIDDEN 1, REFUTED 1]
            stops.element.town | value.stops.city   | {'stops': []}                                 | [HIDDEN 1]
            stops.element.town | value.stops.city   | {'stops': [null]}                             | [HIDDEN 1]
            stops.element.town | value.stops.city   | {'stops': []};{'stops': [{'ctiy': 'Bern'}]}   | [HIDDEN 1, REFUTED 1]
            amount             | header.amount      | {}                                            | []
            amount             | key.id             | {}                                            | [HIDDEN 1]
            """)
    void jsonRecordsShowWhetherThePathExists(String column, String path, String records, String expectedEvidence)
            throws IOException {
        FormatFixture job =
                createJob("json", Map.of(column, path), "id long", "amount long", "stops list<struct<town: string>>");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);

        assertThat(job.stageValues(encodeLines(records.replace(';', '\n'))).reasons())
                .isEmpty();
        assertThat(listEvidence(job)).hasToString(expectedEvidence);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'before': {'cents': 'n/a'}}", "{'before': {'ce", "{'before': {}, 'id': 'n/a'}"})
    void badRecordRefutesNoPath(String badRecord) throws IOException {
        FormatFixture job = createJob("json", Map.of("amount", "value.before.cents"), "id long", "amount long");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);

        assertThat(job.stageValues(encodeLines(badRecord + "\n{'before': null}"))
                        .reasons())
                .hasSize(1);
        assertThat(listEvidence(job)).containsExactly("HIDDEN 1");
    }

    @Test
    void declaredFieldIsFoundWithoutAValue() throws IOException {
        assertThat(isFoundInAvroRecord("value.before.cents")).isTrue();
    }

    @Test
    void undeclaredFieldOfATopicWithoutASubjectIsNotFound() throws IOException {
        assertThat(isFoundInAvroRecord("value.before.cnets")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            value.price.cents     | 'price.cents': {'type': 'integer'}                                                       | true
            value.price.cents     | 'price': {'anyOf': [{'type': 'string'}, {'properties': {'cents': {'type': 'integer'}}}]} | true
            value.price.cnets     | 'price': {'anyOf': [{'type': 'string'}, {'properties': {'cents': {'type': 'integer'}}}]} | false
            value.price.cents     | 'price': {'additionalProperties': {'type': 'integer'}}                                   | false
            value.parent.id       | 'parent': {'$ref': '#'}                                                                  | true
            value.parent.parent.id | 'parent': {'$ref': '#'}                                                                 | true
            value.parent.di       | 'parent': {'$ref': '#'}                                                                  | false
            """)
    void jsonSchemaConfirmsOnlyThePathsThatItDeclares(String path, String property, boolean isFound)
            throws IOException {
        FormatFixture job = createJob("json", Map.of("amount", path), "id long", "amount long");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);

        job.listRows(registerJson("{'properties': {'id': {'type': 'integer'}, " + property + "}}")
                .encodeRecord("{'id': 1}"));

        assertThat(job.foundMappings.get(0)).isEqualTo(isFound);
    }

    @Test
    void headerWithANullValueIsFound() throws IOException {
        FormatFixture job = createJob("json", Map.of("trace", "header.trace"), "id long", "trace string");
        ConsumerRecord<ByteBuffer, ByteBuffer> record = new ConsumerRecord<>(
                job.topic, 0, 0, null, ByteBuffer.wrap(encodeLines("{'id': 1}").get(0)));
        record.headers().add("trace", null);

        job.stageRecords(List.of(record));

        assertThat(listEvidence(job)).containsExactly("FOUND 1");
    }

    /** Returns the evidence of the first mapping, each with its count of remaining names. */
    private static List<String> listEvidence(FormatFixture job) {
        return Stream.of(PathEvidence.values())
                .flatMap(evidence -> IntStream.rangeClosed(1, PathEvidence.MAX_REMAINING_NAME_COUNT)
                        .filter(count -> job.foundMappings.get(evidence.getBitIndex(0, count)))
                        .mapToObj(count -> evidence + " " + count))
                .toList();
    }

    private boolean isFoundInAvroRecord(String path) throws IOException {
        FormatFixture job = createJob("avro", Map.of("amount", path), "id long", "amount long");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        subject = "Parcel";
        assertThat(job.listRows(registerAvro(NULLABLE_RECORD).encodeRecord("{'id': 1, 'before': null}")))
                .containsExactly(Map.of("id", 1L));
        return job.foundMappings.get(0);
    }
}
