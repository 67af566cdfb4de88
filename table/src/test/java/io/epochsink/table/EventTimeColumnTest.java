package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import org.junit.jupiter.api.Test;

class EventTimeColumnTest extends SimulatedTableTest {
    @Test
    void jobFollowsARenameOfItsColumnAndStopsAtADrop() {
        JobSpec spec = createSpec("timestamptz").build();
        fixture.startJob(committer, spec);

        fixture.loadTable().updateSchema().renameColumn("time", "scanned").commit();
        fixture.loadTable().updateSchema().renameColumn("scanned", "scanned_at").commit();
        assertThat(committer.loadTable().getLayout(spec).toString()).contains("event_time_column: \"scanned_at\"");
        fixture.warehouse
                .createOrValidateTable(spec.toBuilder().clearColumns().build())
                .join();

        fixture.loadTable().updateSchema().deleteColumn("scanned_at").commit();
        assertThatThrownBy(() -> committer.loadTable().getLayout(spec)).hasMessageContainingAll("'time'", "missing");
    }

    @Test
    void advanceWhenIdleNeedsAColumnWithAZone() {
        JobSpec spec = createSpec("timestamp").setAdvanceWhenIdle(true).build();

        assertThatThrownBy(() -> fixture.startJob(committer, spec))
                .hasMessageContainingAll("advance_when_idle", "timestamptz");
    }

    private static JobSpec.Builder createSpec(String type) {
        return TestJob.createSpec("parcels").toBuilder()
                .addColumns(Column.newBuilder().setName("time").setType(type))
                .setEventTimeColumn("time");
    }
}
