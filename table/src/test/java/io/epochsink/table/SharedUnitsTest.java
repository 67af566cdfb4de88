package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.EarlierRows;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** The layout of a job with a schema has the time units that other jobs have stored. */
class SharedUnitsTest extends SimulatedTableTest {
    private static final String UNIT = "{'#units':[[1,'','','1/1000 s']]}";

    @Test
    void layoutHasTheCurrentUnitsOfOtherJobs() {
        JobSpec plain = TestJob.createSpec("parcels");
        fixture.startJob(committer, plain);
        JobSpec.Builder spec = plain.toBuilder();
        spec.getSourceBuilder().setOptionsJson("{\"schema_texts\": {}}");
        String identities = formatIdentities("'#other_jobs':" + UNIT);

        setIdentities("deleted", formatIdentities("'scans':" + UNIT));
        setIdentities("damaged", "#units");
        assertThat(committer.loadTable().getLayout(spec.build()).getFieldIdentities())
                .isEqualTo(identities);
        assertThat(committer.loadTable().getLayout(plain).getFieldIdentities()).isEmpty();

        setIdentities("parcels", identities);
        setIdentities("deleted", "");
        assertThat(committer.loadTable().getLayout(spec.build()).getFieldIdentities())
                .isEqualTo(formatIdentities(""));
    }

    @Test
    void jsonJobWithARegistryHasAConstantMarkOfEarlierRows() {
        TestJob job = startJob();
        String optionsJson = "{\"schema_registry_url\": \"http://localhost:8081\"}";
        assertThat(readIdentities(optionsJson)).isEmpty();

        committer.commitEpoch(job);
        String identities = readIdentities(optionsJson);
        fixture.loadTable()
                .updateSchema()
                .addColumn("note", Types.StringType.get())
                .commit();

        assertThat(identities).contains(EarlierRows.TOPIC).isEqualTo(readIdentities(optionsJson));
    }

    @Test
    void jobWithASchemaFileHasAMarkOfEarlierRows() {
        committer.commitEpoch(startJob());

        String identities = readIdentities("{\"format\": \"avro\", \"schema_texts\": {}}");

        KnownIssue.expectFailure(
                "A job with a schema file", () -> assertThat(identities).contains(EarlierRows.TOPIC));
    }

    private String readIdentities(String optionsJson) {
        JobSpec.Builder spec = TestJob.createSpec("successor").toBuilder();
        spec.getSourceBuilder().setOptionsJson(optionsJson);
        return committer.loadTable().getLayout(spec.build()).getFieldIdentities();
    }

    private static String formatIdentities(String topics) {
        return ("{'format_version':1,'topics':{" + topics + "}}").replace('\'', '"');
    }

    private void setIdentities(String job, String identities) {
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.field-identities." + job, identities)
                .commit();
    }
}
