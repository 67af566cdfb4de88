package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private final AdmissionQueue queue = new AdmissionQueue(Runnable::run, 1, 100);
    private final List<String> started = new ArrayList<>();

    @Test
    void admitsInOrderAsTheBudgetAllows() {
        AdmissionQueue.Ticket first = submitTask("job", "first");
        submitTask("job", "withdrawn").withdraw();
        submitTask("job", "second");
        submitTask("job", "third");
        first.finishEncoding(100);
        assertThat(started).containsExactly("first");
        first.release();
        assertThat(started).containsExactly("first", "second");
    }

    @Test
    void letsAnotherJobPassOneThatHoldsTheBudget() {
        submitTask("stuck", "first").finishEncoding(100);
        submitTask("stuck", "second");
        submitTask("healthy", "other").finishEncoding(1);
        submitTask("healthy", "waits for the other");
        assertThat(started).containsExactly("first", "other");
    }

    private AdmissionQueue.Ticket submitTask(String job, String name) {
        return queue.submitTask(job, ticket -> started.add(name));
    }
}
