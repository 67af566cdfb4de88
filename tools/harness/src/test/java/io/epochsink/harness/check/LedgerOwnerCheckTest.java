package io.epochsink.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerOwner;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LedgerOwnerCheckTest {
    private final HistoryFixture run = new HistoryFixture(Map.of());

    @Test
    void acceptsTheWritersThatReported() {
        assertThat(checkEntry(createOwner("w-0", 0), createOwner("w-1", 1))).isEmpty();
    }

    @Test
    void findsAGroupThatIsRecordedAsItsFirstWriter() {
        assertThat(checkEntry(createOwner("w-0", 0, 1))).map(Violation::promise).containsExactly(Violation.Promise.P5);
    }

    private List<Violation> checkEntry(LedgerOwner... owners) {
        Map<String, String> properties =
                Map.of("epochsink.watermark." + run.load.name(), "{\"epoch\": 1, \"ledger\": \"entry\"}");
        run.calls.replaceAll(call -> new CommitCall(
                call.table(),
                call.receivedMicros(),
                call.appliedMicros(),
                call.repliedMicros(),
                call.snapshots(),
                call.mainSnapshotId(),
                call.removedSnapshotIds(),
                properties));
        byte[] entry = Ledger.encodeEntry(
                LedgerEntry.newBuilder().addAllOwners(List.of(owners)).build());
        return LedgerOwnerCheck.checkOwners(run.buildHistory(), location -> Optional.of(entry));
    }

    private static LedgerOwner createOwner(String writerId, Integer... slices) {
        return LedgerOwner.newBuilder()
                .setWriterId(writerId)
                .addAllSlices(List.of(slices))
                .build();
    }
}
