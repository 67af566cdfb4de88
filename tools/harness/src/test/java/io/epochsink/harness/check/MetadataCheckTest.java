package io.epochsink.harness.check;

import static io.epochsink.harness.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.CommitCall.Snapshot;
import io.epochsink.harness.history.RunHistory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows that each check of the commits' metadata can fail. */
class MetadataCheckTest {
    private HistoryFixture run = new HistoryFixture();

    @Test
    void findsTwoEpochsInOneRequest() {
        chainLastTwoEpochs();
        assertViolation("holds 2 epochs; the limit is 1");
    }

    @Test
    void acceptsAChainThatTheJobPermits() {
        run = new HistoryFixture(Map.of("jobs.options.max_snapshots_per_request", "2"));
        chainLastTwoEpochs();
        assertThat(checkMetadata()).isEmpty();
    }

    @Test
    void findsAWatermarkThatTheEpochsRequestDidNotSet() {
        replaceLastCall(getLastCall().snapshots(), List.of(), Map.of());
        assertViolation("the commit of epoch 3 sets the watermark {}");
    }

    @Test
    void findsWrongTotalsInTheWatermark() {
        String key = "epochsink.watermark.job00";
        String watermark = getLastCall().properties().getOrDefault(key, "");
        for (String field : List.of("\"epoch\": ", "\"row_count\": ", "\"dead_letter_count\": ")) {
            replaceLastCall(getLastCall().snapshots(), List.of(), Map.of(key, watermark.replace(field, field + "1")));
            assertViolation("the commit of epoch 3 sets the watermark");
        }
    }

    @Test
    void findsAnEpochThatIncrementalReadersSkip() {
        Snapshot snapshot = getLastCall().snapshots().get(0);
        replaceLastCall(
                List.of(new Snapshot(snapshot.id(), snapshot.parentId(), "replace", snapshot.summary())),
                List.of(),
                getLastCall().properties());
        assertViolation("adds epoch 3 with the operation replace");
    }

    @Test
    void findsTheExpiryOfAnotherClientsSnapshot() {
        run.calls.add(run.createCall(4, 4, Map.of(CommitCall.OUTSIDE_OFFSET_KEY, "0")));
        run.calls.add(run.createCall(5, 5, Map.of()));
        replaceLastCall(getLastCall().snapshots(), List.of(1L), Map.of());
        assertThat(checkMetadata()).isEmpty();
        replaceLastCall(getLastCall().snapshots(), List.of(1L, 4L), Map.of());
        assertViolation("snapshot 4 of another client was expired");
    }

    @Test
    void findsASourceTimeThatMovesBack() {
        setSourceTime(2, 1_900);
        setSourceTime(3, 1_900);
        assertThat(checkMetadata()).isEmpty();
        setSourceTime(3, 1_899);
        assertViolation("epoch 3 moves the source time back");
    }

    @Test
    void findsASourceTimeThatPassesAnUnsavedEvent() {
        setSourceTime(2, 2_100);
        setSourceTime(3, 2_900);
        assertViolation("us older and unsaved");
    }

    private CommitCall getLastCall() {
        return run.calls.get(run.calls.size() - 1);
    }

    private void chainLastTwoEpochs() {
        Snapshot second = run.calls.remove(1).snapshots().get(0);
        replaceLastCall(
                List.of(second, getLastCall().snapshots().get(0)),
                List.of(),
                getLastCall().properties());
    }

    private void replaceLastCall(List<Snapshot> snapshots, List<Long> removedIds, Map<String, String> properties) {
        CommitCall call = getLastCall();
        run.calls.set(
                run.calls.size() - 1,
                new CommitCall(
                        call.table(),
                        call.receivedMicros(),
                        call.appliedMicros(),
                        call.repliedMicros(),
                        snapshots,
                        call.mainSnapshotId(),
                        removedIds,
                        properties));
    }

    private void setSourceTime(int epoch, long millis) {
        String time = Instant.EPOCH.plus(toMicros(millis), ChronoUnit.MICROS).toString();
        run.calls.set(
                epoch - 1,
                run.createCall(
                        epoch,
                        epoch,
                        Map.of("epochsink.epoch.job00", Integer.toString(epoch), "epochsink.source-time.job00", time)));
    }

    private List<Violation> checkMetadata() {
        RunHistory history = run.buildHistory();
        var violations = new Violations();
        CommitOrderCheck.checkTable(history, run.load.table(), violations);
        new MetadataCheck(history.jobs().get(0), violations).checkCommits();
        return violations.toList();
    }

    private void assertViolation(String messagePart) {
        assertThat(checkMetadata()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo(Promise.METADATA);
            assertThat(violation.message()).contains(messagePart);
        });
    }
}
