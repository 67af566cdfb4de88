package io.epochsink.flink.driver;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioLoader;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlinkRunTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "steady",
                "steady-serialized",
                "shared-table",
                "shared-table-serialized",
                "slow-store",
                "writer-crash",
                "rescale"
            })
    void supportsDefaultScenario(String name) {
        Scenario scenario = ScenarioLoader.loadScenario(name, Map.of());
        assertThatCode(() -> FlinkRun.checkSupported(scenario)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-crash", "steady-kafka"})
    void rejectsScenarioWithoutEquivalent(String name) {
        Scenario scenario = ScenarioLoader.loadScenario(name, Map.of());
        assertThatThrownBy(() -> FlinkRun.checkSupported(scenario)).hasMessageContaining("Cannot run scenario " + name);
    }
}
