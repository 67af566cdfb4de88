package io.epochsink.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.JobSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewMappingCheckTest {
    private final StringWriter output = new StringWriter();
    private Optional<JobSpec> existingJob = Optional.empty();
    private boolean hasWatermark;

    @TempDir
    Path directory;

    @BeforeEach
    void writeRecords() throws IOException {
        Files.writeString(
                directory.resolve("a.jsonl"),
                "{'Amount': 5, 'unit price': 2}\nmalformed\n{'http.status': 200, 'o': {'e': null}}\n"
                        .replace('\'', '"'));
    }

    @ParameterizedTest
    @ValueSource(strings = {"value.cnets", "value.amount", "value.o.x", "{from: value.cnets}"})
    void pathThatNoRecordHasIsRefused(String mapping) {
        assertThatThrownBy(() -> checkMapping(mapping))
                .hasMessageContainingAll("source.mapping.cents", "\"Amount\"", "optional");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "value.Amount",
                "value.o.e",
                "value.http.status",
                "value.\"unit price\"",
                "{from: value.rare, optional: true}"
            })
    void matchingOrOptionalPathIsAccepted(String mapping) throws IOException {
        assertThat(checkMapping(mapping)).isEmpty();
    }

    @Test
    void emptySourceRefusesOnlyAnExpression() throws IOException {
        Files.writeString(directory.resolve("a.jsonl"), "");
        checkMapping("value.cnets");

        assertThatThrownBy(() -> checkMapping("value.weight_grams / 1000")).hasMessageContaining("not an expression");
    }

    @Test
    void storedMappingIsAcceptedAndEqualsItsQuotedForm() throws IOException {
        JobSpec stored = writeJobFile("value.grams / 1000").buildSpec(Instant.EPOCH);
        existingJob = Optional.of(stored);
        checkMapping("value.grams / 1000");

        assertThat(writeJobFile("value.\"grams / 1000\"").buildSpec(Instant.EPOCH))
                .isEqualTo(stored);
    }

    @ParameterizedTest
    @ValueSource(strings = {"value.rare", "value.unit price"})
    void resubmissionAfterALossOfTheJobOnlyWarns(String mapping) throws IOException {
        hasWatermark = true;
        checkMapping(mapping);

        assertThat(output.toString()).startsWith("Warning: source.mapping.cents");
        existingJob = Optional.of(writeJobFile("value.Amount").buildSpec(Instant.EPOCH));
        assertThatThrownBy(() -> checkMapping(mapping)).isInstanceOf(AdminException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF", " \r\n\t\r\n", "{\"cents\": 1"})
    void sourceWithoutAnObjectCountsAsEmpty(String content) throws IOException {
        Files.writeString(directory.resolve("a.jsonl"), content);
        Files.writeString(directory.resolve(".hidden.jsonl"), "{}");

        assertThatNoException().isThrownBy(() -> checkMapping("value.cents"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF{'cents': 1}\r\n{}\r\n", "{}\r\r{'cents': 1}\r", "\n{}\n \n{'cents': NaN}"})
    void pathIsFoundInEachFormOfAFile(String content) throws IOException {
        Files.writeString(directory.resolve("a.jsonl"), content.replace('\'', '"'));

        checkMapping("value.cents");
        assertThatThrownBy(() -> checkMapping("value.cnets")).isInstanceOf(AdminException.class);
    }

    @Test
    void pathIsFoundInALineThatCrossesTheFirstRange() throws IOException {
        Files.writeString(directory.resolve("a.jsonl"), "{} \n".repeat((1 << 20) - 1) + "{\"cents\": 1}\n");

        assertThatNoException().isThrownBy(() -> checkMapping("value.cents"));
    }

    @Test
    void incompleteGzipFileDoesNotDisableTheCheck() throws IOException {
        try (OutputStream file = Files.newOutputStream(directory.resolve("b.jsonl.gz"))) {
            GZIPOutputStream gzip = new GZIPOutputStream(file, /* syncFlush= */ true);
            gzip.write("{\"cents\": 1}\n".getBytes(UTF_8));
            gzip.flush();
        }

        checkMapping("value.cents");
        assertThatThrownBy(() -> checkMapping("value.cnets")).isInstanceOf(AdminException.class);
    }

    @Test
    void mappingIsUnconfirmedOnAnEmptySourceAndAfterAWarning() throws IOException {
        hasWatermark = true;
        assertThat(checkMapping("value.cnets")).containsExactly("cents");

        hasWatermark = false;
        Files.writeString(directory.resolve("a.jsonl"), "");
        assertThat(checkMapping("value.cnets")).containsExactly("cents");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"value.cnets | 1", "value.cents | 0", "{from: value.cnets, optional: true} | 0"})
    void updateKeepsOnlyAnUnchangedMappingUnconfirmed(String mapping, int expectedCount) throws IOException {
        JobSpec current = writeJobFile("value.cnets").buildSpec(Instant.EPOCH).toBuilder()
                .addUnconfirmedMappings("cents")
                .build();

        assertThat(NewMappingCheck.listRemainingColumns(
                        current, writeJobFile(mapping).buildSpec(Instant.EPOCH)))
                .hasSize(expectedCount);
    }

    @CanIgnoreReturnValue
    private List<String> checkMapping(String mapping) throws IOException {
        return NewMappingCheck.checkMappings(
                writeJobFile(mapping), () -> existingJob, () -> hasWatermark, Map.of(), new PrintWriter(output));
    }

    private JobFile writeJobFile(String mapping) throws IOException {
        return JobFile.read(Files.writeString(directory.resolve("job.yaml"), """
                name: a
                table: test.a
                writers: 1
                columns: {cents: long}
                source:
                  type: jsonl
                  path: .
                  pattern: "*.{jsonl,jsonl.gz}"
                  mapping:
                    cents: %s
                """.formatted(mapping)));
    }
}
