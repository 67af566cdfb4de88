package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LedgerListingTest extends SimulatedTableTest {
    @Test
    void listsTheLedgersOfManyJobsWithConcurrentRequests() throws Exception {
        TestJob job = startJob();
        committer.commitEpoch(job);
        TableLocations locations = ((LoadedTable) committer.loadTable()).getLocations();
        Map<String, String> expected = new HashMap<>();
        expected.put(
                job.getState().getUuid(),
                locations.getLedgerDirectory(job.getState().getUuid()));
        for (long index = 0; index < 64; index++) {
            String uuid = new UUID(index << 58, index).toString();
            expected.put(uuid, locations.getLedgerDirectory(uuid));
            fixture.storage.putObject(locations.getLedgerDirectory(uuid) + "floor", new byte[1]);
        }
        fixture.storage.putObject(locations.ledger() + "/cluster", new byte[1]);

        CompletableFuture<Map<String, String>> ledgers;
        try (var hold = fixture.simulator.addFault(Fault.hold(Target.LIST))) {
            ledgers = CompletableFuture.supplyAsync(new TableFiles(fixture.storage, locations)::listLedgers);
            hold.waitUntilTriggered(16, TableFixture.TIMEOUT);
        }

        assertThat(ledgers.join()).isEqualTo(expected);
    }
}
