package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The mapping of a nested column fills it, or makes a bad record, although the job ignores unknown fields. */
@ParameterizedClass
@ValueSource(strings = {"json", "avro", "protobuf"})
class NestedMappingTest extends RegistryTest {
    private static final String JSON_RECORD =
            "{'customer': {'alias': 'Ada', 'address': {'city': 'Bern', 'zip': '3000'}}, 'stops': [{'city': 'Graz', 'zip': '8010'}]}";

    @Parameter
    String format;

    @Test
    void columnInAMappedStructIsFilled() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("shipping", "value.customer.address", "shipping.town", "value.customer.address.city"),
                "shipping struct<town: string, zip: string>");

        assertThat(job.listRows(encodeRecord()))
                .containsExactly(Map.of("shipping", Map.of("town", "Bern", "zip", "3000")));
    }

    @Test
    void columnsInAMappedStructAndInTheFieldsOwnStructAreFilled() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of(
                        "payer",
                        "value.customer",
                        "payer.name",
                        "value.customer.alias",
                        "customer.name",
                        "value.customer.alias"),
                "payer struct<name: string>",
                "customer struct<name: string>");

        assertThat(job.listRows(encodeRecord()))
                .containsExactly(Map.of("payer", Map.of("name", "Ada"), "customer", Map.of("name", "Ada")));
    }

    @Test
    void columnInAMappedListIsFilled() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("route", "value.stops", "route.element.town", "value.stops.city"),
                "route list<struct<town: string>>");

        assertThat(job.listRows(encodeRecord())).containsExactly(Map.of("route", List.of(Map.of("town", "Graz"))));
    }

    @Test
    void columnTakesAFieldBelowItsStruct() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("customer.city", "value.customer.address.city"), "customer struct<city: string>");

        assertThat(job.listRows(encodeRecord())).containsExactly(Map.of("customer", Map.of("city", "Bern")));
    }

    @Test
    void columnTakesAFieldOfAnInnerStruct() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("customer.city", "value.customer.address.city"),
                "customer struct<city: string, address: struct<zip: string>>");

        assertThat(job.listRows(encodeRecord()))
                .containsExactly(Map.of("customer", Map.of("city", "Bern", "address", Map.of("zip", "3000"))));
    }

    @Test
    void valueOutsideTheStructOfItsColumnMakesABadRecord() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("shipping.town", "value.customer.address.city"), "shipping struct<town: string>");

        assertThat(job.getReason(encodeRecord())).contains("source.mapping.shipping.town", "fills shipping");
    }

    @Test
    void valueInAListWithoutAColumnMakesABadRecord() throws IOException {
        FormatFixture job =
                createIgnoringJob(Map.of("route.element.town", "value.stops.city"), "route list<struct<town: string>>");

        assertThat(job.getReason(encodeRecord())).contains("source.mapping.route.element.town");
    }

    @Test
    void valueInAListOfAnotherColumnMakesABadRecord() throws IOException {
        FormatFixture job = createIgnoringJob(
                Map.of("route.element.town", "value.stops.city"),
                "route list<struct<town: string>>",
                "stops list<struct<zip: string>>");

        assertThat(job.getReason(encodeRecord())).contains("source.mapping.route.element.town");
    }

    private FormatFixture createIgnoringJob(Map<String, String> mapping, String... columns) {
        FormatFixture job = createJob(format, mapping, columns);
        job.spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE);
        return job;
    }

    private byte[] encodeRecord() throws IOException {
        return switch (format) {
            case "json" -> encodeLines(JSON_RECORD).get(0);
            case "avro" -> registerAvro("""
                    {'name': 'customer', 'type': {'type': 'record', 'name': 'Customer', 'fields': [
                        {'name': 'alias', 'type': 'string'},
                        {'name': 'address', 'type': {'type': 'record', 'name': 'Address', 'fields': [
                            {'name': 'city', 'type': 'string'}, {'name': 'zip', 'type': 'string'}]}}]}},
                    {'name': 'stops', 'type': {'type': 'array', 'items': 'Address'}}""").encodeRecord(JSON_RECORD);
            default -> registerProtobuf("""
                    message Parcel { Customer customer = 1; repeated Address stops = 2; }
                    message Customer { string alias = 1; Address address = 2; }
                    message Address { string city = 1; string zip = 2; }""").encodeRecord("""
                    customer {alias: 'Ada' address {city: 'Bern' zip: '3000'}} stops {city: 'Graz' zip: '8010'}""");
        };
    }
}
