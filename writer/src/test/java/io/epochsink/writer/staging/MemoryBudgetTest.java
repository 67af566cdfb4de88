package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    @Test
    void sharesOfAProcessThatReadsFilesFitItsHeap() {
        MemoryBudget budget = new MemoryBudget(512 << 20);
        long workingBytes = budget.getFileReadBytes()
                + budget.getFileIndexBytes()
                + budget.getLogBytes()
                + budget.getStagingBytes()
                + budget.getPlanCacheBytes();
        assertThat(workingBytes).isLessThan(budget.heapBytes());

        KnownIssue.expectFailure(
                "A writer process follows nearly as many files as its heap permits",
                () -> assertThat(workingBytes + budget.getFileStateBytes()).isLessThan(budget.heapBytes()));
    }
}
