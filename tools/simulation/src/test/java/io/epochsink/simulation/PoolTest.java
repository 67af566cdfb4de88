package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.writer.SimulatedSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose writers the coordinators place. */
class PoolTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    PoolTest() {
        cluster.pool = "pool";
        cluster.processCount = 6;
    }

    @Test
    void jobOfALostZoneMovesInOneRound() {
        cluster.runEachStep(40, (scenario, step) -> {
            scenario.runEvents(10 * step);
            WriterMachine host = getOnlyHost(scenario);
            long roundNumber = scenario.getJob().getRound().getNumber();

            scenario.world.writers.stream()
                    .filter(machine -> machine.getZone().equals(host.getZone()))
                    .forEach(machine -> machine.kill(false));
            scenario.runSeconds(2);
            scenario.waitForSavedEpochs(3);

            assertThat(listHosts(scenario))
                    .map(WriterMachine::getZone)
                    .isNotEmpty()
                    .doesNotContain(host.getZone());
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(roundNumber + 1);
            assertThat(scenario.getJob().getMembersCount()).isEqualTo(12);
        });
    }

    @Test
    void processThatReturnsAfterItWasReplacedStopsItsWriters() {
        cluster.run(scenario -> {
            WriterMachine host = getOnlyHost(scenario);
            host.getProcess().pause();
            scenario.waitForSavedEpochs(4);
            RoundId round = scenario.getJob().getRound();

            host.getProcess().resume();
            scenario.runSeconds(5);

            assertThat(listHosts(scenario)).doesNotContain(host);
            assertThat(scenario.listWriterStatistics()).hasSize(12);
            assertThat(scenario.getJob().getRound()).isEqualTo(round);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobLeavesAProcessThatRunsAFifthOfTheTimeUnlessAllDo(boolean areAllSlow) {
        cluster.runEachStep(5, (scenario, step) -> {
            scenario.runSeconds(5);
            WriterMachine host = getOnlyHost(scenario);
            long roundNumber = scenario.getJob().getRound().getNumber();
            List<WriterMachine> slow = areAllSlow ? scenario.world.writers : List.of(host);

            for (int period = 0; period < 24; period++) {
                slow.forEach(machine -> machine.getProcess().pause());
                scenario.runSeconds(0.4);
                slow.forEach(machine -> machine.getProcess().resume());
                scenario.runSeconds(0.1);
            }

            assertThat(getOnlyHost(scenario).equals(host)).isEqualTo(areAllSlow);
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(roundNumber + (areAllSlow ? 0 : 1));
        });
    }

    @Test
    void restartOfAllCoordinatorsMovesNoWriter() {
        cluster.jobCount = 3;
        cluster.runEachStep(40, (scenario, step) -> {
            scenario.runSeconds(5);
            List<String> members = scenario.getJob().getMembersList();
            scenario.world.coordinators.forEach(machine -> machine.kill(true));
            scenario.runSeconds(step / 4.0);
            scenario.world.coordinators.forEach(Machine::startIfStopped);
            scenario.waitForSavedEpochs(8);

            assertThat(scenario.getJob().getMembersList()).containsExactlyInAnyOrderElementsOf(members);
        });
    }

    @Test
    void jobLeavesAProcessThatCannotReachTheStore() {
        cluster.run(scenario -> {
            WriterMachine host = getOnlyHost(scenario);
            scenario.world.network.block(host.name, Network.STORE);
            scenario.waitForSavedEpochs(4);

            assertThat(getOnlyHost(scenario)).isNotSameAs(host);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage", "source"})
    void jobReachesTheOnlyIntactProcessAndStays(String fault) {
        cluster.processCount = 3;
        cluster.recordsPerSecond = 10;
        cluster.runEachStep(6, (scenario, step) -> {
            List<WriterMachine> idle = new ArrayList<>(scenario.world.writers);
            idle.remove(getOnlyHost(scenario));
            WriterMachine intact = idle.get(step % 2);
            List<WriterMachine> broken = new ArrayList<>(scenario.world.writers);
            broken.remove(intact);

            for (int second = 0; second < 100; second++) {
                broken.forEach(machine -> setFault(scenario, machine, fault, true));
                scenario.runSeconds(1);
                if (second >= 35) {
                    assertThat(getOnlyHost(scenario).name).isEqualTo(intact.name);
                }
            }

            scenario.waitForSavedEpochs(2);
            broken.forEach(machine -> setFault(scenario, machine, fault, false));
        });
    }

    /** The catalog's outage causes the backlog, and moves no job by itself. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void jobWithABacklogLeavesItsProcessOnlyIfTheLogDiskIsFull(boolean isDiskFull) {
        cluster.processCount = 3;
        cluster.recordsPerSecond = 10;
        cluster.runEachStep(6, (scenario, step) -> {
            WriterMachine host = getOnlyHost(scenario);
            setFault(scenario, host, "disk", isDiskFull);
            scenario.getTable().setDroppingAll(true);

            for (int second = 0; second < 100; second++) {
                scenario.runSeconds(1);
                if (second >= 35) {
                    assertThat(getOnlyHost(scenario).equals(host)).isNotEqualTo(isDiskFull);
                }
            }

            scenario.getTable().setDroppingAll(false);
            scenario.waitForSavedEpochs(2);
            setFault(scenario, host, "disk", false);
        });
    }

    @Test
    void fullLogDiskNeitherMovesNorDelaysAHealthyJob() {
        cluster.processCount = 3;
        cluster.recordsPerSecond = 10;
        cluster.run(scenario -> {
            long roundNumber = scenario.getJob().getRound().getNumber();
            long savedEpoch = scenario.getSavedEpoch();

            scenario.world.writers.forEach(machine -> setFault(scenario, machine, "disk", true));
            scenario.runSeconds(100);

            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(roundNumber);
            assertThat(scenario.getSavedEpoch()).isGreaterThan(savedEpoch + 90);
            scenario.world.writers.forEach(machine -> setFault(scenario, machine, "disk", false));
        });
    }

    @Test
    void jobThatFailsOnEveryProcessMovesWithBackoff() {
        cluster.run(scenario -> {
            long roundNumber = scenario.getJob().getRound().getNumber();

            for (int second = 0; second < 300; second++) {
                scenario.world.writers.forEach(machine -> setFault(scenario, machine, "source", true));
                scenario.runSeconds(1);
            }

            assertThat(scenario.getJob().getRound().getNumber() - roundNumber).isBetween(3L, 8L);
            scenario.world.writers.forEach(machine -> setFault(scenario, machine, "source", false));
        });
    }

    @Test
    void sourceErrorThatBlocksNoSliceMovesNoWriter() {
        cluster.run(scenario -> {
            RoundId round = scenario.getJob().getRound();
            getOnlyHost(scenario)
                    .getApplications()
                    .forEach(application -> application.setNotice("schema.json is ignored"));

            scenario.runSeconds(60);

            assertThat(scenario.getJob().getRound()).isEqualTo(round);
        });
    }

    @Test
    void deletedJobLeavesNoWriter() {
        cluster.run(scenario -> {
            JobState job = scenario.getJob();
            scenario.world.alterJob(AlterJob.newBuilder().setJob(Scenario.JOB).setDelete(job.getUuid()));
            scenario.runSeconds(2);

            assertThat(scenario.listWriterStatistics()).isEmpty();
            scenario.world.submitJob(job.getSpec());
        });
    }

    @Test
    void writerCountGrowsWithinTenSecondsOfAFivefoldBurstAndShrinksLater() {
        cluster.autoscale = true;
        cluster.processCount = 1;
        cluster.recordsPerSecond = 700;
        cluster.run(scenario -> {
            SimulatedSource source = scenario.world.getChecker(Scenario.JOB).getSource();
            scenario.runSeconds(10);
            assertThat(scenario.getJob().getMembersCount()).isEqualTo(1);

            source.startProducing(4 * cluster.recordsPerSecond, 1);
            scenario.runSeconds(10);
            assertThat(scenario.getJob().getMembersCount()).isBetween(3, 4);

            source.stopProducing();
            scenario.runSeconds(45);
            assertThat(scenario.getJob().getMembersCount()).isBetween(3, 4);
            scenario.runSeconds(30);
            assertThat(scenario.getJob().getMembersCount()).isEqualTo(1);
        });
    }

    private static void setFault(Scenario scenario, WriterMachine machine, String fault, boolean isActive) {
        switch (fault) {
            case "source" -> machine.getApplications().forEach(application -> application.setLoginFailing(isActive));
            case "disk" -> machine.getDisks().forEach(disk -> disk.setFull(isActive));
            default -> {
                scenario.world.network.unblock(machine.name, Network.STORE);
                if (isActive) {
                    scenario.world.network.block(machine.name, Network.STORE);
                }
            }
        }
    }

    private static WriterMachine getOnlyHost(Scenario scenario) {
        List<WriterMachine> hosts = listHosts(scenario);
        assertThat(hosts).hasSize(1);
        return hosts.get(0);
    }

    private static List<WriterMachine> listHosts(Scenario scenario) {
        return scenario.world.writers.stream()
                .filter(machine ->
                        machine.isRunning() && !machine.getApplications().isEmpty())
                .toList();
    }
}
