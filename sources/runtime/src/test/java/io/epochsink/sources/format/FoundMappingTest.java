package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A writer reports the path of a mapping as found unless all its records lack it. */
class FoundMappingTest extends RegistryTest {
    private static final String NULLABLE_RECORD = """
            {'name': 'id', 'type': 'long'},
            {'name': 'before', 'type': ['null', {'type': 'record', 'name': 'Row', 'fields': [{'name': 'cents', 'type': 'long'}]}]}""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            amount             | value.cents        | {'cents': 5}                 | true
            amount             | value.cents        | {'cents': null}              | true
            amount             | value.cents        | {'cnets': 5}                 | false
            amount             | value.cents        | {'amount': null}             | false
            amount             | value.before.cents | {'before': null}             | true
            amount             | value.before.cents | {'before': {'cnets': 5}}     | false
            stops.element.town | value.stops.city   | {'stops': []}                | true
            stops.element.town | value.stops.city   | {'stops': [{'ctiy': 'Bern'}]} | false
            amount             | header.amount      | {}                           | false
            amount             | key.id             | {}                           | true
            """)
    void jsonRecordShowsWhetherThePathExists(String column, String path, String record, boolean isFound)
            throws IOException {
        FormatFixture job = createJob("json", Map.of(column, path), "amount long", "stops list<struct<town: string>>");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);

        assertThat(job.listRows(encodeLines(record).get(0))).hasSize(1);
        assertThat(job.foundMappings.get(0)).isEqualTo(isFound);
    }

    @Test
    void declaredFieldIsFoundWithoutAValue() throws IOException {
        assertThat(isFoundInAvroRecord("value.before.cents")).isTrue();
    }

    @Test
    void undeclaredFieldOfATopicWithoutASubjectIsNotFound() throws IOException {
        assertThat(isFoundInAvroRecord("value.before.cnets")).isFalse();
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
