package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.TableState;
import org.junit.jupiter.api.Test;

/** Each run ends only once the dead-letter table has every committed dead letter once. */
class DeadLetterRollbackTest {
    @Test
    void rolledBackDeadLettersArePublishedAgain() {
        Scenario.Builder builder = new Scenario.Builder();
        builder.badRecordPolicy = BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER;
        builder.runEachStep(10, (scenario, step) -> {
            SimulatedTable deadLetters =
                    scenario.world.getTable(scenario.getTable().getName() + TableState.DEAD_LETTER_SUFFIX);
            scenario.waitUntil(() -> deadLetters.getState().getSnapshots().size() >= 3);
            scenario.runSeconds(step * 0.1);
            long formerHead = deadLetters.getState().getHeadSnapshotId();

            deadLetters.getExternalClient().rollBack();

            assertThat(deadLetters.getState().getHeadSnapshotId()).isNotEqualTo(formerHead);
            scenario.waitForSavedEpochs(2);
        });
    }
}
