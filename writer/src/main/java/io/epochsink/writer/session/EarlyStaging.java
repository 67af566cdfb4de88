package io.epochsink.writer.session;

import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.LogMark;
import io.epochsink.writer.staging.OpenEpoch;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the records of a staging group's next epoch to the stager before the close, so that the close only finishes the
 * files. It never cuts a log, so its work can be discarded at any time. See journal/early-staging.md.
 */
final class EarlyStaging {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyStaging.class);

    /**
     * Work is discarded if the close comes this much later than expected. That frees its memory, and bounds the age of its
     * files, which the coordinator counts from the close.
     */
    private static final Duration MAX_CLOSE_DELAY = Duration.ofSeconds(1);

    /** Beyond this multiple of the previous epoch's size, the records are probably a backlog, which the cut divides. */
    private static final int MAX_GROWTH_FACTOR = 4;

    private static final int MAX_SKIPPED_EPOCH_COUNT = 32;

    /** The work for one epoch. */
    private static final class Speculation {
        final StagingRequest request;
        final long deadlineNanos;
        final List<EventLoop.Timer> timers = new ArrayList<>();
        /** For each log, the end of the records that {@link #epoch} has. */
        List<LogMark> marks;

        long remainingBytes;
        boolean isPartInProgress;
        /** A part that is read after the close could have records from after the cut. */
        boolean isClosed;

        @Nullable
        OpenEpoch epoch;

        Speculation(StagingRequest request, long deadlineNanos, List<LogMark> marks, long maxBytes) {
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.marks = marks;
            remainingBytes = maxBytes;
        }
    }

    private final SessionContext context;
    private final EventLoop loop;
    private final Duration epochInterval;
    private long lastCloseNanos;
    private @Nullable Speculation current;
    /** It doubles with each consecutive epoch whose work is discarded. */
    private int backoffEpochCount;

    private long firstPermittedEpoch;

    EarlyStaging(SessionContext context, Duration epochInterval) {
        this.context = context;
        this.epochInterval = epochInterval;
        loop = context.loop();
    }

    /** Is called before the cut. The next close is expected one interval later, whatever the coordinator's clock says. */
    void recordClose() {
        lastCloseNanos = loop.getNanoTime();
        if (current != null) {
            current.isClosed = true;
        }
    }

    /**
     * Schedules the parts of the next epoch.
     *
     * @param request without inputs, and with the limits of the previous epoch
     * @param marks for each log, the end of the previous epoch
     */
    void scheduleEpoch(StagingRequest request, List<LogMark> marks, long previousPayloadBytes) {
        Duration timeToClose = epochInterval.minus(loop.getElapsed(lastCloseNanos));
        List<Duration> delays = context.stager().listLeadTimes(previousPayloadBytes).stream()
                .map(timeToClose::minus)
                .filter(delay -> !delay.isNegative())
                .toList();
        if (delays.isEmpty() || request.epoch() < firstPermittedEpoch) {
            return;
        }
        Duration timeout = timeToClose.plus(MAX_CLOSE_DELAY);
        Speculation speculation = new Speculation(
                request, loop.getNanoTime() + timeout.toNanos(), marks, MAX_GROWTH_FACTOR * previousPayloadBytes);
        delays.forEach(delay -> speculation.timers.add(loop.schedule(delay, () -> readPart(speculation))));
        speculation.timers.add(loop.schedule(timeout, () -> discardEpoch("the close is late")));
        current = speculation;
    }

    /**
     * Stages the closed epoch, with the earlier work if {@code cuts} contain all its records.
     *
     * @param inputDecorator was applied to the inputs of {@code request}
     */
    CompletableFuture<StagedEpoch> stageEpoch(
            StagingRequest request,
            List<LogEpoch> cuts,
            UnaryOperator<List<StagingInput>> inputDecorator,
            Consumer<StagedEpoch> onEncoded) {
        Speculation speculation = current;
        // After a pause of the process, the close can be handled before the timeout.
        if (speculation != null && speculation.epoch != null && loop.getNanoTime() - speculation.deadlineNanos < 0) {
            List<StagingInput> remainingInputs = new ArrayList<>();
            for (int index = 0; index < cuts.size(); index++) {
                cuts.get(index).findInputAfter(speculation.marks.get(index)).ifPresent(remainingInputs::add);
            }
            if (remainingInputs.size() == cuts.size()) {
                backoffEpochCount = 0;
                endSpeculation(speculation);
                return speculation.epoch.finishEpoch(request, inputDecorator.apply(remainingInputs), onEncoded);
            }
        }
        discardEpoch("the close is late, or leaves a backlog");
        return context.stager().stageEpoch(request, onEncoded);
    }

    /** Discards the work for the next epoch, if there is any. */
    void discardEpoch(String reason) {
        Speculation speculation = current;
        if (speculation == null) {
            return;
        }
        endSpeculation(speculation);
        if (speculation.epoch != null) {
            speculation.epoch.discardEpoch();
            StagingRequest request = speculation.request;
            firstPermittedEpoch = request.epoch() + 1 + backoffEpochCount;
            backoffEpochCount = Math.min(2 * backoffEpochCount + 1, MAX_SKIPPED_EPOCH_COUNT);
            LOG.debug(
                    "Discarding the early work for epoch {} of job {}: {}",
                    request.epoch(),
                    request.align().getSpec().getName(),
                    reason);
        }
    }

    private void endSpeculation(Speculation speculation) {
        speculation.timers.forEach(EventLoop.Timer::cancel);
        current = null;
    }

    /** A log's lock can be held during a disk read, so the event loop does not take it. */
    private void readPart(Speculation speculation) {
        if (speculation.isPartInProgress) {
            return;
        }
        speculation.isPartInProgress = true;
        List<LogMark> marks = speculation.marks;
        continueAfter(
                speculation,
                CompletableFuture.supplyAsync(
                        () -> marks.stream().map(LogMark::findIncrement).toList(), context.logExecutor()),
                increments -> stagePart(speculation, increments));
    }

    private void stagePart(Speculation speculation, List<LogMark.Increment> increments) {
        List<StagingInput> inputs = increments.stream()
                .map(LogMark.Increment::records)
                .filter(input -> input.recordCount() > 0)
                .toList();
        if (inputs.isEmpty()) {
            speculation.isPartInProgress = false;
            return;
        }
        speculation.remainingBytes -=
                inputs.stream().mapToLong(StagingInput::payloadBytes).sum();
        if (speculation.epoch == null) {
            speculation.epoch = context.stager().openEpoch().orElse(null);
        }
        if (speculation.epoch == null || speculation.remainingBytes < 0) {
            discardEpoch("the epoch is much larger than the previous one");
            return;
        }
        speculation.marks = increments.stream().map(LogMark.Increment::end).toList();
        continueAfter(
                speculation,
                speculation.epoch.addRecords(speculation.request.withInputs(inputs)),
                ignored -> speculation.isPartInProgress = false);
    }

    /** No result has an effect once {@code speculation} has ended. */
    private <T> void continueAfter(Speculation speculation, CompletableFuture<T> future, Consumer<T> nextStep) {
        loop.whenComplete(
                future,
                result -> {
                    if (speculation.equals(current) && !speculation.isClosed) {
                        nextStep.accept(result);
                    }
                },
                failure -> {
                    if (speculation.equals(current)) {
                        discardEpoch(failure.toString());
                    }
                });
    }
}
