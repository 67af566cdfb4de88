package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.JobCheck;
import io.epochsink.protocol.v1.JobSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BindingCheckTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @AutoClose
    FakeRegistry registry;

    @BeforeEach
    void registerSchemas() throws IOException {
        registry = new FakeRegistry(false);
        registry.registerSchema(
                "scans-value", "PROTOBUF", "syntax = 'proto3'; message Scan { int32 weight = 1; int32 tax = 4; }");
        registry.registerSchema(
                "scans-value",
                "PROTOBUF",
                "syntax = 'proto3'; message Scan { int32 grams = 1; int64 amount = 2; string note = 3; }");
    }

    @Test
    void validatePrintsTheColumnOfEachField() throws IOException {
        assertThat(validateJob("{cents: value.amount, o: offset}", "columns: {weight: int, cents: long, o: long}"))
                .isZero();
        assertThat(output.toString().lines())
                .startsWith(
                        "Topic scans:",
                        "  value.grams -> weight (int)",
                        "  value.amount -> cents (long)",
                        "  value.note -> new column note (string)",
                        "  offset -> o (long)");
    }

    @Test
    void validateFindsAMissingColumn() throws IOException {
        assertThat(validateJob("{cnets: value.amount}", "columns: {cents: long}"))
                .isOne();
        assertThat(validateJob("{}", "columns: {cents: long}, column_timestamp_units: {at: s}"))
                .isOne();
        assertThat(output.toString()).contains("names the column cnets", "column_timestamp_units names at");
    }

    @Test
    void submissionIsRefusedOnlyIfNoVersionHasTheMappedField() throws IOException {
        BindingCheck.checkSubmission(readSpec("{tax: value.tax}"), Map.of(), new PrintWriter(output));
        JobSpec misspelled = readSpec("{cents: value.amout}");
        assertThatThrownBy(() -> BindingCheck.checkSubmission(misspelled, Map.of(), new PrintWriter(output)))
                .hasMessageContaining("the schema has no field amout for source.mapping.cents");
    }

    @Test
    void submissionIsRefusedIfTheKeySchemaLacksTheOnlyMappedField() throws IOException {
        registry.registerSchema("scans-key", "PROTOBUF", "syntax = 'proto3'; message Key { int64 customer_id = 1; }");
        JobSpec misspelled = readSpec("{customer: key.customerid}");

        assertThatThrownBy(() -> BindingCheck.checkSubmission(misspelled, Map.of(), new PrintWriter(output)))
                .hasMessageContaining("the schema has no field customerid");
    }

    @Test
    void mappingIsUnconfirmedOnlyWithoutASchemaThatDeclaresIt() throws IOException {
        JobFile file = JobFile.read(writeJob("{tax: value.tax}", ""));
        Supplier<List<String>> check = () ->
                NewMappingCheck.checkMappings(file, Optional::empty, () -> false, Map.of(), new PrintWriter(output));
        assertThat(check.get()).isEmpty();

        registry.setAvailable(false);
        assertThat(check.get()).containsExactly("tax");
    }

    @Test
    void missingRegistryFailsADryRunAndIsOnlyReportedByValidate() throws IOException {
        registry.setAvailable(false);
        JobSpec spec = readSpec("{}");
        assertThatThrownBy(() ->
                        new DryRun(Map.of(), new PrintWriter(output)).checkJob(spec, JobCheck.getDefaultInstance()))
                .hasMessageContaining("from the schema registry: status 404");
        assertThat(validateJob("{}", "")).isZero();
        assertThat(output.toString()).contains("were not checked", "status 404");
    }

    private int validateJob(String mapping, String otherKeys) throws IOException {
        PrintWriter writer = new PrintWriter(output, true);
        return new CommandLine(new JobCommand())
                .setOut(writer)
                .setErr(writer)
                .execute("validate", writeJob(mapping, otherKeys).toString());
    }

    private JobSpec readSpec(String mapping) throws IOException {
        return JobFile.read(writeJob(mapping, "")).buildSpec(Instant.EPOCH);
    }

    private Path writeJob(String mapping, String otherKeys) throws IOException {
        return Files.writeString(directory.resolve("job.yaml"), """
                {name: a, table: b.c, writers: 1,
                 source: {type: kafka, topic: scans, format: protobuf, schema_registry_url: '%s', mapping: %s}, %s}
                """.formatted(registry.getUrl(), mapping, otherKeys));
    }
}
