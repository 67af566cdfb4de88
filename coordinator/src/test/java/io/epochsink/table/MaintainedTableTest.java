package io.epochsink.table;

import io.epochsink.coordinator.table.PlannedStore;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.commit.LoadedTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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

    /** Each pass stores a marker before it sweeps, so one more marker shows that the passes have ended. */
    void waitForPasses(int count, Runnable step) {
        String directory = ((LoadedTable) committer.loadTable()).getLocations().getMarkerDirectory();
        Set<String> markers = new HashSet<>(fixture.listObjects(directory));
        int expectedCount = markers.size() + count + 1;
        TableFixture.repeatUntil(count + " passes have ended", step, () -> {
            markers.addAll(fixture.listObjects(directory));
            return markers.size() >= expectedCount;
        });
    }

    void waitUntilDeleted(List<String> locations, Runnable step) {
        TableFixture.repeatUntil(
                "the files are deleted", step, () -> locations.stream().noneMatch(fixture::hasObject));
    }
}
