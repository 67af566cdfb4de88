package io.epochsink.flink.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.ScenarioLoader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableCheckTest {
    private final JobLoad load = new RunPlan(
                    ScenarioLoader.loadScenario(
                            "steady",
                            Map.of("duration", "10s", "writers", "1", "slices", "1", "events_per_second", "10")),
                    0)
            .createJobLoads()
            .get(0);
    private final long eventCount = load.countEvents();
    private final TableCheck check = new TableCheck(List.of(load));

    @Test
    void acceptsEveryEventOnce() {
        assertThat(checkCommits(0, 40, 40, eventCount)).isEmpty();
        assertThat(check.getRowCount()).isEqualTo(eventCount);
    }

    @Test
    void reportsRepeatedCommit() {
        assertThat(checkCommits(0, 40, 0, 40, 40, eventCount))
                .singleElement()
                .asString()
                .contains("[0, 40)", "2 times");
    }

    @Test
    void reportsGap() {
        assertThat(checkCommits(0, 40, 41, eventCount))
                .singleElement()
                .asString()
                .contains("missing");
    }

    @Test
    void reportsUnsavedEvents() {
        assertThat(checkCommits(0, eventCount - 3)).singleElement().asString().startsWith("3 events were not saved");
    }

    /** Takes the start and end offset of each commit. */
    private List<String> checkCommits(long... offsets) {
        for (int index = 0; index < offsets.length; index += 2) {
            OffsetCounts rows = new OffsetCounts();
            rows.addRange(0, offsets[index], offsets[index + 1], 1);
            check.addRows(load.name(), rows.encodeRuns(), index);
        }
        check.finishCheck(offsets.length);
        return check.getViolations();
    }
}
