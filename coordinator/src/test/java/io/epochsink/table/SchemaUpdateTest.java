package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobState;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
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
            """)
    void invalidRequestStopsTheJobAndChangesNothing(String name, String type, String expectedReason) {
        restartNode(() -> {
            fixture.loadTable()
                    .updateSchema()
                    .addColumn("note", Types.StringType.get())
                    .commit();
            fixture.loadTable().updateSchema().deleteColumn("note").commit();
        });

        node.requestSchema(job, createSchemaJson(name, Types.fromTypeName(type)));
        waitUntilRequestEnds();

        assertThat(getJobState().getFailure()).contains(expectedReason);
        assertThat(SchemaParser.toJson(fixture.loadTable().schema()))
                .isEqualTo(job.getState().getLayout().getSchemaJson());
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
