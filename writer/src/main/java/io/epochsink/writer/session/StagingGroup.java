package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SourceTypes;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.RecordsWaiting;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.LogMark;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import io.epochsink.writer.log.UnreadableLogException;
import io.epochsink.writer.record.SchemaChangeException;
import io.epochsink.writer.staging.BadRecordException;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingLimits;
import io.epochsink.writer.staging.StagingRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writers of one job in this process that share their files in one round. It cuts, stages and reports one epoch at a
 * time, because an epoch's end is known only once it is staged. If any member gives up the round, the group stops.
 */
final class StagingGroup {
    /** How long the first epoch waits for new slices to be read. Without it, their first records miss one commit. */
    private static final Duration NEW_SLICE_READ_TIMEOUT = Duration.ofMillis(50);

    /** The disorder that the manual's billing script allows; see {@code Report.very_late_row_count}. */
    private static final long VERY_LATE_MICROS = TimeUnit.MINUTES.toMicros(5);

    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

    /** The stager reports throttling for all jobs together. After this long, a job's uploads may be failing in this process alone. */
    private static final Duration MAX_THROTTLED_UPLOAD_TIME = Duration.ofMinutes(1);

    // Far above any window that a coordinator grants; it bounds memory if closed_epoch is invalid.
    private static final int MAX_UNSAVED_EPOCH_COUNT = 1_024;
    /** With more files, the parallel metadata upload saves little beside the cost of sending the report twice. */
    private static final int MAX_DRAFT_FILE_COUNT = 64;
    /** Of all members together, so that the report fits one message. */
    private static final int MAX_SOURCE_ERROR_CHARS = 1 << 20;
    /** Bounds what the connection buffers for one job, outside the stager's memory budget. */
    private static final int MAX_INLINE_BYTES = 2 << 20;
    /** What fits the report of one writer, if the coordinator sends no budget. One file is reserved for dead letters. */
    private static final StagingLimits DEFAULT_LIMITS =
            new StagingLimits(Limits.MAX_FILES_PER_REPORT - 1, Limits.MAX_MESSAGE_BYTES / 4);

    /** The lists have one element for each member. */
    private record ReportedEpoch(
            long number,
            List<LogEpoch> records,
            List<Report> reports,
            StagedEpoch staged,
            Instant scheduledCloseTime) {}

    private final SessionContext context;
    private final EventLoop loop;
    private final Align align;
    private final List<GroupMember> members;
    private final Consumer<WriterMessage.Builder> sender;
    // For each closed_epoch that has not been reported yet, when it was due.
    private final NavigableMap<Long, Instant> closeTimes = new TreeMap<>();
    private final Deque<ReportedEpoch> unsaved = new ArrayDeque<>();
    private final EarlyStaging earlyStaging;
    private final BacklogReporter backlogReporter;
    private StagingLimits limits = DEFAULT_LIMITS;
    private double extraRequestCount;
    private boolean isDeferred;
    /** The job's source time before {@link #nextEpoch}. */
    private long sourceTimeMicros = Long.MIN_VALUE;

    private GroupCutter.History history = GroupCutter.History.NONE;
    private @Nullable GroupCutter cutter;
    /** Exists while {@link #nextEpoch} is closed. */
    private @Nullable StagingMonitor monitor;

    private EventLoop.@Nullable Timer statusTimer;
    private @Nullable CompletableFuture<StagedEpoch> staging;
    private Duration previousUploadTime = Duration.ZERO;
    /** The first epoch that has not been reported. */
    private long nextEpoch;

    private boolean isEpochInProgress;
    private volatile boolean isStopped;

    StagingGroup(
            SessionContext context, Align align, List<GroupMember> members, Consumer<WriterMessage.Builder> sender) {
        this.context = context;
        this.align = align;
        this.members = members;
        this.sender = sender;
        loop = context.loop();
        nextEpoch = align.getResumeEpoch();
        earlyStaging = new EarlyStaging(
                context,
                Duration.ofMillis(Integer.toUnsignedLong(align.getSpec().getEpochIntervalMs())));
        backlogReporter = new BacklogReporter(
                context, align, members, MAX_SOURCE_ERROR_CHARS / members.size(), this::getState, sender);
    }

    /** Announces the members' assignments once {@code revocations} is complete, and then starts closing epochs. */
    void start(CompletableFuture<?> revocations, GroupCutter.History previousHistory) {
        history = previousHistory;
        continueAfter(
                revocations,
                ignored -> continueAfter(
                        combineFutures(members.stream()
                                .map(member -> member.session.announceAssignment(
                                        align, member.assignment, member.rewind.join()))),
                        announced -> awaitNewSlices()));
    }

    /** Stops closing and reporting epochs. Those that were reported can still be saved. */
    void stop() {
        isStopped = true;
        backlogReporter.stop();
        stopMonitor();
        earlyStaging.discardEpoch("the group has stopped");
        if (staging != null) {
            staging.cancel(false);
        }
    }

    GroupCutter.History getHistory() {
        return cutter == null ? history : cutter.getHistory(isEpochInProgress);
    }

    boolean isRunningIn(RoundId round) {
        return !isStopped && round.equals(align.getRound());
    }

    void onProgress(Progress progress) {
        if (!progress.getRound().equals(align.getRound())) {
            return;
        }
        if (progress.getSentUnixMs() > 0) {
            members.forEach(member ->
                    member.coverage.setClocks(progress.getSentUnixMs(), loop.getUnixMillis(), loop.getNanoTime()));
        }
        while (!unsaved.isEmpty() && unsaved.getFirst().number() <= progress.getSavedEpoch()) {
            ReportedEpoch epoch = unsaved.removeFirst();
            for (int index = 0; index < members.size(); index++) {
                members.get(index)
                        .recordSavedEpoch(
                                epoch.records().get(index),
                                epoch.reports().get(index),
                                epoch.staged(),
                                epoch.scheduledCloseTime());
            }
        }
        if (progress.getClosedEpoch() >= nextEpoch) {
            Instant scheduledCloseTime = Instant.ofEpochMilli(progress.getScheduledCloseUnixMs());
            if (closeTimes.putIfAbsent(progress.getClosedEpoch(), scheduledCloseTime) == null) {
                earlyStaging.recordClose();
            }
            if (closeTimes.size() > MAX_UNSAVED_EPOCH_COUNT) {
                closeTimes.pollFirstEntry();
            }
            limits = progress.hasBudget() ? toLimits(progress.getBudget()) : DEFAULT_LIMITS;
            sourceTimeMicros = progress.hasSourceTimeMicros() ? progress.getSourceTimeMicros() : Long.MIN_VALUE;
            isDeferred = progress.getBudget().getIsDeferred();
            extraRequestCount = progress.getBudget().getExtraRequestCount();
        }
        startDueEpoch();
        if (progress.getIsIdleProbe()) {
            answerIdleProbe();
        }
    }

    static CompletableFuture<Void> combineFutures(Stream<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    private BacklogReporter.GroupState getState() {
        return new BacklogReporter.GroupState(
                monitor == null ? nextEpoch - 1 : nextEpoch,
                nextEpoch - 1 - unsaved.size(),
                isEpochInProgress && (staging == null || staging.isDone()));
    }

    private void awaitNewSlices() {
        backlogReporter.start();
        List<Rewind> rewinds =
                members.stream().map(member -> member.rewind.join()).toList();
        GroupCutter created = new GroupCutter(
                rewinds.stream().map(Rewind::cutter).toList(),
                Duration.ofMillis(Integer.toUnsignedLong(align.getSpec().getIdleSliceTimeoutMs())),
                history);
        Runnable startClosing = () -> {
            cutter = created;
            startDueEpoch();
        };
        CompletableFuture<Void> read = combineFutures(
                rewinds.stream().flatMap(rewind -> rewind.created().stream()).map(SliceAppender::whenFirstCaughtUp));
        if (read.isDone()) {
            startClosing.run();
        } else {
            loop.schedule(NEW_SLICE_READ_TIMEOUT, startClosing);
            continueAfter(read, ignored -> startClosing.run());
        }
    }

    private void startDueEpoch() {
        if (isStopped || closeTimes.ceilingKey(nextEpoch) == null || unsaved.size() >= MAX_UNSAVED_EPOCH_COUNT) {
            return;
        }
        if (monitor == null) {
            monitor = new StagingMonitor(loop, context.workCount(), previousUploadTime);
            statusTimer = loop.schedule(STATUS_INTERVAL, this::sendStatus);
        }
        if (cutter != null && !isEpochInProgress) {
            isEpochInProgress = true;
            int maxFileCount = limits.maxFileCount();
            boolean isEmpty = isDeferred;
            readLogs(() -> cutEpoch(maxFileCount, isEmpty), this::stageEpoch);
        }
    }

    /** Runs on the log executor. */
    private List<LogEpoch> cutEpoch(int maxFileCount, boolean isEmpty) {
        if (isStopped) {
            return List.of();
        }
        members.forEach(member -> member.session.beforeEpochClose());
        return getCutter().cutEpoch(maxFileCount, isEmpty);
    }

    private void stageEpoch(List<LogEpoch> records) {
        StagingMonitor epochMonitor = Objects.requireNonNull(monitor);
        List<StagingInput> inputs = epochMonitor.observeInputs(getCutter().listInputs(records));
        if (inputs.isEmpty()) {
            earlyStaging.discardEpoch("the group is deferred");
            reportEpoch(records, records, StagedEpoch.EMPTY);
            return;
        }
        long number = nextEpoch;
        // In a backlog, throughput matters more than the latency of one upload.
        boolean hasBacklog =
                records.stream().anyMatch(epoch -> epoch.getSummary().hasBacklog());
        staging = earlyStaging.stageEpoch(
                createRequest(inputs, hasBacklog ? 0 : extraRequestCount, epochMonitor::countWork),
                records,
                epochMonitor::observeInputs,
                encoded -> continueAfter(
                        CompletableFuture.completedFuture(encoded), draft -> sendDraftReport(number, records, draft)));
        continueAfter(staging, staged -> {
            checkState(!staged.recordCounts().isEmpty(), "The stager omitted every record of epoch %s", nextEpoch);
            if (records.stream().allMatch(epoch -> GroupCutter.hasRecordCounts(epoch, staged.recordCounts()))) {
                reportEpoch(records, records, staged);
            } else {
                readLogs(
                        () -> getCutter().shortenEpoch(records, staged.recordCounts()),
                        shortened -> reportEpoch(records, shortened, staged));
            }
        });
    }

    /** Lets the coordinator store the epoch's metadata in parallel with its files. A shortened epoch has no draft. */
    private void sendDraftReport(long epoch, List<LogEpoch> records, StagedEpoch encoded) {
        if (epoch != nextEpoch
                || !align.getIsGroup()
                || encoded.files().isEmpty()
                || encoded.files().size() > MAX_DRAFT_FILE_COUNT
                || !records.stream().allMatch(cut -> GroupCutter.hasRecordCounts(cut, encoded.recordCounts()))) {
            return;
        }
        List<Report> parts = IntStream.range(0, members.size())
                .mapToObj(index -> members.get(index)
                        .createDraftReport(
                                records.get(index),
                                encoded,
                                getCutter().getCutLimit(),
                                MAX_SOURCE_ERROR_CHARS / members.size()))
                .toList();
        sender.accept(WriterMessage.newBuilder()
                .setDraftReport(addFiles(parts.get(0).toBuilder(), encoded)
                        .setRound(align.getRound())
                        .setEpoch(epoch)
                        .addAllInlineRows(encoded.inlineRows())
                        .addAllPeerReports(parts.subList(1, parts.size()))));
    }

    @CanIgnoreReturnValue
    private Report.Builder addFiles(Report.Builder report, StagedEpoch staged) {
        if (!staged.recordCounts().isEmpty()) {
            report.setMatchedMappings(staged.matchedMappings()).setFoundMappings(staged.foundMappings());
        }
        staged.unmatchedKeys()
                .ifPresent(keys -> report.setListsUnmatchedKeys(true).addAllUnmatchedKeys(keys));
        return report.addAllFiles(staged.files())
                .addAllDeadLetterFiles(staged.deadLetterFiles())
                .setLateRowCount(staged.rowTimes().countRowsBefore(sourceTimeMicros))
                .setVeryLateRowCount(staged.rowTimes()
                        .countRowsBefore(LongMath.saturatedSubtract(sourceTimeMicros, VERY_LATE_MICROS)));
    }

    /** A source error also needs an epoch, because only a report carries it. */
    private void answerIdleProbe() {
        if (isStopped || cutter == null || isEpochInProgress) {
            // Silence would count as idleness. The coordinator notices a stopped group, or one whose previous probe is
            // blocked on a log, only by a missing report.
            requestEpoch();
            return;
        }
        isEpochInProgress = true;
        continueAfter(CompletableFuture.supplyAsync(this::hasPendingRecords, context.logExecutor()), hasRecords -> {
            if (hasRecords
                    || members.stream()
                            .anyMatch(member -> !member.session.getSourceError().isEmpty())) {
                requestEpoch();
            }
            isEpochInProgress = false;
            startDueEpoch();
        });
    }

    private void requestEpoch() {
        sender.accept(WriterMessage.newBuilder()
                .setRecordsWaiting(RecordsWaiting.newBuilder()
                        .setWriterId(members.get(0).assignment.getWriterId())
                        .setRound(align.getRound())));
    }

    /** Runs on the log executor. */
    private boolean hasPendingRecords() {
        if (isStopped) {
            return false;
        }
        members.forEach(member -> member.session.beforeEpochClose());
        return getCutter().hasPendingBytes()
                || getCutter().hasPendingFingerprint()
                || getCutter().hasUnreadOffsets()
                || (SourceTypes.isBuiltIn(align.getSpec().getSource())
                        && getCutter().isEndSampleOverdue());
    }

    private void reportEpoch(List<LogEpoch> offered, List<LogEpoch> records, StagedEpoch staged) {
        Instant scheduledCloseTime = closeTimes.ceilingEntry(nextEpoch).getValue();
        EpochLimit limit = getCutter().getCutLimit();
        if (!offered.equals(records)) {
            limit = staged.limit();
        }
        List<Report> parts = new ArrayList<>();
        List<Report> reports = new ArrayList<>();
        for (int index = 0; index < members.size(); index++) {
            GroupMember member = members.get(index);
            parts.add(member.recordStagedEpoch(
                    records.get(index), staged, limit, MAX_SOURCE_ERROR_CHARS / members.size()));
            Report.Builder report =
                    parts.get(index).toBuilder().setRound(align.getRound()).setEpoch(nextEpoch);
            if (index == 0) {
                addFiles(report, staged);
            }
            reports.add(report.build());
            member.session.onReported(reports.get(index), scheduledCloseTime);
        }
        sender.accept(WriterMessage.newBuilder()
                .setReport(reports.get(0).toBuilder()
                        .addAllInlineRows(staged.inlineRows())
                        .addAllPeerReports(parts.subList(1, parts.size()))));
        unsaved.addLast(new ReportedEpoch(nextEpoch, records, reports, staged.withoutRows(), scheduledCloseTime));
        getCutter().recordReportedEpoch(offered, records, staged.countDataFiles(), staged.isMemoryExhausted());
        if (offered.equals(records) || staged.isMemoryExhausted()) {
            getCutter().recordStagingTime(Objects.requireNonNull(monitor).getStagingTime(), staged.countDataFiles());
        }
        finishEpoch(records);
    }

    private void finishEpoch(List<LogEpoch> records) {
        previousUploadTime = Objects.requireNonNull(monitor).getUploadTime();
        stopMonitor();
        closeTimes.remove(nextEpoch);
        nextEpoch++;
        staging = null;
        isEpochInProgress = false;
        List<LogMark> marks =
                records.stream().flatMap(epoch -> epoch.findEndMark().stream()).toList();
        if (!isStopped && marks.size() == records.size() && closeTimes.ceilingKey(nextEpoch) == null) {
            earlyStaging.scheduleEpoch(
                    createRequest(List.of(), extraRequestCount, context.workCount()::incrementAndGet),
                    marks,
                    records.stream().mapToLong(LogEpoch::getPayloadBytes).sum());
        }
        startDueEpoch();
    }

    private StagingRequest createRequest(List<StagingInput> inputs, double requestCount, Runnable onProgress) {
        return new StagingRequest(
                align, members.get(0).assignment.getMemberIndex(), nextEpoch, inputs, limits, requestCount, onProgress);
    }

    private void sendStatus() {
        // A coordinator that forms no groups would refuse the message.
        if (monitor != null && align.getIsGroup()) {
            boolean isThrottled =
                    context.stager().isThrottled() && monitor.getUploadTime().compareTo(MAX_THROTTLED_UPLOAD_TIME) < 0;
            StagingStatus.Builder status = monitor.sampleStatus().setIsThrottled(isThrottled);
            members.stream()
                    .filter(member -> !member.rewind.isDone())
                    .forEach(member -> status.addBlockedWriterIds(member.assignment.getWriterId()));
            sender.accept(WriterMessage.newBuilder()
                    .setStagingStatus(
                            status.setWriterId(members.get(0).assignment.getWriterId())
                                    .setRound(align.getRound())
                                    .setEpoch(nextEpoch)));
            statusTimer = loop.schedule(STATUS_INTERVAL, this::sendStatus);
        }
    }

    private void stopMonitor() {
        monitor = null;
        if (statusTimer != null) {
            statusTimer.cancel();
        }
    }

    private GroupCutter getCutter() {
        return Objects.requireNonNull(cutter);
    }

    private void readLogs(Supplier<List<LogEpoch>> operation, Consumer<List<LogEpoch>> nextStep) {
        boolean mayReadDisk = members.stream().anyMatch(member -> member.session.mayReadDisk());
        continueAfter(CompletableFuture.supplyAsync(operation, context.selectLogExecutor(mayReadDisk)), nextStep);
    }

    /** Every asynchronous result passes through here, so none has an effect after the group has stopped. */
    private <T> void continueAfter(CompletableFuture<T> future, Consumer<T> nextStep) {
        loop.whenComplete(
                future,
                result -> {
                    context.workCount().incrementAndGet();
                    try {
                        if (!isStopped) {
                            nextStep.accept(result);
                        }
                    } catch (RuntimeException error) {
                        failMembers(error);
                    }
                },
                this::failMembers);
    }

    /** Stops the group. Only the member that caused {@code error}, if that is known, loses its log. */
    private void failMembers(Throwable error) {
        if (isStopped) {
            return;
        }
        stop();
        List<GroupMember> failed = members;
        if (error instanceof GroupCutter.UnreadableLogException unreadable) {
            failed = List.of(members.get(unreadable.indexInGroup));
        } else if (error instanceof UnreadableLogException unreadable) {
            failed = listOwners(unreadable.getSlice());
        } else if (error instanceof SchemaChangeException) {
            failed = members.subList(0, 1);
        } else if (error instanceof BadRecordException badRecord) {
            failed = listOwners(badRecord.getSlice());
        }
        failed.forEach(member -> member.session.onFailure(error));
    }

    private List<GroupMember> listOwners(int slice) {
        return members.stream()
                .filter(member -> member.assignment.getSlicesList().contains(slice))
                .toList();
    }

    private static StagingLimits toLimits(FileBudget budget) {
        return new StagingLimits(
                Math.max(1, budget.getMaxFileCount()),
                Math.max(1, Math.min(budget.getMaxDescriptionBytes(), DEFAULT_LIMITS.maxDescriptionBytes())),
                Math.min(budget.getMaxInlineBytes(), MAX_INLINE_BYTES),
                budget.getMaxInlinePartitionBytes(),
                budget.getMaxInlinePartitionCount() == 0
                        ? Limits.DEFAULT_INLINE_PARTITION_COUNT
                        : budget.getMaxInlinePartitionCount(),
                budget.getAcceptsRowGroups());
    }
}
