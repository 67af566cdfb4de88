package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.writer.staging.StagingMemory.Lease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagingMemoryTest {
    private final StagingMemory memory = new StagingMemory(3_200);
    private final List<Lease> granted = new ArrayList<>();

    @Test
    void blockedHoldersLeaveMemoryForALargeRequestAndThenForSmallOnes() {
        Lease first = requestLease(1_600);
        Lease second = requestLease(800);
        Lease large = memory.requestLease(0, 10_000, granted::add);
        Lease third = requestLease(200);
        Lease blocked = requestLease(101);
        Lease small = requestLease(50);

        assertThat(granted).containsExactly(first, second, large, third, small);
        assertThat(large.tryGrow(400)).isTrue();
        assertThat(small.tryGrow(101)).isFalse();
        second.close();
        assertThat(granted).endsWith(blocked);
        assertThat(memory.getUsedBytes()).isEqualTo(2_351);
    }

    @Test
    void leaseGrowsOnlyToItsFairShare() {
        Lease first = memory.requestLease(0, 10_000, granted::add);
        memory.requestLease(0, 10_000, granted::add);
        requestLease(200);

        assertThat(first.tryGrow(1_000)).isTrue();
        assertThat(first.tryGrow(1_001)).isFalse();
    }

    @Test
    void grantsLargeLeasesInOrderOfArrival() {
        Lease first = requestLease(1_000);
        Lease blocked = requestLease(1_500);
        Lease later = requestLease(200);
        assertThat(granted).containsExactly(first);

        blocked.cancelRequest();
        assertThat(granted).containsExactly(first, later);
    }

    @Test
    void growsALeaseToHalfOfThePool() {
        Lease lease = requestLease(10);
        assertThat(lease.tryGrow(1_600)).isTrue();
        assertThat(lease.tryGrow(1_601)).isFalse();
        assertThat(memory.getUsedBytes()).isEqualTo(1_600);
    }

    @Test
    void grantsLeasesAboveTheCapacityOneAtATime() {
        Lease first = requestLease(5_000);
        Lease second = requestLease(5_000);
        assertThat(granted).containsExactly(first);

        first.close();
        assertThat(granted).containsExactly(first, second);
    }

    private Lease requestLease(long sizeBytes) {
        return memory.requestLease(sizeBytes, sizeBytes, granted::add);
    }
}
