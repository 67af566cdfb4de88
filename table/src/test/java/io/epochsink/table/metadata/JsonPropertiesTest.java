package io.epochsink.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** These values are stored, and layouts that hold them are compared as text across coordinators. */
class JsonPropertiesTest {
    @Test
    void locationsHaveOnlyTheirComponentsInOrder() {
        TableLocations locations = new TableLocations("u", "d", "m", "l");

        assertThat(locations.toJson()).isEqualTo("""
                {"version":1,"table_uuid":"u","data":"d","metadata":"m","ledger":"l"}""");
        assertThat(TableLocations.parseJson("key", locations.toJson())).isEqualTo(locations);
    }

    @Test
    void watermarkHasTheDocumentedFields() {
        JobWatermark watermark = new JobWatermark("u", 0, "", 2, 3, 1, "", 4, 5, null);

        assertThat(watermark.toJson()).isEqualTo("""
                {"version":1,"job_uuid":"u","epoch":0,"digest":"","snapshot_id":2,"sequence_number":3,\
                "first_sequence_number":1,"ledger":"","row_count":4,"dead_letter_count":5}""");
        assertThat(JobWatermark.parseJson("job", watermark.toJson())).isEqualTo(watermark);
    }

    @Test
    void lineageKeepsItsForks() {
        Lineage lineage = new Lineage(1, 9, 8, 7, 6, 1, 5, List.of(new Lineage.Fork(6, 2)));

        assertThat(JsonProperties.parseValue(Lineage.PROPERTY, lineage.toJson(), Lineage.class))
                .isEqualTo(lineage);
    }
}
