package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.options.SourceSpecs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobDirectoryTest {
    @TempDir
    Path directory;

    @BeforeEach
    void writeDefaults() throws IOException {
        writeFile("common.yaml", """
                table: db.events
                columns: {id: string, time: timestamptz}
                partition_by: [hour(time)]
                event_time_column: time
                writers: 2
                source: {type: jsonl, path: events}
                """);
    }

    @Test
    void mergesMappingsAndReplacesOtherValues() throws IOException {
        writeFile("north/a.yaml", """
                defaults: ../common.yaml
                name: a
                columns: {amount: long}
                partition_by: [day(time)]
                event_time_column: null
                source: {path: scans}
                """);

        JobSpec spec = readSpec("a");

        assertThat(spec.getColumnsList()).extracting(Column::getName).containsExactly("id", "time", "amount");
        assertThat(spec.getPartitionByList()).containsExactly("day(time)");
        assertThat(spec.getEventTimeColumn()).isEmpty();
        assertThat(spec.getWriterCount()).isEqualTo(2);
        assertThat(SourceSpecs.findDirectory(spec.getSource())).contains(directory + "/north/scans");
    }

    @Test
    void resolvesPathAgainstTheFileThatGivesIt() throws IOException {
        writeFile("north/base.yml", "defaults: ../common.yaml\nwriters: 5");
        writeFile("north/A.YAML", "\uFEFFdefaults: base.yml\r\n\r\nname: a\r\n");

        JobSpec spec = readSpec("a");

        assertThat(spec.getWriterCount()).isEqualTo(5);
        assertThat(SourceSpecs.findDirectory(spec.getSource())).contains(directory + "/events");
    }

    @Test
    void skipsHiddenEntriesAndFollowsLinks() throws IOException {
        writeFile("..data/a.yaml", "defaults: common.yaml\nname: a");
        writeFile(".#b.yaml", "[");
        writeFile("README.md", "[");
        Files.createSymbolicLink(directory.resolve("a.yaml"), Path.of("..data/a.yaml"));

        assertThat(JobDirectory.readJobs(directory)).containsOnlyKeys("a");
    }

    @Test
    void errorNamesTheFileAndLineOfTheValue() throws IOException {
        writeFile("base.yaml", "defaults: common.yaml\nwriters: many");
        writeFile("a.yaml", "defaults: base.yaml\nname: a");

        assertRefusal("base.yaml:2: writers: expected an integer");
    }

    @Test
    void keyWithoutValueRemovesNoDefault() throws IOException {
        writeFile("a.yaml", "defaults: common.yaml\nname: a\nevent_time_column:");

        assertRefusal("a.yaml:3: event_time_column: the value is missing");
    }

    @Test
    void refusesMissingAndCircularDefaults() throws IOException {
        writeFile("a.yaml", "defaults: base.yaml\nname: a");
        assertRefusal("a.yaml:1: defaults: cannot find the file");

        writeFile("base.yaml", "defaults: base.yaml");
        assertRefusal("is its own default");
    }

    /** Such a file would not count as a job, and {@code --prune} would delete that job. */
    @Test
    void refusesJobFileAsDefaults() throws IOException {
        writeFile("a.yaml", "defaults: common.yaml\nname: a");
        writeFile("b.yaml", "defaults: a.yaml\nname: b");

        assertRefusal("a.yaml:2: name: a defaults file cannot name a job");
    }

    @Test
    void refusesRepeatedNameAndEmptyDirectory() throws IOException {
        writeFile("a.yaml", "defaults: common.yaml\nname: a");
        writeFile("b.yaml", "defaults: common.yaml\nname: a");
        assertRefusal("a.yaml also defines job a");

        Path emptyDirectory = Files.createDirectory(directory.resolve("empty"));
        assertThatThrownBy(() -> JobDirectory.readJobs(emptyDirectory)).hasMessageContaining("has no job file");
    }

    @Test
    void differencesUseTheKeysOfTheJobFile() throws IOException {
        writeFile("a.yaml", "defaults: common.yaml\nname: a");
        JobSpec current = readSpec("a");
        writeFile("a.yaml", """
                defaults: common.yaml
                name: a
                pool: main
                writers: null
                epoch_interval: 250ms
                on_unknown_field: ignore
                columns: {id: long}
                source: {pattern: "*.json"}
                """);

        assertThat(SpecDifferences.listDifferences(current, current)).isEmpty();
        assertThat(SpecDifferences.listDifferences(current, readSpec("a")))
                .containsExactly(
                        "columns.id: string -> long",
                        "epoch_interval: 1s -> 250ms",
                        "on_unknown_field: (default) -> ignore",
                        "pool: (default) -> main",
                        "source.pattern: (default) -> *.json",
                        "writers: 2 -> (follows the load)");
    }

    @Test
    void differencesShowTheTextOfAFilterAndAChangedExpression() throws IOException {
        String text = "defaults: common.yaml\nname: a\nfilter: value.n > 1\nsource: {mapping: {id: {constant: north}}}";
        writeFile("a.yaml", text);
        JobSpec current = readSpec("a");

        writeFile("a.yaml", text.replace("> 1", "> 2"));
        assertThat(SpecDifferences.listDifferences(current, readSpec("a")))
                .containsExactly("filter: value.n > 1 -> value.n > 2");
        writeFile("a.yaml", text.replace("north", "south"));
        assertThat(SpecDifferences.listDifferences(current, readSpec("a")))
                .singleElement()
                .asString()
                .startsWith("source.mapping.id: ");
    }

    private void assertRefusal(String expectedMessage) {
        assertThatThrownBy(() -> JobDirectory.readJobs(directory))
                .isInstanceOf(InvalidJobFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    private JobSpec readSpec(String job) throws IOException {
        return JobDirectory.readJobs(directory).get(job).buildSpec(Instant.EPOCH);
    }

    private void writeFile(String name, String text) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
