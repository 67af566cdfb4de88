package io.epochsink.writer;

import static io.epochsink.writer.ClientFixture.appendRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.writer.staging.EpochStager;
import io.epochsink.writer.staging.OpenEpoch;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Epoch 1 has the offsets 0 and 1. Each test starts after its close, with the offsets 2 and 3 in the log. */
class EarlyStagingTest implements EpochStager, OpenEpoch {
    private static final Duration HALF_INTERVAL = Duration.ofMillis(50);

    private final List<String> calls = new ArrayList<>();
    private final ClientFixture fixture = new ClientFixture();
    private CompletableFuture<Void> partResult = CompletableFuture.completedFuture(null);
    private SliceWriter slice;

    @BeforeEach
    void closeFirstEpoch() {
        fixture.stager = this;
        fixture.spec = fixture.spec.toBuilder().setEpochIntervalMs(100).build();
        slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 2, 10);
        fixture.sendProgress(1, 1, 0);
        appendRecords(slice, 2, 10);
        calls.clear();
    }

    @Test
    void closePassesOnlyTheRecordsAfterTheLastPart() {
        advanceHalfAnInterval();
        appendRecords(slice, 1, 10);
        fixture.sendProgress(1, 2, 1);

        assertThat(calls).containsExactly("part 2 [2, 3]", "finish 2 [4]");
        assertThat(fixture.owner.getLastReport().getRanges(0).getRecordCount()).isEqualTo(3);
    }

    @Test
    void partThatIsReadAfterTheCloseIsIgnored() {
        fixture.shouldBlockNextLogTask = true;
        advanceHalfAnInterval();
        Runnable partRead = fixture.blockedLogTask;
        fixture.shouldBlockNextLogTask = true;
        fixture.sendProgress(1, 2, 0);

        partRead.run();
        fixture.blockedLogTask.run();
        fixture.loop.runDueTasks();

        assertThat(calls).containsExactly("whole 2 [2, 3]");
    }

    @Test
    void roundDiscardsTheWorkAndReplaysItsRecords() {
        advanceHalfAnInterval();
        fixture.completeRound(2, 2, Map.of(0, 2L));
        fixture.sendProgress(2, 2, 1);

        assertThat(calls).containsExactly("part 2 [2, 3]", "discard", "whole 2 [2, 3]");
    }

    @Test
    void deferredGroupDiscardsTheWork() {
        advanceHalfAnInterval();
        fixture.owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(1))
                        .setClosedEpoch(2)
                        .setBudget(FileBudget.newBuilder().setIsDeferred(true))));
        fixture.sendProgress(1, 3, 2);

        assertThat(calls).containsExactly("part 2 [2, 3]", "discard", "whole 3 [2, 3]");
    }

    @Test
    void cutThatLeavesABacklogDiscardsTheWork() {
        advanceHalfAnInterval();
        appendRecords(slice, 5, 4 << 20);
        fixture.sendProgress(1, 2, 1);

        assertThat(calls).containsExactly("part 2 [2, 3]", "discard", "whole 2 [2, 3, 4, 5, 6, 7]");
    }

    @Test
    void lateCloseDiscardsTheWork() {
        for (int count = 0; count < 22; count++) {
            advanceHalfAnInterval();
        }

        assertThat(calls).containsExactly("part 2 [2, 3]", "discard");
    }

    @Test
    void pauseOfTheProcessDiscardsTheWork() {
        advanceHalfAnInterval();
        fixture.pausedTime = Duration.ofHours(1);
        fixture.sendProgress(1, 2, 1);

        assertThat(calls).containsExactly("part 2 [2, 3]", "discard", "whole 2 [2, 3]");
    }

    @Test
    void repeatedFailuresMakeEarlyPartsRare() {
        partResult = CompletableFuture.failedFuture(new IllegalStateException("limit"));
        for (int epoch = 2; epoch <= 20; epoch++) {
            advanceHalfAnInterval();
            fixture.sendProgress(1, epoch, epoch - 1);
            appendRecords(slice, 1, 10);
        }

        assertThat(calls)
                .filteredOn(call -> call.startsWith("part"))
                .map(call -> call.split(" ", -1)[1])
                .containsExactly("2", "3", "5", "9", "17");
        assertThat(fixture.owner.getLastReport().getRanges(0).getEndOffset()).isEqualTo(22);
    }

    private void advanceHalfAnInterval() {
        fixture.loop.advance(HALF_INTERVAL);
    }

    private void recordCall(String name, StagingRequest request) {
        List<Long> offsets = new ArrayList<>();
        try (RecordCursor cursor = request.openCursor()) {
            while (cursor.next()) {
                offsets.add(cursor.getOffset());
            }
        }
        calls.add(name + " " + request.epoch() + " " + offsets);
    }

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        recordCall("whole", request);
        return CompletableFuture.completedFuture(fixture.stageRecords(request));
    }

    @Override
    public List<Duration> listLeadTimes(long payloadBytes) {
        return List.of(HALF_INTERVAL);
    }

    @Override
    public Optional<OpenEpoch> openEpoch() {
        return Optional.of(this);
    }

    @Override
    public CompletableFuture<Void> addRecords(StagingRequest part) {
        recordCall("part", part);
        return partResult;
    }

    @Override
    public CompletableFuture<StagedEpoch> finishEpoch(
            StagingRequest request, List<StagingInput> remainingInputs, Consumer<StagedEpoch> onEncoded) {
        recordCall("finish", request.withInputs(remainingInputs));
        return CompletableFuture.completedFuture(fixture.stageRecords(request));
    }

    @Override
    public void discardEpoch() {
        calls.add("discard");
    }
}
