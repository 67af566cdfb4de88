package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.RoundId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery must not cause further rounds. */
class RecoveryTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void processesThatReturnOverSeveralSecondsJoinInOneRound() {
        cluster.processCount = 6;
        cluster.runEachStep(20, (scenario, step) -> {
            List<WriterMachine> lost = scenario.world.writers.subList(1, 6);
            lost.forEach(machine -> machine.kill(true));
            scenario.waitForSavedEpochs(4);
            long roundNumber = scenario.getJob().getRound().getNumber();

            for (WriterMachine machine : lost) {
                machine.startIfStopped();
                scenario.runSeconds(1.2);
            }
            scenario.waitUntil(() -> scenario.getJob().getMembersCount() == 12);

            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(roundNumber + 1);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 3})
    void processThatKeepsPausingTimesOutAtMostOnce(double firstPauseSeconds) {
        cluster.run(scenario -> {
            WriterMachine machine = scenario.world.writers.get(0);
            pauseProcess(scenario, machine, firstPauseSeconds);
            scenario.waitUntil(() -> scenario.getJob().getMembersCount() == 6
                    && scenario.getStatus().getPhase().equals("running"));
            RoundId round = scenario.getJob().getRound();

            for (int index = 0; index < 5; index++) {
                pauseProcess(scenario, machine, 3);
            }
            assertThat(scenario.getJob().getRound()).isEqualTo(round);

            scenario.runSeconds(20);
            machine.kill(false);
            scenario.runSeconds(2);
            assertThat(scenario.getJob().getRound())
                    .as("after the extension has ended")
                    .isNotEqualTo(round);
            machine.startIfStopped();
        });
    }

    @Test
    void silentProcessLosesItsSlicesWithinTheSessionTimeout() {
        cluster.runEachStep(10, (scenario, step) -> {
            scenario.runSeconds(step * 0.03);
            RoundId round = scenario.getJob().getRound();
            WriterMachine machine = scenario.world.writers.get(0);

            machine.kill(false);
            scenario.runSeconds(1.55);

            assertThat(scenario.getJob().getRound()).isNotEqualTo(round);
            machine.startIfStopped();
        });
    }

    private static void pauseProcess(Scenario scenario, WriterMachine machine, double seconds) {
        machine.getProcess().pause();
        scenario.runSeconds(seconds);
        machine.getProcess().resume();
        scenario.runSeconds(2);
    }
}
