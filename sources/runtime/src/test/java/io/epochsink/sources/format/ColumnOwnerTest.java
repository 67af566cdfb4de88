package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.storage.EarlierRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column holds the values of one field, in one unit. */
class ColumnOwnerTest extends RegistryTest {
    private static final String AMBIGUOUS = "[ambiguous_field]";
    private static final String CHARGE =
            "{'type': 'record', 'name': 'Charge', 'fields': [{'name': 'cents', 'type': 'int'}]}";
    private static final String REFUND = CHARGE.replace("Charge", "Refund");
    private static final String MILLIS_TYPE = "{'type': 'long', 'logicalType': 'timestamp-millis'}";
    private static final String MILLIS = "{'name': 'at', 'type': " + MILLIS_TYPE + "}";
    private static final String MICROS = MILLIS.replace("millis", "micros");
    private static final String DEBEZIUM_MILLIS = "{'type': 'int', 'connect.name': 'io.debezium.time.Time'}";
    private static final String DEBEZIUM_MICROS = "{'type': 'long', 'connect.name': 'io.debezium.time.MicroTime'}";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void columnsThatExchangeTheirNamesAreAmbiguousUntilAMappingDecides(boolean areAdded) throws IOException {
        byte[] value = registerAvro("{'name': 'net', 'type': 'int'}, {'name': 'total', 'type': 'int'}")
                .encodeRecord("{'net': 100, 'total': 119}");
        FormatFixture job = areAdded ? createJob("avro", Map.of(), "id int") : createJob("avro", Map.of());
        job.stageValues(value);
        job.table.updateSchema(update -> update.renameColumn("net", "first"));
        job.table.updateSchema(update -> update.renameColumn("total", "net"));
        job.table.updateSchema(update -> update.renameColumn("first", "total"));

        assertThat(job.getReason(value)).endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("avro", Map.of("total", "value.net", "net", "value.total")))
                        .listRows(value))
                .containsExactly(Map.of("total", 100, "net", 119));
    }

    @ParameterizedTest
    @EnumSource(
            names = {"UNKNOWN_FIELD_POLICY_ADD_COLUMN", "UNRECOGNIZED"},
            mode = EnumSource.Mode.EXCLUDE)
    void newBranchDoesNotFillTheColumnOfAnEarlierOne(UnknownFieldPolicy policy) throws IOException {
        byte[] first = registerAvro("{'name': 'pay', 'type': ['null', " + CHARGE + "]}")
                .encodeRecord("{'pay': null}");
        FormatFixture job = createJob("avro", Map.of(), "pay struct<cents: int, iban: string>");
        job.spec.setUnknownFieldPolicy(policy);
        job.stageValues(first);
        String transfer = "{'type': 'record', 'name': 'Transfer', 'fields': [{'name': 'iban', 'type': 'string'}]}";
        Producer second =
                registerAvro("{'name': 'pay', 'type': ['null', " + CHARGE + ", " + REFUND + ", " + transfer + "]}");
        byte[] refund = second.encodeRecord("{'pay': {'Refund': {'cents': 5}}}");

        assertThat(job.getReason(refund)).contains("as_Refund").endsWith(AMBIGUOUS);
        assertThat(job.listRows(
                        second.encodeRecord("{'pay': {'Charge': {'cents': 5}}}"),
                        second.encodeRecord("{'pay': {'Transfer': {'iban': 'CH'}}}")))
                .containsExactly(Map.of("pay", Map.of("cents", 5)), Map.of("pay", Map.of("iban", "CH")));
        job.table.updateSchema(update -> update.addColumn(
                "pay",
                "as_Refund",
                Types.StructType.of(Types.NestedField.optional(1, "cents", Types.IntegerType.get()))));
        assertThat(job.listRows(refund)).containsExactly(Map.of("pay", Map.of("as_Refund", Map.of("cents", 5))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newBranchThatAnotherFieldHasGetsItsOwnColumn(boolean hasHistory) throws IOException {
        String earlier = "{'name': 'earlier', 'type': ['null', " + REFUND + "]}, ";
        Producer first = registerAvro(earlier + "{'name': 'pay', 'type': ['null', " + CHARGE + "]}");
        FormatFixture job = createJob("avro", Map.of());
        if (!hasHistory) {
            registry.forbidSubjects();
            job.stageValues(first.encodeRecord("{'earlier': null, 'pay': null}"));
        }
        Producer second = registerAvro(earlier + "{'name': 'pay', 'type': ['null', " + CHARGE + ", 'Refund']}");

        assertThat(job.listRows(second.encodeRecord("{'earlier': null, 'pay': {'Refund': {'cents': 5}}}")))
                .containsExactly(Map.of("pay", Map.of("as_Refund", Map.of("cents", 5))));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, true"})
    void recordThatReplacedAnotherKeepsTheStructAfterAnUpgrade(boolean hasHistory, boolean startsWithFirstVersion)
            throws IOException {
        byte[] first = registerPayment(CHARGE).encodeRecord("{'pay': {'Charge': {'cents': 1}}}");
        FormatFixture job = createJob("avro", Map.of());
        job.stageValues(first, registerPayment(REFUND).encodeRecord("{'pay': {'Refund': {'cents': 2}}}"));
        byte[] third = registerPayment(CHARGE, REFUND).encodeRecord("{'pay': {'Refund': {'cents': 3}}}");
        if (!hasHistory) {
            registry.forbidSubjects();
        }
        FormatFixture upgraded = createJob("avro", Map.of(), "pay struct<cents: int>");
        upgraded.table.identitiesByJob.put("parcels", removeColumnFacts(job));
        if (startsWithFirstVersion) {
            upgraded.stageValues(first);
        }

        assertThat(upgraded.listRows(third)).containsExactly(Map.of("pay", Map.of("cents", 3)));
    }

    @Test
    void secondaryRecordDoesNotGainTheColumnOfAnotherRecord() throws IOException {
        byte[] first = registerPayment(CHARGE).encodeRecord("{'pay': null}");
        FormatFixture job = createJob("avro", Map.of(), "pay struct<cents: int, reason: int>");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER);
        job.stageValues(first);
        String refund = REFUND.replace("cents", "reason");
        byte[] second = registerPayment(CHARGE, refund).encodeRecord("{'pay': {'Refund': {'reason': 1}}}");
        assertThat(job.listRows(second)).containsExactly(Map.of("pay", Map.of("reason", 1)));
        byte[] withCents = registerPayment(CHARGE, REFUND).encodeRecord("{'pay': {'Refund': {'cents': 5}}}");
        byte[] dispute = registerPayment(CHARGE, refund, refund.replace("Refund", "Dispute"))
                .encodeRecord("{'pay': {'Dispute': {'reason': 2}}}");

        assertThat(job.getReason(withCents)).endsWith(AMBIGUOUS);
        assertThat(job.getReason(dispute)).endsWith(AMBIGUOUS);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        FormatFixture updated = job.replaceSource(createSource("avro", Map.of()));
        assertThat(updated.listRows(second)).containsExactly(Map.of("pay", Map.of("reason", 1)));
        assertThat(updated.listRows(withCents)).containsExactly(Map.of("pay", Map.of("as_Refund", Map.of("cents", 5))));
    }

    @Test
    void eachBranchOfAUnionHasItsOwnUnit() throws IOException {
        Producer producer = registerAvro(defineWait(DEBEZIUM_MILLIS + ", " + DEBEZIUM_MICROS));
        FormatFixture job = createJob("avro", Map.of(), "wait struct<as_int: int, as_long: long>");
        byte[] otherUnit = registerAvro(defineWait(DEBEZIUM_MILLIS + ", " + DEBEZIUM_MICROS.replace("Micro", "Nano")))
                .encodeRecord("{'wait': {'long': 7}}");

        assertThat(job.listRows(
                        producer.encodeRecord("{'wait': {'int': 5}}"), producer.encodeRecord("{'wait': {'long': 6}}")))
                .containsExactly(Map.of("wait", Map.of("as_int", 5)), Map.of("wait", Map.of("as_long", 6L)));
        assertThat(job.getReason(otherUnit)).endsWith(AMBIGUOUS);
    }

    @Test
    void widenedBranchKeepsTheUnitOfItsColumn() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "wait struct<as_int: long, as_string: string>");
        job.stageValues(registerAvro(defineWait(DEBEZIUM_MILLIS + ", 'string'")).encodeRecord("{'wait': {'int': 5}}"));
        byte[] micros = registerAvro(defineWait(DEBEZIUM_MICROS + ", 'string'")).encodeRecord("{'wait': {'long': 6}}");

        assertThat(job.getReason(micros)).endsWith(AMBIGUOUS);
    }

    @Test
    void earlierRowsHaveNoValueInALaterColumn() throws IOException {
        registerProtobuf("message Event { int32 state = 1; }");
        byte[] value = registerProtobuf("message Event { E state = 1; } enum E { NEW = 0; PAID = 1; }")
                .encodeRecord("state: PAID");
        FormatFixture job = createSuccessor("protobuf", "id long");
        job.table.updateSchema(update -> update.addColumn("state", Types.StringType.get()));

        assertThat(job.listRows(value)).containsExactly(Map.of("state", "PAID"));
    }

    @Test
    void recordWhoseFieldsAreNamedLikeBranchesFillsItsStruct() throws IOException {
        byte[] value = registerAvro("{'name': 'network', 'type': " + CHARGE.replace("cents", "as_number") + "}")
                .encodeRecord("{'network': {'as_number': 3320}}");

        assertThat(createJob("avro", Map.of()).listRows(value))
                .containsExactly(Map.of("network", Map.of("as_number", 3320)));
    }

    @Test
    void numberThatIsUsedAgainIsNoRename() throws IOException {
        byte[] first = registerProtobuf("message Event { int32 cents = 2; }").encodeRecord("cents: 5");
        FormatFixture job = createJob("protobuf", Map.of());
        job.stageValues(first);
        registerProtobuf("message Event { int32 id = 1; }");
        byte[] third = registerProtobuf("message Event { int32 grams = 2; }").encodeRecord("grams: 7");

        assertThat(job.getReason(third)).contains("grams: value.grams").endsWith(AMBIGUOUS);
        job.table.updateSchema(update -> update.addColumn("grams", Types.IntegerType.get()));
        assertThat(job.replaceSource(createSource("protobuf", Map.of("grams", "value.grams")))
                        .listRows(first, third))
                .containsExactly(Map.of("cents", 5), Map.of("grams", 7));
        assertThat(createJob("protobuf", Map.of("billed", "value.cents"), "billed int")
                        .getReason(third))
                .endsWith(AMBIGUOUS);
    }

    @Test
    void commentOfAnEqualTopicInAnotherRegistryIsNoProof() throws IOException {
        byte[] value = registerProtobuf("message Event { int32 grams = 2; }").encodeRecord("grams: 7");

        assertThat(createJob("protobuf", Map.of(), "cents int comment 'Protobuf field 2 of Event in topic parcels'")
                        .getReason(value))
                .endsWith(AMBIGUOUS);
    }

    @Test
    void unitOfEarlierRowsIsUnknownIfTheHistoryHasTwo() throws IOException {
        byte[] millis = registerAvro(MILLIS).encodeRecord("{'at': 1}");
        assertThat(createSuccessor("avro", "at long").listRows(millis)).hasSize(1);
        byte[] micros = registerAvro(MICROS).encodeRecord("{'at': 1000}");
        FormatFixture job = createSuccessor("avro", "at long");

        assertThat(job.getReason(micros)).contains("at: value.at").endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("avro", Map.of("at", "value.at")))
                        .stageValues(micros, millis)
                        .reasons())
                .containsOnlyKeys(1L);
        assertThat(createSuccessor("avro", "id long").listRows(micros)).hasSize(1);
    }

    @Test
    void unitOfEarlierRowsIsUnknownWithoutAHistory() throws IOException {
        registry.disableSubjects();
        byte[] micros = registerAvro(MICROS).encodeRecord("{'at': 1000}");
        FormatFixture job = createSuccessor("avro", "at long");

        assertThat(job.getReason(micros)).contains("at: value.at").endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("avro", Map.of("at", "value.at")))
                        .listRows(micros))
                .hasSize(1);
        assertThat(createSuccessor("avro", "id long").listRows(micros)).hasSize(1);
    }

    @Test
    void unitOfEarlierRowsIsUnknownIfTheJsonSchemasHaveTwo() throws IOException {
        String schema = "{'properties': {'at': {'type': 'integer', 'title': 'io.debezium.time.%s'}}}";
        byte[] millis = registerJson(schema.formatted("Time")).encodeRecord("{'at': 1}");
        assertThat(createSuccessor("json", "at long").listRows(millis)).hasSize(1);
        byte[] micros = registerJson(schema.formatted("MicroTime")).encodeRecord("{'at': 1000}");
        FormatFixture job = createSuccessor("json", "at long");

        assertThat(job.getReason(micros)).contains("different units").endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("json", Map.of("at", "value.at")))
                        .stageValues(micros, millis)
                        .reasons())
                .containsOnlyKeys(1L);
        assertThat(createSuccessor("json", "id long").listRows(micros)).hasSize(1);
    }

    @Test
    void confirmationOfANestedFieldHasItsWholePath() throws IOException {
        String envelope = "{'name': 'after', 'type': {'type': 'record', 'name': 'Row', 'fields': [%s]}}";
        registerAvro(envelope.formatted(MILLIS));
        byte[] micros = registerAvro(envelope.formatted(MICROS)).encodeRecord("{'after': {'at': 1000}}");
        FormatFixture job = createSuccessor("avro", "at long");

        assertThat(job.replaceSource(createSource("avro", Map.of("at", "value.after.at")))
                        .getReason(micros))
                .contains("as in at: value.after.=at,");
        assertThat(job.replaceSource(createSource("avro", Map.of("at", "value.after.=at")))
                        .listRows(micros))
                .containsExactly(Map.of("at", 1000L));
    }

    @Test
    void earlierRowsMayHoldTheSymbolsOfAnEnum() throws IOException {
        registerProtobuf("message Event { E state = 1; } enum E { NEW = 0; PAID = 1; }");
        byte[] value = registerProtobuf("message Event { int32 state = 1; }").encodeRecord("state: 1");

        assertThat(createSuccessor("protobuf", "state string").getReason(value)).endsWith(AMBIGUOUS);
    }

    @Test
    void unitHoldsForItsColumnInEveryRecordAndTopic() throws IOException {
        Map<String, Object> source = createSource("avro", Map.of());
        source.put("topic", List.of("parcels", "scans"));
        FormatFixture job = new FormatFixture(directory, source, "at long");
        job.stageValues(registerAvro(MILLIS).encodeRecord("{'at': 1}"));
        String renamed = "{'type': 'record', 'name': 'ParcelV2', 'fields': [" + MICROS + "]}";

        assertThat(job.getReason(registerAvroType(renamed).encodeRecord("{'at': 1000}")))
                .endsWith(AMBIGUOUS);
        subject = "scans-value";
        job.topic = "scans";
        assertThat(job.getReason(registerAvro(MICROS).encodeRecord("{'at': 1000}")))
                .endsWith(AMBIGUOUS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"record", "scalar", "json"})
    void keyKeepsTheUnitOfItsColumn(String keyType) throws IOException {
        byte[] value = registerAvro("{'name': 'id', 'type': 'int'}").encodeRecord("{'id': 1}");
        FormatFixture job =
                createJob("avro", Map.of("start", keyType.equals("scalar") ? "key" : "key.at"), "id int", "start long");
        subject = "parcels-key";

        FormatFixture.Result result = job.stageRecords(
                List.of(createRecord(encodeKey(keyType, false), value), createRecord(encodeKey(keyType, true), value)));

        assertThat(result.rows()).containsExactly(Map.of("id", 1, "start", 7L));
        assertThat(result.reasons().get(1L)).endsWith(AMBIGUOUS);
    }

    @Test
    void mappingFollowsARenamedFieldOfAKey() throws IOException {
        byte[] value = registerAvro("{'name': 'id', 'type': 'int'}").encodeRecord("{'id': 1}");
        FormatFixture job = createJob("avro", Map.of("parcel", "key.parcel"), "id int", "parcel int");
        subject = "parcels-key";
        registerProtobuf("message Key { int32 depot = 1; int32 parcel = 2; }");
        byte[] key = registerProtobuf("message Key { int32 depot = 1; int32 parcel_id = 2; }")
                .encodeRecord("parcel_id: 7");

        assertThat(job.stageRecords(List.of(createRecord(key, value))).rows())
                .containsExactly(Map.of("id", 1, "parcel", 7));
    }

    @Test
    void unitIsStoredAlthoughTheOtherIdentitiesExceedTheLimit() throws IOException {
        String otherFields = IntStream.range(0, 1_100)
                .mapToObj(index -> ", {'name': 'f" + index + "x".repeat(1_000) + "', 'type': 'null'}")
                .collect(Collectors.joining());
        FormatFixture job = createJob("avro", Map.of(), "at long");
        registerAvro(MILLIS + otherFields);
        registerAvro(MICROS + otherFields);

        assertThat(job.stageValues(
                                FakeRegistry.prependHeader(1, new byte[1]), FakeRegistry.prependHeader(2, new byte[1]))
                        .reasons())
                .containsOnlyKeys(1L);
    }

    private Producer registerPayment(String... records) {
        return registerAvro("{'name': 'pay', 'type': ['null', " + String.join(", ", records) + "]}");
    }

    private static String defineWait(String branches) {
        return "{'name': 'wait', 'type': ['null', " + branches + "]}";
    }

    /** Returns the identities of {@code job} as release 0.3.0 stores them. */
    private static String removeColumnFacts(FormatFixture job) throws IOException {
        JsonNode identities = new ObjectMapper().readTree(job.table.identitiesByJob.get("parcels"));
        ((ObjectNode) identities.at("/topics/parcels")).remove(List.of("#columns", "#owners", "#units"));
        return identities.toString();
    }

    private byte[] encodeKey(String keyType, boolean isMicros) throws IOException {
        String unit = isMicros ? "micros" : "millis";
        return switch (keyType) {
            case "record" -> registerAvro(MILLIS.replace("millis", unit)).encodeRecord("{'at': 7}");
            case "scalar" ->
                registerAvroType(MILLIS_TYPE.replace("millis", unit)).encodeRecord("7");
            default ->
                registerJson("{'properties': {'at': {'type': 'integer', 'title': 'io.debezium.time."
                                + (isMicros ? "MicroTime" : "Time") + "'}}}")
                        .encodeRecord("{'at': 7}");
        };
    }

    private FormatFixture createSuccessor(String format, String column) {
        FormatFixture job = createJob(format, Map.of(), column);
        job.table.identitiesByJob.put("parcels", EarlierRows.encodeIdentities(job.table.metadata.lastColumnId()));
        return job;
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> createRecord(byte[] key, byte[] value) {
        return new ConsumerRecord<>("parcels", 0, 0, ByteBuffer.wrap(key), ByteBuffer.wrap(value));
    }

    @Test
    void recordDoesNotGainTheColumnOfASecondaryRecord() throws IOException {
        FormatFixture job = createJob("avro", Map.of(), "pay struct<cents: int, fee: int>");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER);
        job.stageValues(registerPayment(CHARGE).encodeRecord("{'pay': null}"));
        String refund = REFUND.replace("cents", "fee");
        job.listRows(registerPayment(CHARGE, refund).encodeRecord("{'pay': {'Refund': {'fee': 3}}}"));
        Producer third = registerPayment(CHARGE.replace("}]}", "}, {'name': 'fee', 'type': 'int'}]}"), refund);

        assertThat(job.getReason(third.encodeRecord("{'pay': {'Charge': {'cents': 5, 'fee': 7}}}")))
                .contains("as_Charge")
                .endsWith(AMBIGUOUS);
        assertThat(job.listRows(third.encodeRecord("{'pay': {'Refund': {'fee': 4}}}")))
                .containsExactly(Map.of("pay", Map.of("fee", 4)));
    }

    @Test
    void laterRecordOfARootUnionDoesNotFillTheColumnOfAnEarlierOne() throws IOException {
        FormatFixture job = createJobWithFixedColumns(Map.of(), "cents int");
        job.listRows(registerRootUnion(CHARGE).encodeRecord("{'Charge': {'cents': 5}}"));
        Producer second = registerRootUnion(CHARGE, REFUND);

        assertThat(job.getReason(second.encodeRecord("{'Refund': {'cents': 3}}")))
                .endsWith(AMBIGUOUS);
        assertThat(job.listRows(second.encodeRecord("{'Charge': {'cents': 6}}")))
                .containsExactly(Map.of("cents", 6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsOfARootUnionShareOnlyAMappedColumn(boolean hasEarlierVersion) throws IOException {
        FormatFixture job = createJobWithFixedColumns(Map.of(), "cents int");
        if (hasEarlierVersion) {
            job.listRows(registerRootUnion(CHARGE).encodeRecord("{'Charge': {'cents': 5}}"));
        }
        byte[] refund = registerRootUnion(CHARGE, REFUND).encodeRecord("{'Refund': {'cents': 3}}");

        assertThat(job.getReason(refund)).contains("source.mapping").endsWith(AMBIGUOUS);
        assertThat(job.replaceSource(createSource("avro", Map.of("cents", "value.cents")))
                        .listRows(refund))
                .containsExactly(Map.of("cents", 3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsOfARootUnionStopSharingAColumnAfterAnUpgrade(boolean isChargeOlder) throws IOException {
        if (isChargeOlder) {
            registerRootUnion(CHARGE);
        }
        Producer union = registerRootUnion(CHARGE, REFUND);
        FormatFixture job = createJobWithFixedColumns(Map.of(), "cents int");
        job.table.identitiesByJob.put(
                "parcels",
                ("{'format_version':1,'topics':{'parcels':{'#owners':[[-1,'Charge'],[-1,'Refund']],"
                                + "'Charge':[[0,'cents']],'#columns':[[1,'cents']],'Refund':[[0,'cents']]}}}")
                        .replace('\'', '"'));
        byte[] refund = union.encodeRecord("{'Refund': {'cents': 3}}");

        assertThat(job.stageValues(refund).rows()).isEmpty();
        assertThat(job.getReason(refund)).contains("{cents: value.cents}").endsWith(AMBIGUOUS);
        assertThat(job.stageValues(union.encodeRecord("{'Charge': {'cents': 6}}"))
                        .rows())
                .hasSize(isChargeOlder ? 1 : 0);
        assertThat(job.replaceSource(createSource("avro", Map.of("cents", "value.cents")))
                        .listRows(refund))
                .containsExactly(Map.of("cents", 3));
    }

    @Test
    void recordDoesNotGainTheColumnOfAnEquallyOldRecord() throws IOException {
        FormatFixture job = createJobWithFixedColumns(Map.of(), "pay struct<cents: int, fee: int>");
        String refund = REFUND.replace("cents", "fee");
        job.listRows(registerPayment(CHARGE, refund).encodeRecord("{'pay': {'Refund': {'fee': 3}}}"));
        Producer second = registerPayment(CHARGE.replace("}]}", "}, {'name': 'fee', 'type': 'int'}]}"), refund);

        assertThat(job.getReason(second.encodeRecord("{'pay': {'Charge': {'cents': 5, 'fee': 7}}}")))
                .endsWith(AMBIGUOUS);
        assertThat(job.listRows(second.encodeRecord("{'pay': {'Refund': {'fee': 4}}}")))
                .hasSize(1);
    }

    private FormatFixture createJobWithFixedColumns(Map<String, String> mapping, String... columns) {
        FormatFixture job = createJob("avro", mapping, columns);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER);
        return job;
    }

    private Producer registerRootUnion(String... records) {
        return registerAvroType("[" + String.join(", ", records) + "]");
    }

    @Test
    void recordsThatSharedAStructBeforeAnUpgradeKeepIt() throws IOException {
        registerPayment(CHARGE);
        byte[] refund = registerPayment(CHARGE, REFUND).encodeRecord("{'pay': {'Refund': {'cents': 3}}}");
        FormatFixture job = createJob("avro", Map.of(), "pay struct<cents: int>");
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_DEAD_LETTER);
        job.table.identitiesByJob.put(
                "parcels",
                "{'format_version':1,'topics':{'parcels':{'Charge':[[0,'cents']],'Refund':[[0,'cents']]}}}"
                        .replace('\'', '"'));

        assertThat(job.listRows(refund)).containsExactly(Map.of("pay", Map.of("cents", 3)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newColumnTakesTheFieldOfItsNameOnlyIfItHasAnotherType(boolean changesType) throws IOException {
        byte[] value = registerAvro("{'name': 'amount', 'type': 'int'}").encodeRecord("{'amount': 5}");
        FormatFixture job = createJob("avro", Map.of());
        job.stageValues(value);
        job.table.updateSchema(update -> update.renameColumn("amount", "amount_old"));
        job.table.updateSchema(
                update -> update.addColumn("amount", changesType ? Types.DoubleType.get() : Types.IntegerType.get()));

        assertThat(job.stageValues(value).rows()).isEqualTo(changesType ? List.of(Map.of("amount", 5.0)) : List.of());
    }

    @Test
    void recordsWithOneSimpleNameHaveTheirOwnUnits() throws IOException {
        String window =
                "{'name': 'NAME', 'type': {'type': 'record', 'name': 'NAME.Window', 'fields': [{'name': 'start', 'type': TYPE}]}}";
        byte[] value = registerAvro(window.replace("NAME", "pickup").replace("TYPE", DEBEZIUM_MILLIS) + ", "
                        + window.replace("NAME", "delivery").replace("TYPE", DEBEZIUM_MICROS))
                .encodeRecord("{'pickup': {'start': 5}, 'delivery': {'start': 6}}");
        Map<String, Object> row = Map.of("pickup", Map.of("start", 5), "delivery", Map.of("start", 6L));

        assertThat(createJob("avro", Map.of()).listRows(value)).containsExactly(row);
        assertThat(createJob("avro", Map.of(), "id int").listRows(value)).containsExactly(row);
        FormatFixture evolvingJob = createJob("avro", Map.of(), "pickup struct<start: int>");
        evolvingJob.stageValues(registerAvro(window.replace("NAME", "pickup").replace("TYPE", DEBEZIUM_MILLIS))
                .encodeRecord("{'pickup': {'start': 5}}"));
        assertThat(evolvingJob.listRows(value)).containsExactly(row);
    }
}
