package io.epochsink.tablesim.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyTest {
    private static final int DRAW_COUNT = 200_000;

    @Test
    void drawsHaveConfiguredQuantilesAndUniformApplyOffset() {
        List<Latency.Draw> draws = IntStream.range(0, DRAW_COUNT)
                .mapToObj(index -> Latency.DEFAULT_COMMIT.getDraw(1, "a.b", index))
                .toList();
        double[] latencies = draws.stream()
                .mapToDouble(draw -> draw.latencyMicros() / 1e3)
                .sorted()
                .toArray();
        double[] fractions = draws.stream()
                .mapToDouble(draw -> (double) draw.applyOffsetMicros() / draw.latencyMicros())
                .sorted()
                .toArray();
        assertThat(latencies[DRAW_COUNT / 2]).isCloseTo(300, within(5.0));
        assertThat(latencies[DRAW_COUNT * 99 / 100]).isCloseTo(2_000, within(60.0));
        assertThat(fractions[DRAW_COUNT / 10]).isCloseTo(0.1, within(0.01));
        assertThat(fractions[DRAW_COUNT * 9 / 10]).isCloseTo(0.9, within(0.01));
    }

    @Test
    void drawDependsOnSeedTableAndIndexOnly() {
        Latency latency = Latency.DEFAULT_COMMIT;
        assertThat(List.of(
                        latency.getDraw(1, "a.b", 1),
                        latency.getDraw(2, "a.b", 0),
                        latency.getDraw(1, "a.c", 0),
                        latency.getDraw(1, "a.b", 0)))
                .doesNotHaveDuplicates()
                .endsWith(latency.getDraw(1, "a.b", 0));
    }
}
