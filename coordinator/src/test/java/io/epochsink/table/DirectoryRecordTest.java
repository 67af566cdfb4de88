package io.epochsink.table;

import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.UUID;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger that cannot be written delays only what needs it, and only until it is repaired. */
class DirectoryRecordTest extends SequencedTableTest {
    private static final String FORBIDDEN = "s3://warehouse/forbidden";

    @BeforeEach
    void forbidDirectory() {
        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("forbidden/"));
    }

    @Test
    void epochsAreSavedAgainOnceMistypedDirectoriesAreUnset() {
        restartNode(() -> fixture.loadTable()
                .updateProperties()
                .set(TableProperties.WRITE_DATA_LOCATION, FORBIDDEN + "/data")
                .set(TableLocations.LEDGER_PATH_PROPERTY, FORBIDDEN + "/ledger")
                .commit());
        TableFixture.waitUntil(
                "the record fails", () -> node.getTableStatus().getBlockedBy().contains("Cannot record"));

        fixture.loadTable()
                .updateProperties()
                .remove(TableProperties.WRITE_DATA_LOCATION)
                .remove(TableLocations.LEDGER_PATH_PROPERTY)
                .commit();

        saveEpochs(1);
    }

    @Test
    void ledgerOfTheDeadLetterTableDelaysNoEpoch() {
        TableLocations linked = new TableLocations(
                UUID.randomUUID().toString(), FORBIDDEN + "/a", FORBIDDEN + "/b", FORBIDDEN + "/ledger");
        restartNode(() -> fixture.loadTable()
                .updateProperties()
                .set(TableLocations.DEAD_LETTER_PROPERTY, linked.toJson())
                .commit());

        saveEpochs(1);
    }
}
