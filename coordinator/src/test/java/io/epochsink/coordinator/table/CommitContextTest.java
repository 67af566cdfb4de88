package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.Slice;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class CommitContextTest {
    @Test
    void recordHoldsTheAdoptionsThatFitAndAtLeastOne() {
        assertThat(CommitContext.limitUpdates(Collections.nCopies(60, createAdoption(100))))
                .hasSize(60);
        assertThat(CommitContext.limitUpdates(Collections.nCopies(60, createAdoption(1_200_000))))
                .hasSize(2);
        assertThat(CommitContext.limitUpdates(Collections.nCopies(60, createAdoption(3_000_000))))
                .hasSize(1);
    }

    private static JobUpdate createAdoption(int nameLength) {
        return JobUpdate.newBuilder()
                .setAdoptWatermark(
                        AdoptWatermark.newBuilder().addSlices(Slice.newBuilder().setName("x".repeat(nameLength))))
                .build();
    }
}
