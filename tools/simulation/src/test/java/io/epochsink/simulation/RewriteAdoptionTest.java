package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.simulation.store.Snapshot;
import io.epochsink.table.api.StoredFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A committer fails after its rewrites have finished, and before it has committed them. */
class RewriteAdoptionTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void successorCommitsTheOutputs() {
        cluster.run(scenario -> {
            List<String> outputs = blockCommitsUntilRewritten(scenario);

            assertThat(collectFilesAfterFailover(scenario)).containsAll(outputs);
        });
    }

    @Test
    void successorDoesNotCommitOutputsThatAnotherClientDeleted() {
        cluster.run(scenario -> {
            List<String> outputs = blockCommitsUntilRewritten(scenario);
            outputs.forEach(scenario.world.objects::deleteObject);

            assertThat(collectFilesAfterFailover(scenario)).doesNotContainAnyElementsOf(outputs);
        });
    }

    @Test
    void successorAdoptsOneOfTwoRewritesOfAnInput() {
        cluster.run(scenario -> {
            List<String> outputs = blockCommitsUntilRewritten(scenario);
            scenario.getTable().duplicateRecentRewrites();

            assertThat(collectFilesAfterFailover(scenario)).containsAll(outputs);
        });
    }

    private static List<String> blockCommitsUntilRewritten(Scenario scenario) {
        scenario.waitForSavedEpochs(2);
        assertThat(listOutputs(scenario)).isEmpty();
        scenario.getTable().setDroppingAll(true);
        scenario.runSeconds(25);
        List<String> outputs = listOutputs(scenario);
        assertThat(outputs).isNotEmpty();
        return outputs;
    }

    private static List<String> listOutputs(Scenario scenario) {
        return scenario.world
                .objects
                .listFiles("table0/data-", "")
                .map(StoredFile::location)
                .toList();
    }

    /** Returns the files of all snapshots that the table has in the next 20 s. */
    private static Set<String> collectFilesAfterFailover(Scenario scenario) {
        scenario.getOwner().kill(true);
        scenario.runSeconds(1);
        scenario.getTable().setDroppingAll(false);
        Set<String> locations = new HashSet<>();
        for (int second = 0; second < 20; second++) {
            scenario.runSeconds(1);
            scenario.getTable().getState().getSnapshots().values().stream()
                    .flatMap(Snapshot::streamLocations)
                    .forEach(locations::add);
        }
        return locations;
    }
}
