package io.epochsink.writer.session;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.EpochCutter;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingLimits;
import io.epochsink.writer.staging.StagingRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One member's epochs in one round. Each is cut from the log, staged, reported and finally saved. Epochs are staged
 * concurrently, and reported in order, once each.
 */
final class EpochPipeline {
    /** How long the first epoch waits for new slices to be read. Without it, their first records miss one commit. */
    static final Duration NEW_SLICE_READ_TIMEOUT = Duration.ofMillis(50);

    // Far above any window that a coordinator grants; it bounds memory if closed_epoch is invalid.
    static final int MAX_UNSAVED_EPOCH_COUNT = 1_024;

    private static final StagingLimits LIMITS =
            new StagingLimits(Limits.MAX_FILES_PER_REPORT - 1, Limits.MAX_MESSAGE_BYTES / 4);

    /** The pipeline's results. */
    interface Observer {
        void onReportReady(Report report, Instant scheduledCloseTime);

        void onSaved(LogEpoch epoch, Report report, Instant scheduledCloseTime);

        /** The oldest unreported epoch cannot be cut or staged. The pipeline has stopped. */
        void onFailure(Throwable error);
    }

    private static final class OpenEpoch {
        final long number;
        final Instant scheduledCloseTime;

        @Nullable
        LogEpoch records;

        @Nullable
        CompletableFuture<StagedEpoch> staging;

        @Nullable
        StagedEpoch staged;

        @Nullable
        Throwable error;

        boolean isCancelled;

        OpenEpoch(long number, Instant scheduledCloseTime) {
            this.number = number;
            this.scheduledCloseTime = scheduledCloseTime;
        }
    }

    private record ReportedEpoch(
            LogEpoch records, Report report, Instant scheduledCloseTime, Map<Integer, Long> maxEventTimeMicros) {}

    private final SessionContext context;
    private final EventLoop loop;
    private final LogWorker logWorker;
    private final Align align;
    private final WriterAssignment assignment;
    private final EpochSizeLimit sizeLimit = new EpochSizeLimit();
    private final Observer observer;
    private final SourceTimes reportedTimes;
    private final SourceTimes savedTimes;
    // For each closed_epoch that has not been reported yet, when it was due.
    private final NavigableMap<Long, Instant> closeTimes = new TreeMap<>();
    private final Deque<OpenEpoch> unreported = new ArrayDeque<>();
    private final Deque<ReportedEpoch> unsaved = new ArrayDeque<>();
    private @Nullable EpochCutter cutter;
    private long nextEpoch;
    private boolean isStopped;

    EpochPipeline(
            SessionContext context,
            LogWorker logWorker,
            Align align,
            WriterAssignment assignment,
            SourceTimes earlierSavedTimes,
            Observer observer) {
        this.context = context;
        this.logWorker = logWorker;
        this.align = align;
        this.assignment = assignment;

        this.observer = observer;
        loop = context.loop();
        reportedTimes = earlierSavedTimes.copySlices(assignment.getSlicesList());
        savedTimes = earlierSavedTimes.copySlices(assignment.getSlicesList());
        nextEpoch = align.getResumeEpoch();
    }

    void start() {

        loop.whenComplete(logWorker.rewind(align, assignment), this::awaitNewSlices, this::fail);
    }

    RoundId getRound() {
        return align.getRound();
    }

    /** Returns the event times of the saved epochs, which no rewind takes back. */
    SourceTimes getSavedTimes() {
        return savedTimes;
    }

    /** Stops closing and reporting epochs. Those that were reported can still be saved. */
    void stop() {
        isStopped = true;
        cancelUnreportedEpochs();
    }

    private void cancelUnreportedEpochs() {
        for (OpenEpoch epoch : unreported) {
            epoch.isCancelled = true;
            if (epoch.staging != null) {
                epoch.staging.cancel(false);
            }
        }
        unreported.clear();
    }

    void onProgress(Progress progress) {
        while (!unsaved.isEmpty() && unsaved.getFirst().report().getEpoch() <= progress.getSavedEpoch()) {
            ReportedEpoch epoch = unsaved.removeFirst();
            savedTimes.addEpoch(epoch.maxEventTimeMicros());
            observer.onSaved(epoch.records(), epoch.report(), epoch.scheduledCloseTime());
        }
        if (progress.getClosedEpoch() >= nextEpoch) {
            closeTimes.putIfAbsent(progress.getClosedEpoch(), Instant.ofEpochMilli(progress.getScheduledCloseUnixMs()));
            if (closeTimes.size() > MAX_UNSAVED_EPOCH_COUNT) {
                closeTimes.pollFirstEntry();
            }
        }
        closeDueEpochs();
    }

    private void awaitNewSlices(Rewind rewind) {
        Runnable startClosing = () -> {
            cutter = rewind.cutter();
            closeDueEpochs();
        };
        CompletableFuture<Void> read = CompletableFuture.allOf(
                rewind.created().stream().map(SliceAppender::whenFirstCaughtUp).toArray(CompletableFuture[]::new));
        if (read.isDone()) {
            startClosing.run();
        } else {
            loop.schedule(NEW_SLICE_READ_TIMEOUT, startClosing);
            loop.whenComplete(read, ignored -> startClosing.run(), this::fail);
        }
    }

    private void closeDueEpochs() {
        Duration idleTimeout =
                Duration.ofMillis(Integer.toUnsignedLong(align.getSpec().getIdleSliceTimeoutMs()));
        while (cutter != null
                && !isStopped
                && closeTimes.ceilingKey(nextEpoch) != null
                && unreported.isEmpty()
                && unreported.size() + unsaved.size() < MAX_UNSAVED_EPOCH_COUNT) {
            OpenEpoch epoch =
                    new OpenEpoch(nextEpoch, closeTimes.ceilingEntry(nextEpoch).getValue());
            nextEpoch++;
            unreported.addLast(epoch);
            loop.whenComplete(
                    logWorker.cutEpoch(cutter, sizeLimit.takeNextLimit(), idleTimeout),
                    records -> stageEpoch(epoch, records),
                    error -> failEpoch(epoch, error));
        }
    }

    private void stageEpoch(OpenEpoch epoch, LogEpoch records) {
        if (epoch.isCancelled) {
            return;
        }
        epoch.records = records;
        if (records.getSummary().recordCount() == 0) {
            completeEpoch(epoch, StagedEpoch.EMPTY);
            return;
        }
        try {
            epoch.staging = context.stager()
                    .stageEpoch(new StagingRequest(
                            align, assignment.getMemberIndex(), epoch.number, List.of(records.getInput()), LIMITS));
            loop.whenComplete(epoch.staging, staged -> completeEpoch(epoch, staged), error -> failEpoch(epoch, error));
        } catch (RuntimeException error) {
            failEpoch(epoch, error);
        }
    }

    private void completeEpoch(OpenEpoch epoch, StagedEpoch staged) {
        LogEpoch records = Objects.requireNonNull(epoch.records);
        if (!epoch.isCancelled
                && staged.recordCounts().values().stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        < records.getSummary().recordCount()) {
            loop.whenComplete(
                    logWorker.shortenEpoch(Objects.requireNonNull(cutter), records, staged.recordCounts()),
                    shortened -> {
                        epoch.records = shortened;
                        completeEpoch(epoch, staged);
                    },
                    error -> failEpoch(epoch, error));
            return;
        }
        epoch.staged = staged;
        reportStagedEpochs();
    }

    private void failEpoch(OpenEpoch epoch, Throwable error) {
        epoch.error = error;
        reportStagedEpochs();
    }

    private void reportStagedEpochs() {
        while (!unreported.isEmpty()) {
            OpenEpoch epoch = unreported.getFirst();
            if (epoch.error != null) {
                fail(epoch.error);
            } else if (epoch.staged != null) {
                unreported.removeFirst();
                reportEpoch(epoch, Objects.requireNonNull(epoch.records), epoch.staged);
            } else {
                break;
            }
        }
        closeDueEpochs();
    }

    private void reportEpoch(OpenEpoch epoch, LogEpoch records, StagedEpoch staged) {
        LogEpoch.Summary summary = records.getSummary();
        closeTimes.remove(epoch.number);
        Report.Builder builder = Report.newBuilder()
                .setWriterId(assignment.getWriterId())
                .setRound(align.getRound())
                .setEpoch(epoch.number)
                .addAllRanges(summary.ranges())
                .addAllFiles(staged.files())
                .addAllDeadLetterFiles(staged.deadLetterFiles())
                .setHasBacklog(summary.hasBacklog())
                .setLogBytes(summary.log().bytes())
                .setMaxLogBytes(summary.log().maxBytes());
        if (!align.getSpec().getEventTimeColumn().isEmpty()) {
            reportedTimes.addEpoch(staged.maxEventTimeMicros());
            reportedTimes.getMinimum(summary).ifPresent(builder::setSourceTimeMicros);
        }
        Report report = builder.build();
        unsaved.addLast(new ReportedEpoch(records, report, epoch.scheduledCloseTime, staged.maxEventTimeMicros()));
        observer.onReportReady(report, epoch.scheduledCloseTime);
    }

    private void fail(Throwable error) {
        if (!isStopped) {
            stop();
            observer.onFailure(error);
        }
    }
}
