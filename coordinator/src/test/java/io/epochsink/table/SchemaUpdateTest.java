package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaUpdateTest extends SequencedTableTest {
    @Test
    void requestedColumnIsAddedOnceDespiteALostReplyAndADeposedCommitter() {
        saveEpochs(1);
        fixture.simulator.addFault(Fault.reset(Target.COMMIT).afterApplying().forSubstring("add-schema"));
        String requested = createSchemaJson("depot", Types.StringType.get());

        try (TestNode deposed = new TestNode(fixture, node.getState())) {
            deposed.requestSchema(job, requested);
            node.requestSchema(job, requested);
            waitUntilRequestEnds();
        }

        Schema schema = fixture.loadTable().schema();
        assertThat(fixture.loadTable().schemas()).hasSize(2);
        assertThat(schema.findField("depot")).isEqualTo(Types.NestedField.optional(3, "depot", Types.StringType.get()));
        assertThat(getJobState().getLayout().getSchemaJson()).isEqualTo(SchemaParser.toJson(schema));
        assertThat(getJobState().getFailure()).isEmpty();

        // The record of the request may be applied again.
        node.requestSchema(job, requested);
        assertThat(getJobState().getRequestedSchemaJson()).isEmpty();
        job.updateLayout(committer.loadTable());
        saveEpochs(1);
        assertTableHolds(job);
    }

    @Test
    void applicationJobGetsAnAddedColumnAlthoughNoEpochHasItsKey() {
        ClusterState.Builder state = node.getState().toBuilder().setFormatVersion(FormatVersions.LATEST);
        JobState.Builder application = getJobState().toBuilder();
        application.getSpecBuilder().getSourceBuilder().setType("application");
        application.getLayoutBuilder().setStoresFieldIdentities(true);
        node.close();
        fixture.loadTable()
                .updateSchema()
                .addColumn("depot", Types.StringType.get())
                .commit();

        node = new TestNode(
                fixture, state.putJobs(job.getName(), application.build()).build());

        TableFixture.waitUntil(
                "the layout has the column",
                () -> getJobState().getLayout().getSchemaJson().contains("depot"));
    }

    @Test
    void resumedJobIsNotAlignedWithTheSchemaFromBeforeItsFailure() {
        saveEpochs(1);
        node.failJob(job);
        assertThat(getJobState().getFailure()).isNotEmpty();
        fixture.loadTable()
                .updateSchema()
                .addColumn("depot", Types.StringType.get())
                .commit();
        CompletableFuture<JobState> alignable = new CompletableFuture<>();
        node.setStateObserver(state -> {
            JobState current = state.getJobsOrThrow(job.getName());
            if (Jobs.isRunnable(current) && Jobs.isVerified(current)) {
                alignable.complete(current);
            }
        });

        node.alterJob(job, AlterJob.newBuilder().setPaused(false));

        TableFixture.waitUntil("the job can be aligned", alignable::isDone);
        assertThat(alignable.join().getLayout().getSchemaJson()).contains("depot");
        assertThat(alignable.join().getLastFailedRoundNumber())
                .isEqualTo(getJobState().getRound().getNumber());
    }

    @Test
    void typeIsWidened() {
        node.requestSchema(job, createSchemaJson("parity", Types.LongType.get()));
        waitUntilRequestEnds();

        assertThat(fixture.loadTable().schema().findType(2)).isEqualTo(Types.LongType.get());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            note   | string       | once had a column named 'note'
            ID     | long         | once had a column named 'ID'
            id     | string       | Cannot change column type
            id     | int          | has no new field and no wider type
            _file  | string       | name of an Iceberg metadata column
            at     | timestamp_ns | timestamp_ns
            shard  | string       | shard
            """)
    void invalidRequestIsRefusedAndEpochsContinue(String name, String type, String expectedReason) {
        restartNode(() -> {
            fixture.loadTable()
                    .updateSchema()
                    .addColumn("note", Types.StringType.get())
                    .commit();
            fixture.loadTable().updateSchema().deleteColumn("note").commit();
            fixture.loadTable()
                    .updateSpec()
                    .addField("shard", Expressions.bucket("id", 4))
                    .commit();
        });

        node.requestSchema(job, createSchemaJson(name, Types.fromTypeName(type)));
        waitUntilRequestEnds();

        assertThat(getJobState().getLayout().getSchemaRefusal()).contains(expectedReason);
        saveEpochs(1);
        assertThat(SchemaParser.toJson(fixture.loadTable().schema()))
                .isEqualTo(job.getState().getLayout().getSchemaJson());
    }

    @Test
    void changeThatTheCatalogForbidsIsRefusedAndEpochsContinue() {
        fixture.simulator.addFault(Fault.error(Target.COMMIT, 403).forSubstring("add-schema"));

        node.requestSchema(job, createSchemaJson("depot", Types.StringType.get()));
        saveEpochs(2);
        waitUntilRequestEnds();

        assertThat(getJobState().getLayout().getSchemaRefusal()).contains("403");
        assertTableHolds(job);
    }

    @Test
    void changeIsRetriedThroughServerErrorsAndAnOutageWhileEpochsContinue() throws Exception {
        try (var error =
                fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forSubstring("add-schema"))) {
            node.requestSchema(job, createSchemaJson("depot", Types.StringType.get()));
            error.waitUntilTriggered(4, TableFixture.TIMEOUT);
            saveEpochs(2);
            TableFixture.waitUntil(
                    "status names the change",
                    () -> node.getTableStatus().getBlockedBy().contains("schema change of job parcels"));
            try (var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 403))) {
                error.close();
                outage.waitUntilTriggered(7, TableFixture.TIMEOUT);
            }
        }
        waitUntilRequestEnds();

        assertThat(fixture.loadTable().schema().findField("depot")).isNotNull();
    }

    @Test
    void structThatWasDroppedAndAddedAgainGetsItsFormerKey() {
        Types.NestedField city = Types.NestedField.optional(1, "city", Types.StringType.get());
        Types.NestedField zip = Types.NestedField.optional(2, "zip", Types.StringType.get());
        fixture.loadTable()
                .updateSchema()
                .addColumn("address", Types.StructType.of(city, zip))
                .commit();
        fixture.loadTable().updateSchema().deleteColumn("address").commit();
        fixture.loadTable()
                .updateSchema()
                .addColumn("address", Types.StructType.of(city))
                .commit();
        job.updateLayout(committer.loadTable());
        TableFixture.waitUntil(
                "the job has the schema",
                () -> getJobState()
                        .getLayout()
                        .getSchemaJson()
                        .equals(job.getState().getLayout().getSchemaJson()));

        node.requestSchema(
                job, createSchemaJson("address", Types.StructType.of(city, zip)).replace("true", "false"));
        waitUntilRequestEnds();

        assertThat(fixture.loadTable().schema().findField("address.zip")).isNotNull();
    }

    @Test
    void addedColumnEntersTheNameMapping() {
        Table table = fixture.loadTable();
        restartNode(() -> table.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit());

        node.requestSchema(job, createSchemaJson("depot", Types.StringType.get()));
        waitUntilRequestEnds();

        table.refresh();
        assertThat(table.properties().get(TableProperties.DEFAULT_NAME_MAPPING))
                .contains("depot")
                .isEqualTo(NameMappingParser.toJson(MappingUtil.create(table.schema())));
    }

    private static String createSchemaJson(String name, Type type) {
        return SchemaParser.toJson(new Schema(Types.NestedField.required(1_000, name, type)));
    }

    private void waitUntilRequestEnds() {
        TableFixture.waitUntil(
                "the request has ended",
                () -> getJobState().getRequestedSchemaJson().isEmpty());
    }

    private JobState getJobState() {
        return node.getState().getJobsOrThrow(job.getName());
    }
}
