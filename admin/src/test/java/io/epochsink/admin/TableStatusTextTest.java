package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.TableStatus;
import org.junit.jupiter.api.Test;

class TableStatusTextTest {
    private final TableStatus.Builder status =
            TableStatus.newBuilder().setTable("db.events").setOwner("c1");

    @Test
    void showsTheBacklogAndWhyATaskIsOff() {
        status.setLiveFileCount(7_500_000)
                .setBacklogFileCount(7_000_000)
                .setBacklogAgeMs(480_000)
                .setSourceTime("2027-01-07T08:00:00Z");
        status.addTasksBuilder().setName("expiry").setState("off").setReason("gc.enabled\u001bis false");
        status.addCapabilitiesBuilder().setFeature("tags").setState("refused");

        assertThat(TableStatusText.formatTable(status.build()).lines())
                .contains(
                        "Complete until      2027-01-07T08:00:00Z",
                        "Live files          7,500,000",
                        "Compaction backlog  7,000,000 files, waiting for up to 8 min",
                        "Catalog: refused    tags",
                        "expiry  off    gc.enabled is false");
    }

    @Test
    void showsNoCompletenessOfADeadLetterTable() {
        status.setIsDeadLetterTable(true).addTasksBuilder().setName("expiry");

        assertThat(TableStatusText.formatTable(status.build()))
                .contains("Live files")
                .doesNotContain("Complete until", "Open dead letters");
    }

    @Test
    void showsNoFiguresIfTheCommitterDoesNotAnswer() {
        status.setBlockedBy("The table's committer on node c1 does not answer");

        assertThat(TableStatusText.formatTable(status.build()))
                .contains("does not answer")
                .doesNotContain("Live files");
    }
}
