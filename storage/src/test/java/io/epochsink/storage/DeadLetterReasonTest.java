package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DeadLetterReasonTest {
    @ParameterizedTest
    @EnumSource
    void codeTakesPrecedenceOverTheMessage(DeadLetterReason type) {
        assertThat(DeadLetterReason.parseReason(type.formatReason("The record is a tombstone [lost_offsets]")))
                .isEqualTo(type);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            The record is a tombstone, whose key is shown as its bytes | 3     | tombstone        | false
            The line has 5000000 bytes; the limit is 4194304           | 65536 | oversized_record | false
            the record has 5000000 bytes; the limit is 4194304         | 65536 | oversized_record | false
            Kafka partition parcels-0 lost offsets 1 to 5              | 0     | lost_offsets     | false
            schema 99: the schema registry has no id                   | 65536 | unusable_schema  | false
            schema 99: the schema registry has no id                   | 20    | unusable_schema  | true
            the record has 2 bytes after its JSON object               | 65536 | malformed_record | true
            record: the table has no field "note"                      | 20    | unknown_field    | true
            field n (long): expected an integer, but found "[tombstone]" | 20  | invalid_value    | true
            """)
    void classifiesTheReasonsOfEarlierReleases(String reason, int rawByteCount, String code, boolean hasWholeRecord) {
        DeadLetterReason type = DeadLetterReason.parseReason(reason);
        assertThat(DeadLetterReason.findByCode(code)).contains(type);
        assertThat(type.hasWholeRecord(rawByteCount)).isEqualTo(hasWholeRecord);
    }
}
