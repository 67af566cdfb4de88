package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.simulation.runtime.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cause that all writers share opens no round, and a backlog is staged while its previous epoch commits. */
class OverloadTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @ParameterizedTest
    @ValueSource(strings = {"", "pool"})
    void storageOutageOpensNoRound(String pool) {
        cluster.pool = pool;
        cluster.jobCount = 2;
        cluster.processCount = 4;
        cluster.runEachStep(20, (scenario, step) -> {
            scenario.runSeconds(5);
            // The outage begins at each step of an epoch, also after some groups have stored their files.
            long closedEpoch = scenario.getStatus().getClosedEpoch();
            scenario.waitUntil(() -> scenario.getStatus().getClosedEpoch() > closedEpoch);
            scenario.runEvents(3 * step);
            List<RoundId> rounds = listRounds(scenario);

            scenario.world.listMachines().forEach(machine -> scenario.world.network.block(machine.name, Network.STORE));
            scenario.runSeconds(90);
            scenario.world.coordinators.forEach(machine -> scenario.world.network.unblock(machine.name, Network.STORE));
            for (WriterMachine machine : scenario.world.writers) {
                scenario.runSeconds(1);
                scenario.world.network.unblock(machine.name, Network.STORE);
            }
            scenario.waitForSavedEpochs(10);

            assertThat(listRounds(scenario)).isEqualTo(rounds);
        });
    }

    @Test
    void processThatStaysBrokenAfterAnOutageIsExcluded() {
        cluster.run(scenario -> {
            String broken = scenario.world.writers.get(0).name;
            scenario.world.listMachines().forEach(machine -> scenario.world.network.block(machine.name, Network.STORE));
            scenario.runSeconds(30);
            scenario.world.listMachines().stream()
                    .filter(machine -> !machine.name.equals(broken))
                    .forEach(machine -> scenario.world.network.unblock(machine.name, Network.STORE));
            scenario.runSeconds(20);

            assertThat(scenario.getJob().getMembersList()).hasSize(4).noneMatch(member -> member.startsWith(broken));
            scenario.world.network.unblock(broken, Network.STORE);
        });
    }

    @Test
    void epochThatEveryProcessEncodesForMinutesIsSavedInItsRound() {
        cluster.run(scenario -> {
            List<RoundId> rounds = listRounds(scenario);
            scenario.world.writers.forEach(machine -> machine.encodingTime = Duration.ofMillis(100));
            for (int slice = 0; slice < cluster.sliceCount; slice++) {
                scenario.world.getChecker(Scenario.JOB).getSource().addRecords(slice, 300);
            }
            scenario.runSeconds(60);
            assertThat(scenario.getStatus().getBlockers(0).getCause()).isEqualTo("encoding");
            scenario.waitUntil(() -> scenario.getJob().getCommitted().getTotalRowCount() > 3_600);

            assertThat(listRounds(scenario)).isEqualTo(rounds);
            scenario.world.writers.forEach(machine -> machine.encodingTime = Duration.ZERO);
        });
    }

    @Test
    void secondEpochIsPreparedDuringACommitOnlyUnderABacklog() {
        cluster.processCount = 1;
        cluster.writersPerProcess = 1;
        cluster.partitionCount = 100_000;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(5);
            assertThat(scenario.getJob().getPreparedCount()).isEqualTo(1);

            scenario.world.getChecker(Scenario.JOB).getSource().addRecords(0, 20_000);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
            scenario.waitForSavedEpochs(1);
            scenario.getTable().setHolding(true);
            scenario.runSeconds(5);
            assertThat(scenario.getJob().getPreparedCount()).isEqualTo(2);

            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
        });
    }

    private static List<RoundId> listRounds(Scenario scenario) {
        return scenario.world.configuration.jobs().stream()
                .map(job -> scenario.getJob(job.getName()))
                .map(JobState::getRound)
                .toList();
    }
}
