package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import org.junit.jupiter.api.Test;

class MemoryBudgetsTest {
    private static final int MIB = 1 << 20;

    private final MemoryBudgets memory = new MemoryBudgets(3L * 160 * MIB, 160 * MIB);

    @Test
    void sixCertificatesStayBelowTheTotalAndLeaveMemoryForAnother() {
        int totalMib = 0;
        for (int index = 0; index < 6; index++) {
            totalMib += fillBudget(memory.createBudget());
        }

        assertThat(totalMib).isLessThan(3 * 160);
        assertThat(memory.createBudget().tryAcquire(4 * MIB)).isTrue();
    }

    @Test
    void twoCertificatesGetTheirWholeLimitAgainAfterARelease() {
        MemoryBudgets.Budget first = memory.createBudget();
        assertThat(fillBudget(first)).isEqualTo(160);
        assertThat(fillBudget(memory.createBudget())).isEqualTo(160);

        first.releaseBytes(160 * MIB);

        assertThat(fillBudget(first)).isEqualTo(160);
    }

    @Test
    void twelveCertificatesLeaveMemoryForACallOfAnother() {
        for (int index = 0; index < 12; index++) {
            assertThat(fillBudget(memory.createBudget())).isLessThanOrEqualTo(160);
        }

        boolean isAcquired = memory.createBudget().tryAcquire(MIB);

        KnownIssue.expectFailure(
                "About ten certificates", () -> assertThat(isAcquired).isTrue());
    }

    private static int fillBudget(MemoryBudgets.Budget budget) {
        int acquiredMib = 0;
        while (budget.tryAcquire(MIB)) {
            acquiredMib++;
        }
        return acquiredMib;
    }
}
