package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TimestampUnit;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobFileTest {
    private static final String TEXT = """
            name: parcels
            table: analytics.events
            columns:                  # Iceberg types
              event_id: string
              event_time: timestamptz
              größe: decimal(12,2)
              tags: list<string>
              location: "struct<latitude: double, longitude: double>"
            partition_by: [hour(event_time)]
            writers: 400
            source:
              type: jsonl
              path: events
            """;

    @TempDir
    Path directory;

    @Test
    void writersMayBeOmittedOnlyInAPool() throws IOException {
        JobSpec automatic =
                readSpec(TEXT.replace("writers: 400", "pool: main\nmin_writers: 3"), StandardCharsets.UTF_8);

        assertThat(automatic.getPool()).isEqualTo("main");
        assertThat(automatic.getAutoscale()).isTrue();
        assertThat(automatic.getWriterCount()).isEqualTo(3);
        assertThat(readSpec(TEXT + "pool: main", StandardCharsets.UTF_8).getAutoscale())
                .isFalse();
        assertThatThrownBy(() -> readSpec(TEXT.replace("writers: 400", ""), StandardCharsets.UTF_8))
                .hasMessageContaining("'writers' is missing");
    }

    @Test
    void resolvesDefaultsAndRelativePaths() throws IOException {
        JobSpec spec = readSpec(TEXT, StandardCharsets.UTF_8);

        assertThat(spec.getColumnsList())
                .extracting(Column::getName)
                .containsExactly("event_id", "event_time", "größe", "tags", "location");
        assertThat(spec.getPartitionByList()).containsExactly("hour(event_time)");
        assertThat(spec.getWriterCount()).isEqualTo(400);
        assertThat(spec.getMinWriterCount()).isEqualTo(1);
        assertThat(spec.getEpochIntervalMs()).isEqualTo(1_000);
        assertThat(spec.getMaxSnapshotsPerRequest()).isEqualTo(1);
        assertThat(spec.getBadRecordPolicy()).isEqualTo(BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER);
        assertThat(((JsonlOptions) SourceSpecs.parseOptions(spec.getSource())).directory())
                .isEqualTo(directory.resolve("events"));
    }

    @Test
    void readsEveryOptionalKey() throws IOException {
        JobSpec spec = readSpec(TEXT + """
                min_writers: 300
                epoch_interval: 250ms
                on_bad_record: fail
                on_unknown_field: ignore
                timestamp_unit: ms
                max_snapshots_per_request: 8
                event_time_column: event_time
                idle_slice_timeout: 1.5m
                table_properties: {write.target-file-size-bytes: 1048576}
                """, StandardCharsets.UTF_8);

        assertThat(spec.getMinWriterCount()).isEqualTo(300);
        assertThat(spec.getEpochIntervalMs()).isEqualTo(250);
        assertThat(spec.getBadRecordPolicy()).isEqualTo(BadRecordPolicy.BAD_RECORD_POLICY_FAIL);
        assertThat(spec.getUnknownFieldPolicy()).isEqualTo(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        assertThat(spec.getTimestampUnit()).isEqualTo(TimestampUnit.TIMESTAMP_UNIT_MILLISECONDS);
        assertThat(spec.getMaxSnapshotsPerRequest()).isEqualTo(8);
        assertThat(spec.getEventTimeColumn()).isEqualTo("event_time");
        assertThat(spec.getIdleSliceTimeoutMs()).isEqualTo(90_000);
        assertThat(spec.getTablePropertiesMap()).containsEntry("write.target-file-size-bytes", "1048576");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE"})
    void readsAFileWithByteOrderMarkAndCrlf(String charset) throws IOException {
        assertThat(readSpec("\uFEFF" + TEXT.replace("\n", "\r\n\r\n"), Charset.forName(charset)))
                .isEqualTo(readSpec(TEXT, StandardCharsets.UTF_8));
    }

    @Test
    void readsTheSourceTypeInAnyLetterCase() throws IOException {
        String template = "{name: a, table: a.b, writers: 1, source: {type: %s, path: events}}";

        assertThat(readSpec(template.formatted("JSONL"), StandardCharsets.UTF_8))
                .isEqualTo(readSpec(template.formatted("jsonl"), StandardCharsets.UTF_8));
    }

    @Test
    void keepsATransformWithTwoArgumentsTogetherInAFlowList() throws IOException {
        String text = TEXT.replace("[hour(event_time)]", "[bucket(16, event_id), day(event_time)]");

        assertThat(readSpec(text, StandardCharsets.UTF_8).getPartitionByList())
                .containsExactly("bucket(16, event_id)", "day(event_time)");
    }

    @Test
    void orderOfSourceKeysDoesNotChangeTheDefinition() throws IOException {
        String template = "{name: a, table: a.b, writers: 1, source: {type: generator, %s}}";

        assertThat(readSpec(template.formatted("seed: 1, events_per_second: 2.5"), StandardCharsets.UTF_8))
                .isEqualTo(readSpec(template.formatted("events_per_second: 2.5, seed: 1"), StandardCharsets.UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            writers: 400     | writer: 400                    | :10: writer: unknown key
            writers: 400     | writers: 4OO                   | :10: writers: expected an integer from 1 to 10000, but found '4OO'
            writers: 400     | writers:                       | :10: writers: the value is missing
            writers: 400     | # none                         | :1: the key 'writers' is missing
            writers: 400     | name: again                    | :10: name: duplicate key, first given on line 1
            writers: 400     | writers: 4;min_writers: 5      | :11: min_writers: expected an integer from 1 to 4
            writers: 400     | writers: 4;epoch_interval: 1   | :11: epoch_interval: expected a duration
            writers: 400     | writers: 4;epoch_interval: 0s  | :11: epoch_interval: expected a duration from 10 ms to 1 h
            writers: 400     | writers: 4;on_bad_record: skip | :11: on_bad_record: expected dead_letter or fail
            name: parcels    | name: ../parcels               | :1: name: '../parcels' does not match
            analytics.events | events                         | :2: table: Invalid table 'events'
            list<string>     | list<strng>                    | :7: columns.tags: Invalid column 'tags'
            list<string>     | struct<a: int>                 | :7: invalid YAML
            hour(event_time) | hour(missing)                  | :9: partition_by: Invalid partition_by
            hour(event_time) | bucket(4                       | :9: partition_by: Invalid partition_by
            type: jsonl      | type: csv                      | :12: source.type: expected kafka
            path: events     | path: events;  paths: x        | :14: source.paths: unknown key
            path: events     | path: &a [*a]                  | :13: source.path: a list cannot contain itself
            """)
    void namesTheLineKeyAndCause(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(
                        () -> readSpec(TEXT.replace(original, replacement.replace(';', '\n')), StandardCharsets.UTF_8))
                .isInstanceOf(InvalidJobFileException.class)
                .hasMessageContaining("job.yaml" + expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3.secret-access-key: hunter2",
                "token: hunter2",
                "origin: 'postgres://app:hunter2@db/billing'",
                "adls.sas-token.billing.dfs.core.windows.net: hunter2",
                "adls.auth.shared-key.account.key: hunter2",
                "adls.connection-string.billing: 'AccountName=billing;AccountKey=hunter2'",
                "fs.azure.account.key.billing.dfs.core.windows.net: hunter2",
                "origin: 'https://billing.blob.core.windows.net/events?sv=2024-11-04&sig=hunter2'",
                "gcs.encryption-key: hunter2",
                "gcs.decryption-key: hunter2",
                "gcp.auth.credentials-json: hunter2",
                "fs.gs.auth.service.account.private.key: hunter2"
            })
    void refusesACredentialInTablePropertiesWithoutQuotingIt(String property) {
        assertThatThrownBy(() -> readSpec(TEXT + "table_properties: {" + property + "}", StandardCharsets.UTF_8))
                .hasMessageContaining("--catalog-properties")
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "write.metadata.metrics.column.password: none",
                "has-secrets: false",
                "comment: 'https://wiki/billing?config=hourly'",
                "comment: 'see https://wiki:8080/billing?page=1'",
                "write.data.path: 's3://bucket/team@example/data'"
            })
    void acceptsTablePropertiesThatOnlyResembleCredentials(String property) throws IOException {
        assertThat(readSpec(TEXT + "table_properties: {" + property + "}", StandardCharsets.UTF_8)
                        .getTablePropertiesMap())
                .hasSize(1);
    }

    @Test
    void namesTheCauseOfAnUnreadableFile() {
        assertThatThrownBy(() -> JobFile.read(directory.resolve("missing.yaml")))
                .hasMessageContaining("no such file");
        assertThatThrownBy(() -> readSpec("# comment\n", StandardCharsets.UTF_8))
                .hasMessageContaining("the file is empty");
        assertThatThrownBy(() -> readSpec(TEXT, StandardCharsets.ISO_8859_1)).hasMessageContaining("not valid UTF-8");
    }

    private JobSpec readSpec(String text, Charset charset) throws IOException {
        return JobFile.read(Files.writeString(directory.resolve("job.yaml"), text, charset))
                .buildSpec(Instant.EPOCH);
    }
}
