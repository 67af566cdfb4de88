package io.epochsink.table;

import io.epochsink.coordinator.table.PlannedStore;
import io.epochsink.table.api.BuildResult;

/** The set-up of tests that run the maintenance planners against the simulated table service. */
abstract class MaintainedTableTest extends RewritableTableTest {
    @Override
    TestCommitter openCommitter() {
        return fixture.openCommitter(store -> new PlannedStore(TableFixture.TABLE, store));
    }

    PlannedStore getPlanners() {
        return (PlannedStore) committer.store();
    }

    BuildResult buildMaintenanceRequest() {
        return getPlanners().buildMaintenanceRequest();
    }
}
