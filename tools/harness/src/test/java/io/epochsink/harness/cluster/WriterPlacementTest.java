package io.epochsink.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.cluster.ClusterOptions.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriterPlacementTest {
    private final Map<String, Integer> hostedWriters = Map.of("large", 4, "small", 4);

    @Test
    void packedPlacementGivesACostlierJobMoreProcesses() {
        assertThat(WriterPlacement.computeJobArguments(
                        hostedWriters, job -> job.equals("large") ? 2 : 1, 3, Placement.PACKED))
                .containsExactly(List.of("--job", "large=2"), List.of("--job", "large=2"), List.of("--job", "small=4"));
    }

    @Test
    void noProcessIsEmpty() {
        for (Placement placement : List.of(Placement.SPREAD, Placement.PACKED)) {
            assertThat(WriterPlacement.computeJobArguments(hostedWriters, 20, placement))
                    .hasSize(8)
                    .noneMatch(List::isEmpty);
        }
    }

    @Test
    void poolHasEveryProcessInZonesInTurn() {
        assertThat(WriterPlacement.computeJobArguments(hostedWriters, 4, Placement.POOL))
                .map(arguments -> String.join(" ", arguments))
                .containsExactly("--zone z0", "--zone z1", "--zone z2", "--zone z0");
    }
}
