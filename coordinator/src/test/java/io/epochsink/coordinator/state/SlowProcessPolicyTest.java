package io.epochsink.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.runtime.PauseMeter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SlowProcessPolicyTest {
    private final SlowProcessPolicy<String> policy = new SlowProcessPolicy<>();
    private final Map<String, Float> fractions = new TreeMap<>(Map.of("a", 0f, "b", 0f, "c", 0f, "d", 0f));
    private Duration now = Duration.ZERO;

    @Test
    void causeThatMostProcessesShareMarksNone() {
        fractions.putAll(Map.of("a", 0.9f, "b", 0.5f, "c", 0.2f));
        runSeconds(60);

        assertThat(listSlowProcesses()).isEmpty();
    }

    @Test
    void workThatSlowsEveryProcessDrivesOutOnlyHalfOfThem() {
        for (String process : List.of("a", "b", "c")) {
            fractions.replaceAll((name, fraction) -> name.equals(process) ? 0.8f : 0f);
            runSeconds(6);
        }

        assertThat(listSlowProcesses()).containsExactly("a", "b");
    }

    @Test
    void relapseDoublesTheTimeWithoutWork() {
        for (int expectedSeconds : new int[] {30, 60, 120}) {
            fractions.put("a", 0.8f);
            runSeconds(6);
            fractions.put("a", 0f);
            runSeconds(expectedSeconds - 1);
            assertThat(listSlowProcesses()).containsExactly("a");
            runSeconds(1);
            assertThat(listSlowProcesses()).isEmpty();
        }
    }

    @Test
    void oneLongPauseMarksNoProcess() {
        Duration interval = Duration.ofMillis(100);
        PauseMeter meter = new PauseMeter(interval);
        meter.recordTick(Duration.ofMinutes(1));
        for (int tick = 0; tick < 100; tick++) {
            fractions.put("a", meter.getPausedFraction());
            policy.recordObservations(fractions, tick * interval.toNanos());
            assertThat(listSlowProcesses()).isEmpty();
            meter.recordTick(interval);
        }
    }

    private void runSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            now = now.plusSeconds(1);
            policy.recordObservations(fractions, now.toNanos());
        }
    }

    private List<String> listSlowProcesses() {
        return fractions.keySet().stream().filter(policy::isSlow).toList();
    }
}
