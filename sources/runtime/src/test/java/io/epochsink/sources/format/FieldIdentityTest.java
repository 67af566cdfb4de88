package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.spi.SourceException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.iceberg.types.Types;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A field keeps its column while schemas change, and never takes another field's. */
class FieldIdentityTest extends RegistryTest {
    private static final String JSON_TIMESTAMP = "{'type': 'integer', 'title': 'io.debezium.time.Timestamp'}";

    private static final String CARD =
            "{'type': 'record', 'name': 'Card', 'fields': [{'name': 'cents', 'type': 'int'}]}";
    private static final String BANK = CARD.replace("Card", "Bank");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void renumberedFieldIsADeadLetterUntilAMappingDecides(boolean hasHistory) throws IOException {
        Producer first = registerProtobuf("message Event { int32 id = 1; string sender = 2; string city = 3; }");
        FormatFixture job = createJob("protobuf", Map.of(), "id int", "sender string", "city string");
        setHistoryAvailable(hasHistory);
        job.stageValues(first.encodeRecord("id: 1"));
        Producer second = registerProtobuf("message Event { int32 id = 1; string city = 2; }");

        assertThat(job.getReason(second.encodeRecord("city: 'Leeds'")))
                .contains("city: value.city", "sender: value.#2")
                .endsWith("[ambiguous_field]");
        assertThat(job.replaceSource(createSource("protobuf", Map.of("city", "value.city")))
                        .listRows(
                                second.encodeRecord("city: 'Leeds'"), first.encodeRecord("sender: 'Ann' city: 'York'")))
                .containsExactly(Map.of("id", 0, "city", "Leeds"), Map.of("id", 0, "sender", "Ann", "city", "York"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void numberHoldsOnlyWithinItsTopic(boolean hasHistory) throws IOException {
        Producer payments = registerProtobuf("message Event { int32 amount_cents = 2; }");
        FormatFixture paymentJob = createJob("protobuf", Map.of());
        setHistoryAvailable(hasHistory);
        subject = "weights-value";
        Producer weights = registerProtobuf("message Event { int32 grams = 2; }");

        assertThat(paymentJob
                        .addJob("weights", createSource("protobuf", Map.of()))
                        .listRows(weights.encodeRecord("grams: 7")))
                .containsExactly(Map.of("grams", 7));
        assertThat(paymentJob.listRows(payments.encodeRecord("amount_cents: 5")))
                .containsExactly(Map.of("amount_cents", 5));
    }

    @Test
    void topicsOfOneJobHaveSeparateNumbers() throws IOException {
        Producer payments = registerProtobuf("message Event { int32 amount_cents = 2; }");
        subject = "weights-value";
        Producer weights = registerProtobuf("message Event { int32 grams = 2; }");
        Map<String, Object> source = createSource("protobuf", Map.of());
        source.put("topic", List.of("parcels", "weights"));
        FormatFixture job = new FormatFixture(directory, source);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);

        assertThat(job.listRows(payments.encodeRecord("amount_cents: 5"))).containsExactly(Map.of("amount_cents", 5));
        job.topic = "weights";
        assertThat(job.listRows(weights.encodeRecord("grams: 7"))).containsExactly(Map.of("grams", 7));
    }

    @Test
    void commentWithoutATopicHoldsForEachSubjectWhoseHistoryHasIt() throws IOException {
        registerProtobuf("message Event { int32 amount = 2; }");
        Producer renamed = registerProtobuf("message Event { int32 amount_cents = 2; }");
        FormatFixture job = createJob("protobuf", Map.of(), "amount int comment 'Protobuf field 2 of Event'");
        subject = "weights-value";
        Producer weights = registerProtobuf("message Event { int32 grams = 2; }");

        assertThat(job.listRows(renamed.encodeRecord("amount_cents: 5"))).containsExactly(Map.of("amount", 5));
        assertThat(job.addJob("weights", createSource("protobuf", Map.of())).listRows(weights.encodeRecord("grams: 7")))
                .containsExactly(Map.of("grams", 7));
        registry.forbidSubjects();
        subject = "parcels-value";
        assertThat(job.addJob("unproven", createSource("protobuf", Map.of()))
                        .getReason(renamed.encodeRecord("amount_cents: 5")))
                .endsWith("[ambiguous_field]");
    }

    @Test
    void nameWithANewNumberIsADeadLetter() throws IOException {
        registerProtobuf("message Event { int32 amount = 2; }");
        FormatFixture job = createJob("protobuf", Map.of());
        byte[] value = registerProtobuf("message Event { reserved 2; int32 amount = 5; }")
                .encodeRecord("amount: 9");

        assertThat(job.getReason(value)).contains("amount: value.amount").endsWith("[ambiguous_field]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mappingFollowsARenamedFieldButNotARenumberedOne(boolean hasHistory) throws IOException {
        Producer first = registerProtobuf("message Event { int32 amount = 1; int32 tax = 2; }");
        FormatFixture job = createJob("protobuf", Map.of("cents", "value.amount"), "cents int");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        setHistoryAvailable(hasHistory);
        job.stageValues(first.encodeRecord("amount: 1"));

        byte[] renamed = registerProtobuf("message Event { int32 total = 1; }").encodeRecord("total: 2");
        if (hasHistory) {
            assertThat(job.listRows(renamed)).containsExactly(Map.of("cents", 2));
        } else {
            // A version between the two may have lacked the number.
            assertThatThrownBy(() -> job.stageValues(renamed)).rootCause().hasMessageContaining("denies access");
        }
        byte[] renumbered = registerProtobuf("message Event { int32 tax = 1; }").encodeRecord("tax: 3");
        assertThat(job.getReason(renumbered)).contains("#1", "=amount").endsWith("[ambiguous_field]");
        assertThat(job.replaceSource(createSource("protobuf", Map.of("cents", "value.#1")))
                        .listRows(renumbered))
                .containsExactly(Map.of("cents", 3));
        assertThat(job.replaceSource(createSource("protobuf", Map.of("cents", "value.=amount")))
                        .listRows(renumbered))
                .containsExactly(Map.of());
    }

    @Test
    void earlierAvroNameFillsTheColumnOfItsSuccessor() throws IOException {
        Producer first = registerAvro("{'name': 'amount', 'type': 'int'}");
        Producer second = registerAvro("{'name': 'amount_cents', 'aliases': ['amount'], 'type': 'int'}");

        assertThat(createJob("avro", Map.of())
                        .listRows(first.encodeRecord("{'amount': 1}"), second.encodeRecord("{'amount_cents': 2}")))
                .containsExactly(Map.of("amount_cents", 1), Map.of("amount_cents", 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void avroFieldKeepsItsColumnAfterItsAliasIsDropped(boolean hasHistory) throws IOException {
        registerAvro("{'name': 'amount', 'type': 'int'}");
        FormatFixture job = createJob("avro", Map.of());
        setHistoryAvailable(hasHistory);
        job.stageValues(registerAvro("{'name': 'cents', 'aliases': ['amount'], 'type': 'int'}")
                .encodeRecord("{'cents': 1}"));

        assertThat(job.listRows(registerAvro("{'name': 'cents', 'type': 'int'}").encodeRecord("{'cents': 2}")))
                .containsExactly(Map.of("amount", 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unionThatGainsARecordKeepsTheColumnsOfItsFirst(boolean hasHistory) throws IOException {
        Producer first = registerAvro("{'name': 'pay', 'type': ['null', " + CARD + "]}");
        FormatFixture job = createJob("avro", Map.of());
        setHistoryAvailable(hasHistory);
        if (!hasHistory) {
            job.stageValues(first.encodeRecord("{'pay': null}"));
        }
        Producer second = registerAvro("{'name': 'pay', 'type': ['null', " + BANK + ", " + CARD + "]}");

        assertThat(job.listRows(
                        second.encodeRecord("{'pay': {'Bank': {'cents': 1}}}"),
                        second.encodeRecord("{'pay': {'Card': {'cents': 2}}}")))
                .containsExactly(
                        Map.of("pay", Map.of("as_Bank", Map.of("cents", 1))), Map.of("pay", Map.of("cents", 2)));
    }

    @Test
    void columnOfAnotherJobDoesNotTakeARenamedField() throws IOException {
        registerProtobuf("message Event { int32 weight = 1; }");
        FormatFixture job = createJob("protobuf", Map.of());
        byte[] value = registerProtobuf("message Event { int32 mass = 1; }").encodeRecord("mass: 4");
        job.stageValues(value);
        job.table.updateSchema(update -> update.addColumn("mass", Types.IntegerType.get()));

        assertThat(job.listRows(value)).containsExactly(Map.of("weight", 4));
    }

    @ParameterizedTest
    @ValueSource(strings = {"at", "mapped"})
    void integerColumnTakesCountsOfOneUnit(String column) throws IOException {
        String field = "{'name': 'at', 'type': {'type': 'long', 'logicalType': 'timestamp-millis'}}";
        FormatFixture job = createJob(
                "avro",
                column.equals("at") ? Map.of() : Map.of(column, "value.at"),
                column + " long",
                "instant timestamptz");
        job.stageValues(registerAvro(field).encodeRecord("{'at': 1000}"));
        byte[] micros = registerAvro(field.replace("millis", "micros")).encodeRecord("{'at': 1000000}");

        assertThat(job.getReason(micros)).contains("unit").endsWith("[ambiguous_field]");
        assertThat(job.replaceSource(createSource("avro", Map.of("instant", "value.at")))
                        .listRows(micros))
                .hasToString("[{instant=1970-01-01T00:00:01Z}]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            package v2; message Event { int32 total = 1; }           | total: 1
            message Parcel { int32 total = 1; }                      | total: 1
            message Event { N m = 2; } message N { int32 price = 1; } | m { price: 1 }
            """)
    void fieldThatIsRenamedWithItsMessageIsAmbiguous(String definitions, String record) throws IOException {
        Producer first =
                registerProtobuf("message Event { int32 amount = 1; M m = 2; } message M { int32 cents = 1; }");
        FormatFixture derived = createJob("protobuf", Map.of());
        FormatFixture named = createJob("protobuf", Map.of(), "amount int", "m struct<cents: int>");
        FormatFixture mapped =
                createJob("protobuf", Map.of("a", "value.amount", "c", "value.m.cents"), "a int", "c int");
        named.stageValues(first.encodeRecord(""));
        mapped.stageValues(first.encodeRecord(""));
        byte[] value = registerProtobuf(definitions).encodeRecord(record);

        for (FormatFixture job : List.of(derived, named, mapped)) {
            assertThat(job.getReason(value)).contains("#1").endsWith("[ambiguous_field]");
        }
    }

    @Test
    void messagesOfOneFileHaveSeparateNumbersAndCanBeRenamed() throws IOException {
        String payment = "message Payment { int32 amount = 1; } ";
        String scan = "message Scan { int32 grams = 1; } ";
        byte[] first = registerProtobuf(payment + scan).encodeRecord("amount: 1");
        FormatFixture job = createJob("protobuf", Map.of());

        assertThat(job.listRows(
                        first,
                        registerProtobuf(scan + payment).encodeRecord("grams: 2"),
                        registerProtobuf("package v2; " + payment).encodeRecord("amount: 3")))
                .containsExactly(Map.of("amount", 1), Map.of("grams", 2), Map.of("amount", 3));
    }

    @Test
    void jsonKeyFollowsARenamedColumnUnderEveryPolicy() throws IOException {
        FormatFixture job = new FormatFixture(directory, Map.of(), "amount int");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        job.table.updateSchema(update -> update.renameColumn("amount", "cents"));

        assertThat(job.stageValues(encodeLines("{'amount': 3}")).rows()).containsExactly(Map.of("cents", 3));
    }

    @Test
    void readsStoredIdentitiesOfVersion1AndRefusesLaterOnes() throws IOException {
        String stored = Resources.toString(Resources.getResource(getClass(), "field-identities-v1.json"), UTF_8);
        FormatFixture job = createJob("avro", Map.of(), "amount int", "weight int");
        job.table.identitiesByJob.put("parcels", stored);
        assertThat(job.listRows(registerAvro("{'name': 'cents', 'type': 'int'}").encodeRecord("{'cents': 2}")))
                .containsExactly(Map.of("amount", 2));

        subject = "scans-value";
        byte[] scan = registerProtobuf("package shop; message Scan { int32 grams = 2; }")
                .encodeRecord("grams: 3");
        assertThat(job.replaceSource(createSource("protobuf", Map.of())).listRows(scan))
                .containsExactly(Map.of("weight", 3));

        job.table.identitiesByJob.put("parcels", stored.replace("version\":1", "version\":2"));
        assertThatThrownBy(() -> RecordFormats.checkMappedColumns(
                        job.spec.build(), job.table.createLayout("parcels").build()))
                .hasMessageContaining("format_version 2");
    }

    @Test
    void mappingDecidesForAColumnInsideAList() throws IOException {
        String event = "message Event { repeated Stop stops = 1; } ";
        registerProtobuf(event + "message Stop { string sender = 1; string city = 2; }");
        FormatFixture job = createJob("protobuf", Map.of());
        byte[] value = registerProtobuf(event + "message Stop { string city = 1; }")
                .encodeRecord("stops { city: 'Leeds' } stops {}");

        assertThat(job.getReason(value)).contains("stops.element.city: value.stops.city");
        assertThat(job.replaceSource(createSource("protobuf", Map.of("stops.element.city", "value.stops.city")))
                        .listRows(value))
                .containsExactly(Map.of("stops", List.of(Map.of("city", "Leeds"), Map.of("city", ""))));
    }

    @Test
    void mappingJoinsAnAvroFieldThatHasAColumnForEachName() throws IOException {
        byte[] first = registerAvro("{'name': 'amount', 'type': 'int'}").encodeRecord("{'amount': 1}");
        byte[] second = registerAvro("{'name': 'cents', 'aliases': ['amount'], 'type': 'int'}")
                .encodeRecord("{'cents': 2}");
        FormatFixture job = createJob("avro", Map.of(), "amount int", "cents int");

        assertThat(job.stageValues(first, second).reasons().get(1L))
                .contains("amount: value.cents, or cents: value.cents");
        assertThat(job.replaceSource(createSource("avro", Map.of("amount", "value.cents")))
                        .listRows(first, second))
                .containsExactly(Map.of("amount", 1), Map.of("amount", 2));
    }

    @Test
    void avroFieldsThatExchangeTheirNamesAreAmbiguous() throws IOException {
        registerAvro("{'name': 'a', 'type': 'int'}, {'name': 'b', 'type': 'int'}");
        FormatFixture job = createJob("avro", Map.of());
        Producer producer = registerAvro(
                "{'name': 'b', 'aliases': ['a'], 'type': 'int'}, {'name': 'a', 'aliases': ['b'], 'type': 'int'}");
        assertThat(job.getReason(producer.encodeRecord("{'a': 1, 'b': 2}"))).endsWith("[ambiguous_field]");
    }

    @Test
    void widenedBranchOfAUnionKeepsItsColumn() throws IOException {
        registerAvro("{'name': 'v', 'type': ['int', 'string']}");
        FormatFixture job = createJob("avro", Map.of());
        assertThat(job.listRows(registerAvro("{'name': 'v', 'type': ['long', 'string']}")
                        .encodeRecord("{'v': {'long': 5000000000}}")))
                .containsExactly(Map.of("v", Map.of("as_int", 5_000_000_000L)));
    }

    @Test
    void droppedColumnDoesNotReturnUnderItsFieldsNewName() throws IOException {
        registerProtobuf("message Event { int32 id = 1; string email = 2; }");
        FormatFixture job = createJob("protobuf", Map.of());
        job.table.updateSchema(update -> update.deleteColumn("email"));
        Producer producer = registerProtobuf("message Event { int32 id = 1; string address = 2; }");
        assertThat(job.getReason(producer.encodeRecord("address: 'a'"))).endsWith("[unknown_field]");
    }

    @Test
    void topicThatChangesFromAvroToProtobufKeepsItsColumns() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "id int");
        job.stageValues(registerAvro("{'name': 'id', 'type': 'int'}").encodeRecord("{'id': 1}"));
        byte[] value = registerProtobuf("message Parcel { int32 id = 1; }").encodeRecord("id: 2");
        assertThat(job.replaceSource(createSource("protobuf", Map.of())).listRows(value))
                .containsExactly(Map.of("id", 2));
    }

    @Test
    void stringColumnTakesEitherTheSymbolsOrTheNumbersOfAnEnum() throws IOException {
        byte[] symbol = registerProtobuf("message Event { E size = 1; } enum E { A = 0; B = 1; }")
                .encodeRecord("size: B");
        byte[] number = registerProtobuf("message Event { int32 size = 1; }").encodeRecord("size: 1");
        FormatFixture job = createJob("protobuf", Map.of(), "size string", "code int");

        assertThat(job.stageValues(symbol, number).reasons().get(1L))
                .contains("integer column")
                .endsWith("[ambiguous_field]");
        assertThat(createJob("protobuf", Map.of(), "size string")
                        .stageValues(number, symbol)
                        .reasons())
                .containsOnlyKeys(1L);
        assertThat(job.replaceSource(createSource("protobuf", Map.of("code", "value.size")))
                        .listRows(symbol, number))
                .containsExactly(Map.of("size", "B", "code", 1), Map.of("code", 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"at", "mapped"})
    void integerColumnTakesJsonCountsOfOneUnit(String column) throws IOException {
        String schema = "{'type': 'object', 'properties': {'id': {'type': 'integer'}, 'at': " + JSON_TIMESTAMP + "}}";
        Map<String, String> mapping = column.equals("at") ? Map.of() : Map.of(column, "value.at");
        FormatFixture job = createJob("json", mapping, "id long", column + " long", "instant timestamptz");
        byte[] millis = registerJson(schema).encodeRecord("{'at': 1000}");
        assertThat(job.listRows(millis)).containsExactly(Map.of(column, 1000L));
        Producer micros = registerJson(schema.replace("Timestamp", "MicroTimestamp"));
        FormatFixture restarted = job.replaceSource(createSource("json", mapping));

        assertThat(restarted.getReason(micros.encodeRecord("{'at': 1000000}")))
                .contains("unit")
                .endsWith("[ambiguous_field]");
        assertThat(restarted.listRows(micros.encodeRecord("{'id': 1, 'at': null}"), millis))
                .containsExactly(Map.of("id", 1L), Map.of(column, 1000L));
        assertThat(job.replaceSource(createSource("json", Map.of("instant", "value.at")))
                        .listRows(micros.encodeRecord("{'at': 1000000}")))
                .hasToString("[{instant=1970-01-01T00:00:01Z}]");
    }

    @Test
    void addedColumnInAListTakesTheJsonUnitOfItsFirstRecord() throws IOException {
        String schema = "{'type': 'object', 'properties': {'stops': {'type': 'array', 'items':"
                + " {'type': 'object', 'properties': {'at': " + JSON_TIMESTAMP + "}}}}}";

        FormatFixture.Result result = createJob("json", Map.of(), "id long")
                .stageValues(
                        registerJson(schema.replace("Timestamp", "Time")).encodeRecord("{'stops': [{'at': 1}]}"),
                        registerJson(schema.replace("Timestamp", "MicroTime"))
                                .encodeRecord("{'stops': [{'at': 1000}]}"));

        assertThat(result.rows()).hasToString("[{stops=[{at=1}]}]");
        assertThat(result.reasons().get(1L)).contains("stops.at").endsWith("[ambiguous_field]");
    }

    @Test
    void misspelledMappingStopsTheJobUntilAVersionHasTheField() throws IOException {
        String field = "{'name': 'amount', 'type': 'int'}";
        byte[] value = registerAvro(field).encodeRecord("{'amount': 5}");
        FormatFixture job = createJob("avro", Map.of("cents", "value.amout"), "cents int", "amount int");

        assertThatThrownBy(() -> job.stageValues(value))
                .isInstanceOf(SourceException.class)
                .hasMessageContainingAll("no field amout", "source.mapping.cents");

        registerAvro(field + ", {'name': 'amout', 'type': 'int', 'default': 0}");
        assertThat(job.listRows(value)).containsExactly(Map.of("amount", 5));
    }

    @Test
    void recordThatWasLoggedBeforeAMisspelledMappingIsNotStaged() throws IOException {
        byte[] value = registerAvro("{'name': 'amount', 'type': 'int'}").encodeRecord("{'amount': 5}");
        FormatFixture job = createJob("avro", Map.of("cents", "value.amout"), "cents int", "amount int");
        job.loggedSource = createJob("avro", Map.of()).loggedSource;

        assertThatThrownBy(() -> job.stageValues(value)).isInstanceOf(CompletionException.class);
        assertThat(job.table.requestCount).isZero();
    }

    @Test
    void mappedFieldMayBelongToATopicWithoutASchemaSoFar() throws IOException {
        byte[] value = registerAvro("{'name': 'id', 'type': 'int'}").encodeRecord("{'id': 5}");
        Map<String, Object> source = createSource("avro", Map.of("cents", "value.amount"));
        source.put("topic", List.of("parcels", "invoices"));

        assertThat(new FormatFixture(directory, source, "id int", "cents int").listRows(value))
                .containsExactly(Map.of("id", 5));
    }

    @Test
    void mappedEnumThatIsRenamedAndBecomesANumberIsAmbiguous() throws IOException {
        FormatFixture job = createJob("protobuf", Map.of("state", "value.status"), "state string");
        job.listRows(registerProtobuf("message Event { Status status = 2; } enum Status { NEW = 0; PAID = 1; }")
                .encodeRecord("status: PAID"));

        assertThat(job.getReason(
                        registerProtobuf("message Event { int32 code = 2; }").encodeRecord("code: 1")))
                .contains("would mix symbols and numbers");
    }

    private void setHistoryAvailable(boolean hasHistory) {
        if (!hasHistory) {
            registry.forbidSubjects();
        }
    }
}
