package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cents} is renamed to {@code price}. A new field that takes the name {@code cents} does not fill the column of prices. */
class ReusedAvroNameTest extends RegistryTest {
    @ParameterizedTest
    @CsvSource({
        "value.price, amount, cents",
        "value.cents, amount, cents",
        "value.cents, amount, fee:cents",
        "'', cents, cents",
        "'', price, cents",
        "'', cents, fee:cents"
    })
    void reusedNameWithoutTheRenamedFieldIsAmbiguousUntilAMappingDecides(String path, String column, String lastField)
            throws IOException {
        byte[] original = registerRecord(10, "cents");
        byte[] renamed = registerRecord(20, "price:cents");
        registerRecord(30, "price", "cents");
        byte[] reused = registerRecord(9001, lastField, "count");
        FormatFixture job =
                createJob("avro", path.isEmpty() ? Map.of() : Map.of(column, path), column + " int", "other int");

        assertThat(job.listRows(original, renamed)).containsExactly(Map.of(column, 10), Map.of(column, 20));
        assertThat(job.getReason(reused)).contains("source.mapping").endsWith("[ambiguous_field]");
        assertThat(job.listRows(original)).containsExactly(Map.of(column, 10));

        Map<String, String> mapping =
                Map.of(column, "value.=price", "other", "value.=" + lastField.split(":", -1)[0]);
        assertThat(job.replaceSource(createSource("avro", mapping)).listRows(reused, renamed))
                .containsExactly(Map.of("other", 9001, "count", 9001), Map.of(column, 20));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cents", "amount"})
    void jobThatStartsAfterTheRemovalSavesTheNewField(String column) throws IOException {
        registerRecord(10, "cents");
        registerRecord(20, "price:cents");
        registerRecord(30, "price", "cents");
        byte[] reused = registerRecord(9001, "cents", "count");
        FormatFixture job =
                createJob("avro", column.equals("cents") ? Map.of() : Map.of(column, "value.cents"), column + " int");

        assertThat(job.listRows(reused)).containsExactly(Map.of(column, 9001, "count", 9001));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cents", "cents:price"})
    void revertedRenameKeepsItsColumn(String lastField) throws IOException {
        byte[] original = registerRecord(10, "cents");
        // A version with both names before the alias is a migration, and no reuse.
        registerRecord(0, "cents", "price");
        byte[] renamed = registerRecord(20, "price:cents");
        byte[] reverted = registerRecord(30, lastField, "count");

        assertThat(createJob("avro", Map.of(), "cents int").listRows(original, renamed, reverted))
                .containsExactly(Map.of("cents", 10), Map.of("cents", 20), Map.of("cents", 30, "count", 30));
        assertThat(createJob("avro", Map.of("amount", "value.price"), "amount int")
                        .listRows(original, renamed, reverted))
                .containsExactly(Map.of("amount", 10), Map.of("amount", 20), Map.of("amount", 30, "count", 30));
    }

    @Test
    void renamedFieldKeepsItsColumnAfterTheNewFieldIsRemoved() throws IOException {
        byte[] original = registerRecord(10, "cents");
        byte[] renamed = registerRecord(20, "price:cents");
        registerRecord(0, "price", "cents");
        byte[] renamedAgain = registerRecord(30, "total:price:cents");

        assertThat(createJob("avro", Map.of(), "cents int").listRows(original, renamed, renamedAgain))
                .containsExactly(Map.of("cents", 10), Map.of("cents", 20), Map.of("cents", 30));
    }

    /** The stored identities do not show whether the job's earlier {@code cents} was the old or the new field. */
    @Test
    void reusedNameIsAmbiguousForAJobWithoutARecordOfTheLaterName() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        job.listRows(registerRecord(10, "cents"));
        registerRecord(20, "price:cents");
        registerRecord(30, "price", "cents");

        List<Object> rows =
                job.stageValues(registerRecord(9001, "cents", "count")).rows();

        KnownIssue.expectFailure(
                "An Avro field is renamed, a new field takes its former name",
                () -> assertThat(rows).isEmpty());
    }

    /** Registers a version with {@code fields}, each {@code NAME[:ALIAS...]}, and returns a record that has {@code value} in all. */
    private byte[] registerRecord(int value, String... fields) throws IOException {
        List<String> definitions = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (String field : fields) {
            List<String> names = List.of(("'" + field.replace(":", "':'") + "'").split(":", -1));
            definitions.add("{'name': %s, 'aliases': %s, 'type': 'int'}"
                    .formatted(names.get(0), names.subList(1, names.size())));
            values.add(names.get(0) + ": " + value);
        }
        return registerAvro(String.join(", ", definitions)).encodeRecord("{" + String.join(", ", values) + "}");
    }
}
