package io.epochsink.sources.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.protocol.v1.SourceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceSpecsTest {
    private static final Instant SUBMIT_TIME = Instant.parse("2027-01-07T12:00:00Z");
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
            .build();

    @TempDir
    Path jobDirectory;

    @Test
    void resolvesARelativePathAgainstTheJobFile() throws IOException {
        assertThat(resolveOptions("{type: 'jsonl', path: './events/'}"))
                .isEqualTo(new JsonlOptions(jobDirectory.resolve("events")));
    }

    @Test
    void refusesAFileAsTheDirectory() throws IOException {
        Files.createFile(jobDirectory.resolve("a.jsonl"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> resolveOptions("{type: 'jsonl', path: 'a.jsonl'}"))
                .withMessageContaining("a.jsonl is a file");
    }

    @Test
    void fixesTheGeneratorsStartTimeAndSliceCount() throws IOException {
        GeneratorOptions options = (GeneratorOptions) resolveOptions("{type: 'generator', events_per_second: 5}");
        assertThat(options.startTime()).isEqualTo(SUBMIT_TIME);
        assertThat(options.getFixedSliceCount()).isEqualTo(2_000);
    }

    @Test
    void appliesKafkaDefaults() throws IOException {
        assertThat(resolveOptions("{type: 'kafka', topic: 'parcels', bootstrap_servers: 'a:1, [::1]:2'}"))
                .isEqualTo(new KafkaOptions(
                        List.of("parcels"),
                        Optional.of("a:1, [::1]:2"),
                        Optional.empty(),
                        new StartPosition.Earliest(),
                        false,
                        false,
                        Map.of(),
                        FormatOptions.PLAIN_JSON));
    }

    @Test
    void schemaOfJsonChangesThePayloadDigest() {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "t");
        ObjectNode withRegistry = section.deepCopy().put("schema_registry_url", "http://127.0.0.1:1");
        ObjectNode withOtherRegistry = section.deepCopy().put("schema_registry_url", "http://127.0.0.1:2");
        ObjectNode withFile = section.deepCopy();
        withFile.putObject("schema_texts").put("t.json", "{}");

        assertThat(Stream.of(section, withRegistry, withOtherRegistry, withFile)
                        .map(source -> SourceSpecs.resolveSpec(source, Path.of("."), SUBMIT_TIME)
                                .getPayloadDigest()))
                .startsWith(0L)
                .doesNotHaveDuplicates();
    }

    @Test
    void optionsThatApplyBeforeLoggingChangeThePayloadDigest() {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "t");

        assertThat(Stream.of(
                                section.deepCopy()
                                        .put("on_tombstone", "bad_record")
                                        .put("on_lost_offsets", "bad_record"),
                                section.deepCopy().put("on_tombstone", "skip"),
                                section.deepCopy().put("schema_subject", ":.first:t-value"),
                                section.deepCopy().put("schema_subject", ":.second:t-value"))
                        .map(source -> SourceSpecs.resolveSpec(source, Path.of("."), SUBMIT_TIME)
                                .getPayloadDigest()))
                .startsWith(0L)
                .doesNotHaveDuplicates();
    }

    @Test
    void updateChangesThePayloadDigestOfAnEarlierReleaseOnlyWithThePayloads() {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "t");
        SourceSpec plain = SourceSpecs.resolveSpec(section, jobDirectory, SUBMIT_TIME);
        SourceSpec skipping = SourceSpecs.resolveSpec(section.put("on_tombstone", "skip"), jobDirectory, SUBMIT_TIME);
        SourceSpec stored = skipping.toBuilder().clearPayloadDigest().build();

        assertThat(SourceSpecs.computeUpdatedPayloadDigest(stored, skipping)).isZero();
        assertThat(SourceSpecs.computeUpdatedPayloadDigest(stored, plain)).isNotZero();
        assertThat(SourceSpecs.computeUpdatedPayloadDigest(plain, skipping)).isEqualTo(skipping.getPayloadDigest());
        assertThat(SourceSpecs.computeUpdatedPayloadDigest(skipping, plain)).isZero();
    }

    @Test
    void updatesReturnToAPayloadDigestOnlyWithItsPayloads() {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "t");
        SourceSpec plain = SourceSpecs.resolveSpec(section, jobDirectory, SUBMIT_TIME);
        SourceSpec skipping =
                SourceSpecs.resolveSpec(section.deepCopy().put("on_tombstone", "skip"), jobDirectory, SUBMIT_TIME);
        section.putObject("mapping").put("payload", "key");
        SourceSpec mapped = SourceSpecs.resolveSpec(section, jobDirectory, SUBMIT_TIME);

        SourceSpec stored = skipping.toBuilder().clearPayloadDigest().build();
        for (SourceSpec updated : List.of(mapped, plain, mapped)) {
            long digest = SourceSpecs.computeUpdatedPayloadDigest(stored, updated);
            assertThat(digest).isNotZero();
            stored = updated.toBuilder().setPayloadDigest(digest).build();
        }
        assertThat(SourceSpecs.computeUpdatedPayloadDigest(stored, skipping)).isZero();
    }

    @Test
    void listsAnAcceptedTruncationAsAnOptionOfVersion4() {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "t");
        assertThat(SourceSpecs.resolveSpec(section, Path.of("."), SUBMIT_TIME).getVersion4OptionsList())
                .isEmpty();

        section.putObject("accept_truncation").put("t-0", 100);
        assertThat(SourceSpecs.resolveSpec(section, Path.of("."), SUBMIT_TIME).getVersion4OptionsList())
                .containsExactly("accept_truncation");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'kafka'                                                      | source: expected a mapping
            {type: 'csv'}                                                | source.type: expected kafka, jsonl
            {type: 'jsonl'}                                              | source.path: a value is required
            {type: 'jsonl', path: 'a', paht: 'b'}                        | source.paht: unknown key
            {type: 'application', slices: 1.5}                           | source.slices: expected an integer
            {type: 'kafka', topic: 'a b'}                                | source.topic: expected a name
            {type: 'kafka', topic: 'a', start_from: 'now'}               | source.start_from: expected one of
            {type: 'kafka', topic: 'a', properties: {password: 'secret'}}| source.properties: a job file must not
            {type: 'kafka', topic: 'a', password: 'secret'}              | source.password: unknown key
            {type: 'kafka', topic: 'a', bootstrap_servers: 'u:secret@h:1'}| source.bootstrap_servers: expected HOST
            {type: 'generator', events_per_second: -1}                   | source.events_per_second: expected a number
            {type: 'generator', events_per_second: 1, duration: 60}      | source.duration: expected a duration
            {type: 'generator', events_per_second: 1, idle_slices: 2000} | source.idle_slices: expected an integer
            {type: 'generator', events_per_second: 1, rate_changes: [{at: '0s'}]} | source.rate_changes[0].at: expected
            """)
    void namesTheInvalidKeyAndNoSecret(String section, String expectedMessageStart) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> resolveOptions(section))
                .withMessageStartingWith(expectedMessageStart)
                .withMessageNotContaining("secret");
    }

    private SourceOptions resolveOptions(String section) throws IOException {
        return SourceSpecs.parseOptions(SourceSpecs.resolveSpec(MAPPER.readTree(section), jobDirectory, SUBMIT_TIME));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-07 06:56:00Z",
                "2027-01-07 06:56 UTC",
                "20270107T075600+0100",
                "2027-01-07T07:56+01:00[Europe/Zurich]"
            })
    void startTimeTakesEachSpellingOfARecordAndIsStoredInTheStandardOne(String text) {
        ObjectNode section =
                JsonNodeFactory.instance.objectNode().put("type", "kafka").put("topic", "a");
        section.putObject("start_from").put("timestamp", text);

        assertThat(SourceSpecs.resolveSpec(section, Path.of(""), Instant.EPOCH).getOptionsJson())
                .contains("2027-01-07T06:56:00Z");
    }
}
