package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column keeps its meaning where the history of a job's own subject does not show it. */
class MissingHistoryTest extends RegistryTest {
    private static final String AMBIGUOUS = "[ambiguous_field]";
    private static final String MILLIS = "{'name': 'at', 'type': {'type': 'long', 'logicalType': 'timestamp-millis'}}";
    private static final Map<String, Object> FILE_SOURCE = Map.of("format", "protobuf", "schema_file", "event.proto");
    private static final byte[] FIELD_1 = {0x08, 1};
    private static final byte[] FIELD_2 = {0x10, 7};

    @Test
    void unitHoldsForEveryJobOfTheTable() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "at long");
        job.listRows(registerAvro(MILLIS).encodeRecord("{'at': 1}"));
        subject = "other-value";
        FormatFixture other = job.addJob("other", createSource("avro", Map.of()));

        assertThat(other.getReason(
                        registerAvro(MILLIS.replace("millis", "micros")).encodeRecord("{'at': 1000}")))
                .endsWith(AMBIGUOUS);
        assertThat(other.listRows(registerAvro(MILLIS).encodeRecord("{'at': 2}")))
                .containsExactly(Map.of("at", 2L));
    }

    @Test
    void mappingConfirmsAUnitAgainstThatOfAnotherJob() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "at long");
        job.listRows(registerAvro(MILLIS).encodeRecord("{'at': 1}"));
        subject = "successor-value";
        byte[] micros = registerAvro(MILLIS.replace("millis", "micros")).encodeRecord("{'at': 1000}");
        FormatFixture successor = job.addJob("successor", createSource("avro", Map.of("at", "value.at")));

        assertThat(successor.listRows(micros)).containsExactly(Map.of("at", 1000L));
        assertThat(successor.getReason(registerAvro(MILLIS).encodeRecord("{'at': 2}")))
                .endsWith(AMBIGUOUS);
    }

    @Test
    void confirmedUnitAppliesToEarlierAndLaterJobs() throws IOException {
        byte[] millis = registerAvro(MILLIS).encodeRecord("{'at': 1}");
        FormatFixture job = createJob("avro", Map.of(), "at long");
        FormatFixture mapped = job.addJob("mapped", createSource("avro", Map.of("at", "value.at")));
        FormatFixture laterMillis = job.addJob("later-millis", createSource("avro", Map.of()));
        FormatFixture reverting = job.addJob("reverting", createSource("avro", Map.of("at", "value.at")));
        assertThat(job.listRows(millis)).hasSize(1);
        assertThat(mapped.listRows(millis)).hasSize(1);
        assertThat(job.listRows(millis)).hasSize(1);
        subject = "successor-value";
        byte[] micros = registerAvro(MILLIS.replace("millis", "micros")).encodeRecord("{'at': 1000}");
        FormatFixture successor = job.addJob("successor", createSource("avro", Map.of("at", "value.at")));

        assertThat(successor.listRows(micros)).hasSize(1);

        assertThat(job.addJob("later-micros", createSource("avro", Map.of())).listRows(micros))
                .hasSize(1);
        for (FormatFixture other : List.of(laterMillis, job, mapped)) {
            assertThat(other.getReason(millis)).endsWith(AMBIGUOUS);
        }
        assertThat(successor.listRows(micros)).hasSize(1);
        assertThat(reverting.listRows(millis)).hasSize(1);
        assertThat(job.listRows(millis)).hasSize(1);
        assertThat(successor.getReason(micros)).endsWith(AMBIGUOUS);
    }

    @Test
    void onlyOneOfTwoUnitsThatWereStoredInOneCommitApplies() throws IOException {
        subject = "other-value";
        byte[] micros = registerJson(
                        "{'properties': {'at': {'type': 'integer', 'title': 'io.debezium.time.MicroTime'}}}")
                .encodeRecord("{'at': 1000}");
        FormatFixture second = createJob("json", Map.of(), "at long");
        second.listRows(micros);
        String secondIdentities = second.table.identitiesByJob.remove("parcels");
        subject = "first-value";
        byte[] millis = registerAvro(MILLIS).encodeRecord("{'at': 1}");
        FormatFixture first = second.addJob("first", createSource("avro", Map.of()));
        first.listRows(millis);

        second.table.identitiesByJob.put("parcels", secondIdentities);

        assertThat(first.listRows(millis)).hasSize(1);
        assertThat(second.getReason(micros)).endsWith(AMBIGUOUS);
    }

    @Test
    void numberThatASchemaFileHasRemovedIsNoRename() throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        updateSchemaFile(job, "").listRows(FIELD_1);

        assertThat(updateSchemaFile(job, "int64 grams = 2;").getReason(FIELD_2)).endsWith(AMBIGUOUS);
    }

    @Test
    void numberThatASchemaFileWithoutRecordsHasRemovedIsNoRename() throws IOException {
        FormatFixture job = updateSchemaFile(startJobWithSchemaFile(), "");

        assertThat(updateSchemaFile(job, "int64 grams = 2;").getReason(FIELD_2)).endsWith(AMBIGUOUS);
    }

    @Test
    void storedDeclarationsAreRead() throws IOException {
        writeSchemaFile("int64 grams = 2;");
        FormatFixture job = new FormatFixture(directory, FILE_SOURCE, "id long", "cents long");
        job.table.identitiesByJob.put(
                "parcels",
                Resources.toString(Resources.getResource(getClass(), "field-identities-v1-declared.json"), UTF_8));

        assertThat(job.getReason(FIELD_2)).endsWith(AMBIGUOUS);
    }

    @Test
    void aliasOfASchemaFileWithoutRecordsKeepsTheColumn() throws IOException {
        Map<String, Object> source = Map.of("format", "avro", "schema_file", "event.avsc");
        writeAvroFile("'name': 'cents'");
        FormatFixture job = new FormatFixture(directory, source);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        job.listRows(new byte[] {2});
        for (String attributes : List.of("'name': 'amount', 'aliases': ['cents']", "'name': 'amount'")) {
            writeAvroFile(attributes);
            job = job.replaceSource(source);
        }

        assertThat(job.listRows(new byte[] {14})).containsExactly(Map.of("cents", 7L));
    }

    @Test
    void onlyARecordThatDoesNotMatchItsSchemaFileHasNoTag() throws IOException {
        writeAvroFile("'name': 'cents'");
        FormatFixture job =
                new FormatFixture(directory, Map.of("format", "avro", "schema_file", "event.avsc"), "id long");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER);

        assertThat(SchemaFileTag.parseText(job.getReason(new byte[] {2}), true))
                .hasValueSatisfying(text -> assertThat(text).matches("schema file [0-9a-f]{16}"));
        assertThat(SchemaFileTag.parseText(job.getReason(new byte[] {2, 2}), true))
                .isEmpty();
    }

    private void writeAvroFile(String fieldAttributes) throws IOException {
        Files.writeString(
                directory.resolve("event.avsc"),
                ("{'type': 'record', 'name': 'Event', 'fields': [{'type': 'long', " + fieldAttributes + "}]}")
                        .replace('\'', '"'));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fieldOfASchemaFileKeepsItsColumnThroughARename(boolean wasRemovedAndRestored) throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        if (wasRemovedAndRestored) {
            updateSchemaFile(job, "").listRows(FIELD_1);
            updateSchemaFile(job, "int64 cents = 2;").listRows(FIELD_2);
        }

        assertThat(updateSchemaFile(job, "int64 amount = 2;").listRows(FIELD_2))
                .containsExactly(Map.of("id", 0L, "cents", 7L));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void numberThatWasRestoredAndRemovedAgainIsNoRename(int restorationCount) throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        for (int count = 0; count < restorationCount; count++) {
            updateSchemaFile(job, "").listRows(FIELD_1);
            assertThat(updateSchemaFile(job, "int64 cents = 2;").listRows(FIELD_2))
                    .containsExactly(Map.of("id", 0L, "cents", 7L));
        }
        updateSchemaFile(job, "").listRows(FIELD_1);

        assertThat(updateSchemaFile(job, "int64 grams = 2;").getReason(FIELD_2)).endsWith(AMBIGUOUS);
    }

    @Test
    void secondFieldOfANumberDoesNotFillTheFirstColumnAfterItsOwnRemoval() throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        job.table.updateSchema(update -> update.addColumn("weight", Types.LongType.get()));
        Map<String, Object> mappedSource = new HashMap<>(FILE_SOURCE);
        mappedSource.put("mapping", Map.of("weight", "value.=grams"));
        for (int count = 0; count < 2; count++) {
            updateSchemaFile(job, "").listRows(FIELD_1);
            writeSchemaFile("int64 grams = 2;");

            assertThat(job.replaceSource(mappedSource).listRows(FIELD_2))
                    .containsExactly(Map.of("id", 0L, "weight", 7L));
        }
    }

    @Test
    void fieldsOfANumberKeepTheirColumnsWhenTheirSchemaFilesAlternate() throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        job.table.updateSchema(update -> update.addColumn("weight", Types.LongType.get()));
        Map<String, Object> mappedSource = new HashMap<>(FILE_SOURCE);
        mappedSource.put("mapping", Map.of("weight", "value.=grams"));
        updateSchemaFile(job, "").listRows(FIELD_1);
        for (int count = 0; count < 3; count++) {
            writeSchemaFile("int64 grams = 2;");

            assertThat(job.replaceSource(mappedSource).listRows(FIELD_2))
                    .containsExactly(Map.of("id", 0L, "weight", 7L));
            assertThat(updateSchemaFile(job, "int64 cents = 2;").listRows(FIELD_2))
                    .containsExactly(Map.of("id", 0L, "cents", 7L));
        }
        assertThat(updateSchemaFile(job, "int64 price = 2;").listRows(FIELD_2))
                .containsExactly(Map.of("id", 0L, "cents", 7L));
    }

    @Test
    void ambiguousFieldStaysAmbiguousAfterARevertedSchemaFile() throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        updateSchemaFile(job, "").listRows(FIELD_1);
        updateSchemaFile(job, "int64 grams = 2;").getReason(FIELD_2);
        updateSchemaFile(job, "int64 cents = 2;").listRows(FIELD_2);
        List<Object> rows =
                updateSchemaFile(job, "int64 grams = 2;").stageValues(FIELD_2).rows();

        assertThat(rows).isEmpty();
    }

    @Test
    void fieldKeepsItsColumnThroughRenamesBetweenItsRemovals() throws IOException {
        FormatFixture job = startJobWithSchemaFile();
        for (String name : List.of("amount", "", "amount", "total", "", "total", "cents", "", "cents", "price")) {
            if (name.isEmpty()) {
                updateSchemaFile(job, "").listRows(FIELD_1);
            } else {
                assertThat(updateSchemaFile(job, "int64 " + name + " = 2;").listRows(FIELD_2))
                        .containsExactly(Map.of("id", 0L, "cents", 7L));
            }
        }
    }

    @Test
    void reusedNumberWithoutASubjectDoesNotFillTheOldColumn() throws IOException {
        registry.disableSubjects();
        FormatFixture job = createJob("protobuf", Map.of(), "cents int");
        job.listRows(registerProtobuf("message Event { int32 cents = 2; }").encodeRecord("cents: 5"));
        registerProtobuf("message Event { int32 id = 1; }");
        List<Object> rows = job.stageValues(
                        registerProtobuf("message Event { int32 grams = 2; }").encodeRecord("grams: 7"))
                .rows();

        assertThat(rows).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newAvroFieldWithoutASubjectNeedsADecisionIfItCanBeARename(boolean isRename) throws IOException {
        registry.disableSubjects();
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        job.listRows(registerAvro("{'name': 'cents', 'type': 'int'}").encodeRecord("{'cents': 5}"));
        registerAvro("{'name': 'amount', 'type': 'int', 'aliases': ['cents']}");
        byte[] value = registerAvro("{'name': 'amount', 'type': 'int'}").encodeRecord("{'amount': 7}");

        assertThat(job.stageValues(value).rows()).isEmpty();
        assertThat(job.getReason(value)).contains("cents: value.amount").endsWith(AMBIGUOUS);
        if (isRename) {
            job = job.replaceSource(createSource("avro", Map.of("cents", "value.amount")));
        } else {
            job.table.updateSchema(update -> update.addColumn("amount", Types.IntegerType.get()));
        }
        assertThat(job.listRows(value)).containsExactly(Map.of(isRename ? "cents" : "amount", 7));
    }

    @Test
    void newAvroFieldOfAForbiddenSubjectGetsAColumnIfItCannotBeARename() throws IOException {
        registry.forbidSubjects();
        FormatFixture job = createJob("avro", Map.of(), "cents int");
        job.listRows(registerAvro("{'name': 'cents', 'type': 'int'}").encodeRecord("{'cents': 5}"));

        assertThat(job.listRows(registerAvro("{'name': 'cents', 'type': 'int'}, {'name': 'grams', 'type': 'int'}")
                        .encodeRecord("{'cents': 5, 'grams': 7}")))
                .containsExactly(Map.of("cents", 5, "grams", 7));
        assertThat(job.listRows(
                        registerAvro("{'name': 'note', 'type': 'string'}").encodeRecord("{'note': 'a'}")))
                .containsExactly(Map.of("note", "a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Parcel", "#json"})
    void unitThatAnotherJobStoredWithoutAColumnIdApplies(String record) throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "at long");
        setEarlierIdentities(job, "'" + record + "':[[0,'at','at','1/1000 s']]");
        job.table.updateSchema(update -> update.renameColumn("at", "time"));
        subject = "successor-value";
        FormatFixture successor = job.addJob("successor", createSource("avro", Map.of()));
        byte[] micros = registerAvro(MILLIS.replace("millis", "micros")).encodeRecord("{'at': 1000}");

        assertThat(successor.stageValues(micros).rows()).isEmpty();
        assertThat(successor.getReason(micros)).endsWith(AMBIGUOUS);
        assertThat(job.addJob("millis", createSource("avro", Map.of()))
                        .listRows(registerAvro(MILLIS).encodeRecord("{'at': 2}")))
                .containsExactly(Map.of("time", 2L));
        assertThat(successor
                        .replaceSource(createSource("avro", Map.of("time", "value.=at")))
                        .listRows(micros))
                .containsExactly(Map.of("time", 1000L));
    }

    @Test
    void numberThatWasReusedBeforeAnUpgradeDoesNotFillTheOldColumn() throws IOException {
        registerProtobuf("message Event { int32 cents = 2; }");
        registerProtobuf("message Event { int32 id = 1; }");
        byte[] value = registerProtobuf("message Event { int32 grams = 2; }").encodeRecord("grams: 7");
        FormatFixture job = createJob("protobuf", Map.of(), "cents int");
        setEarlierIdentities(job, "'Event':[[2,'cents'],[2,'grams','cents','']]");

        assertThat(job.getReason(value)).contains("cents: value.#2").endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("protobuf", Map.of("cents", "value.#2")))
                        .listRows(value))
                .containsExactly(Map.of("cents", 7));
    }

    @Test
    void columnsThatExchangedNamesBeforeAnUpgradeKeepTheirFields() throws IOException {
        byte[] value = registerAvro("{'name': 'net', 'type': 'int'}, {'name': 'total', 'type': 'int'}")
                .encodeRecord("{'net': 100, 'total': 119}");
        FormatFixture job = createJob("avro", Map.of());
        setEarlierIdentities(job, "'Parcel':[[0,'net'],[0,'total']]");
        job.table.updateSchema(update -> update.renameColumn("net", "first"));
        job.table.updateSchema(update -> update.renameColumn("total", "net"));
        job.table.updateSchema(update -> update.renameColumn("first", "total"));

        assertThat(job.getReason(value)).endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("avro", Map.of("total", "value.net", "net", "value.total")))
                        .listRows(value))
                .containsExactly(Map.of("total", 100, "net", 119));
    }

    /** Release 0.4.0 stored the same for a job that it continued across the exchange, and for one that started after it. */
    @Test
    void jobThatStartedAfterAnExchangeOfNamesKeepsItsColumns() throws IOException {
        byte[] value = registerAvro("{'name': 'net', 'type': 'int'}, {'name': 'total', 'type': 'int'}")
                .encodeRecord("{'net': 100, 'total': 119}");
        FormatFixture job = createJob("avro", Map.of(), "net int", "total int");
        job.table.updateSchema(update -> update.renameColumn("net", "first"));
        job.table.updateSchema(update -> update.renameColumn("total", "net"));
        job.table.updateSchema(update -> update.renameColumn("first", "total"));
        setEarlierIdentities(job, "'Parcel':[[0,'net'],[0,'total']],'#columns':[[2,'net'],[1,'total']]");

        assertThat(job.listRows(value)).containsExactly(Map.of("net", 100, "total", 119));
    }

    /** Release 0.3.0 stored no column for a mapped field, whether that was an integer column or, as here, a timestamp. */
    @Test
    void unitOfAMappedFieldOfAnEarlierReleaseDoesNotApplyToOtherColumns() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "event_time timestamptz", "sent long");
        setEarlierIdentities(job, "'Parcel':[[0,'at',null,'1/1000 s']]");
        subject = "other-value";
        byte[] micros = registerAvro(MILLIS.replace("'at'", "'sent'").replace("millis", "micros"))
                .encodeRecord("{'sent': 1000}");

        assertThat(job.addJob("other", createSource("avro", Map.of())).listRows(micros))
                .containsExactly(Map.of("sent", 1000L));
    }

    /** The deleted job had mapped its field to the integer column, and has stored the same as in the previous test. */
    @Test
    void unitOfAMappedFieldOfAnEarlierReleaseAppliesToItsIntegerColumn() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "event_time timestamptz", "sent long");
        setEarlierIdentities(job, "'Parcel':[[0,'at',null,'1/1000 s']]");
        subject = "other-value";
        byte[] micros = registerAvro(MILLIS.replace("'at'", "'sent'").replace("millis", "micros"))
                .encodeRecord("{'sent': 1000}");

        List<Object> rows = job.addJob("other", createSource("avro", Map.of()))
                .stageValues(micros)
                .rows();

        KnownIssue.expectFailure(
                "Under release 0.3.0, only a mapping filled",
                () -> assertThat(rows).isEmpty());
    }

    /** Release 0.3.0 stored no column ids. */
    private static void setEarlierIdentities(FormatFixture job, String records) {
        job.table.identitiesByJob.put(
                "parcels", ("{'format_version':1,'topics':{'parcels':{" + records + "}}}").replace('\'', '"'));
    }

    private FormatFixture startJobWithSchemaFile() throws IOException {
        writeSchemaFile("int64 cents = 2;");
        FormatFixture job = new FormatFixture(directory, FILE_SOURCE);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        job.listRows(FIELD_2);
        return job;
    }

    private FormatFixture updateSchemaFile(FormatFixture job, String field) throws IOException {
        writeSchemaFile(field);
        return job.replaceSource(FILE_SOURCE);
    }

    private void writeSchemaFile(String field) throws IOException {
        Files.writeString(
                directory.resolve("event.proto"), "syntax = 'proto3'; message Event { int64 id = 1; " + field + " }");
    }
}
