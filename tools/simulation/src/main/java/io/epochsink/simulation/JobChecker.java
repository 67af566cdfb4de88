package io.epochsink.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedRequest;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.simulation.writer.SimulatedSource;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.Watermark;
import io.epochsink.writer.SavedEpoch;
import io.epochsink.writer.SliceWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks promises P1 to P8 for one job, at the event that could break each. It compares the table's rows with the
 * source itself, so it does not rely on the coordinator's validation of reports.
 */
final class JobChecker {
    record UnsavedRecord(long offset, long arrivalNanos) {}

    private final Scheduler scheduler;
    private final String jobName;
    private final SimulatedSource source;
    private final ObjectStore objects;
    private final CompletenessChecker completeness;
    /** The epochs in the table; epoch N is at index N - 1. */
    private final List<CompletedEpoch> tableEpochs = new ArrayList<>();

    private final Multimap<RoundId, String> recordedMembers = HashMultimap.create();
    /** The writer ids of each staging group that an Align has formed. */
    private final Multimap<RoundId, List<String>> alignedGroups = LinkedHashMultimap.create();

    /** The requests that were built while {@link #lacksCommittedEpoch} was true. */
    private final Set<SimulatedRequest> requestsSinceRestore = Sets.newIdentityHashSet();

    /** The content of {@link #tableEpochs} before the restore. */
    private List<CompletedEpoch> epochsBeforeRestore = List.of();

    private long recordedEpochBeforeRestore;
    private long restoreNanos = Long.MIN_VALUE;
    private JobState job = JobState.getDefaultInstance();
    private long highestRecordedEpoch;
    private long tableRowCount;
    /** Has each epoch that an acceptance has ever recorded as lost. */
    private final Map<Long, Long> lostRowCountsByEpoch = new TreeMap<>();

    private long nonEmptyEpochCount;
    private boolean isRolledBack;
    private boolean wasRolledBack;

    /** Whether the restored table lacks the job's watermark, or the epoch that its state has as committed. */
    private boolean lacksCommittedEpoch;

    /** Whether a request from before the restore has added what the restored table lacked. */
    private boolean hasRegainedCommittedEpoch;

    private LongConsumer freshnessRecorder = nanos -> {};

    JobChecker(Scheduler scheduler, String jobName, SimulatedSource source, ObjectStore objects) {
        this.scheduler = scheduler;
        this.jobName = jobName;
        this.source = source;
        this.objects = objects;
        completeness = new CompletenessChecker(scheduler, source);
    }

    SimulatedSource getSource() {
        return source;
    }

    /** Sets what receives, in nanoseconds, the time from each record's arrival until its writer learns it is saved. */
    void setFreshnessRecorder(LongConsumer recorder) {
        freshnessRecorder = recorder;
    }

    /** Checks each epoch that a request adds to {@code table}. While the table lacks one, the job must stop. */
    void observeTable(SimulatedTable table) {
        table.addListener(new TableListener() {
            @Override
            public void onRequestBuilt(SimulatedRequest request) {
                JobChecker.this.onRequestBuilt(request);
            }

            @Override
            public void onRequestApplied(SimulatedRequest request) {
                // A request from before a restore can still wait in the catalog, and be pinned to the restored head.
                boolean isAllowed = !isRolledBack && !requestsSinceRestore.contains(request);
                request.epochs().stream()
                        .filter(epochs -> epochs.job().equals(jobName))
                        .flatMap(epochs -> epochs.epochs().stream())
                        .forEach(epoch -> onEpochAdded(epoch.getCheckpoint(), table, isAllowed));
            }

            @Override
            public void onVersion(TableState previous, TableState current) {
                isRolledBack = current.findWatermark(jobName)
                        .filter(watermark -> watermark.lastEpochOnMain() < watermark.epoch())
                        .isPresent();
                wasRolledBack |= isRolledBack;
                current.findWatermark(jobName)
                        .ifPresent(watermark -> current.getLostEpochs().stream()
                                .filter(lost -> lost.jobUuid().equals(watermark.jobUuid()))
                                .forEach(lost -> lostRowCountsByEpoch.merge(lost.epoch(), lost.rowCount(), Math::max)));
                if (lacksCommittedEpoch && hasCommittedEpoch(current)) {
                    lacksCommittedEpoch = false;
                    hasRegainedCommittedEpoch = true;
                }
            }
        });
    }

    void onRequestBuilt(SimulatedRequest request) {
        if (lacksCommittedEpoch) {
            requestsSinceRestore.add(request);
        }
    }

    /** The table is back at {@code backup}. The job must stop if that lacks what {@code state} has, and continue otherwise. */
    void onTableRestored(TableState backup, JobState state) {
        job = state;
        restoreNanos = scheduler.getNowNanos();
        epochsBeforeRestore = List.copyOf(tableEpochs);
        recordedEpochBeforeRestore = highestRecordedEpoch;
        long epoch = backup.findWatermark(jobName).map(Watermark::epoch).orElse(0L);
        List<CompletedEpoch> lost = tableEpochs.subList((int) epoch, tableEpochs.size());
        tableRowCount -= lost.stream()
                .flatMap(entry -> entry.reports().stream())
                .flatMap(report -> report.getRangesList().stream())
                .mapToLong(SliceRange::getRecordCount)
                .sum();
        lost.clear();
        lacksCommittedEpoch = job.getAdopted() && !hasCommittedEpoch(backup);
        highestRecordedEpoch =
                lacksCommittedEpoch ? job.getCommitted().getEpoch() : Math.min(highestRecordedEpoch, epoch);
    }

    /** The operator accepts the loss that a restore has caused, and submits the job again. */
    void onLossAccepted() {
        job = JobState.getDefaultInstance();
        lacksCommittedEpoch = false;
        hasRegainedCommittedEpoch = false;
        highestRecordedEpoch = Math.min(highestRecordedEpoch, tableEpochs.size());
    }

    long getNonEmptyEpochCount() {
        return nonEmptyEpochCount;
    }

    boolean lacksCommittedEpoch() {
        return lacksCommittedEpoch;
    }

    boolean isFailureExpected() {
        return isRolledBack || lacksCommittedEpoch;
    }

    /** Returns whether every record is saved and the job has all its writers, or it has failed as it should. */
    boolean hasConverged() {
        if (isFailureExpected()) {
            return !job.getFailure().isEmpty();
        }
        return tableRowCount == source.getRecordCount()
                && completeness.hasConverged(job)
                && job.getCommitted().getTotalRowCount() + job.getCommitted().getTotalDeadLetterCount() == tableRowCount
                && job.getRoundStatus() == RoundStatus.ROUND_STATUS_ASSIGNED
                && job.getMembersCount() == job.getSpec().getWriterCount();
    }

    /** Returns the first unsaved record of each slice that has one. */
    Map<Integer, UnsavedRecord> findOldestUnsavedRecords() {
        return findFirstRecordsAfter(highestRecordedEpoch);
    }

    /** Returns the first record of each slice that no epoch in the table has. */
    Map<Integer, UnsavedRecord> findOldestRecordsOutsideTable() {
        return findFirstRecordsAfter(tableEpochs.size());
    }

    long countPreparedEpochsOutsideTable() {
        return job.getPreparedList().stream()
                .filter(epoch -> epoch.getCheckpoint().getEpoch() > tableEpochs.size())
                .count();
    }

    private Map<Integer, UnsavedRecord> findFirstRecordsAfter(long epoch) {
        Map<Integer, UnsavedRecord> recordsBySlice = new TreeMap<>();
        for (int slice = 0; slice < source.getSliceCount(); slice++) {
            Map.Entry<Long, Long> record = source.getRecords(slice).ceilingEntry(getEndOffset(epoch, slice));
            if (record != null) {
                recordsBySlice.put(slice, new UnsavedRecord(record.getKey(), record.getValue()));
            }
        }
        return recordsBySlice;
    }

    String describeProgress() {
        return "job %s has %d of %d records in the table and %d of %d writers"
                .formatted(
                        jobName,
                        tableRowCount,
                        source.getRecordCount(),
                        job.getMembersCount(),
                        job.getSpec().getWriterCount());
    }

    private boolean hasCommittedEpoch(TableState table) {
        return table.findWatermark(jobName)
                        .filter(watermark -> watermark.jobUuid().equals(job.getUuid()))
                        .isPresent()
                && containsCheckpoint(tableEpochs, job.getCommitted());
    }

    private static boolean containsCheckpoint(List<CompletedEpoch> epochs, Checkpoint checkpoint) {
        int number = (int) checkpoint.getEpoch();
        return number == 0
                || (number <= epochs.size()
                        && isSameCheckpoint(epochs.get(number - 1).checkpoint(), checkpoint));
    }

    /** A table does not store pending source times, so a checkpoint that was adopted from it has none. */
    private static boolean isSameCheckpoint(Checkpoint written, Checkpoint recorded) {
        Checkpoint.Builder adopted = written.toBuilder();
        if (written.hasCompleteness()) {
            adopted.getCompletenessBuilder().clearPendingSourceTimes();
        }
        return recorded.equals(written) || recorded.equals(adopted.build());
    }

    private void onEpochAdded(Checkpoint checkpoint, SimulatedTable table, boolean isAllowed) {
        CompletedEpoch epoch = objects.getLedgerEntry(checkpoint.getDigest());
        long number = checkpoint.getEpoch();
        check(isAllowed, () -> "P4: epoch " + number + " was added to a table that lacks an earlier one");
        check(number == tableEpochs.size() + 1, () -> "P4: epoch " + number + " follows epoch " + tableEpochs.size());
        List<Integer> reportedSlices = epoch.reports().stream()
                .flatMap(report -> report.getRangesList().stream())
                .map(SliceRange::getSlice)
                .sorted()
                .toList();
        check(
                reportedSlices.equals(IntStream.range(0, checkpoint.getEndOffsetsCount())
                                .boxed()
                                .toList())
                        && epoch.reports().stream()
                                        .map(Report::getRound)
                                        .distinct()
                                        .count()
                                == 1,
                () -> "P5: epoch " + number + " has the slices " + reportedSlices + ", or reports of several rounds");
        List<ObjectStore.Row> expectedRows = new ArrayList<>();
        for (int slice = 0; slice < checkpoint.getEndOffsetsCount(); slice++) {
            long start = getEndOffset(tableEpochs.size(), slice);
            long end = checkpoint.getEndOffsets(slice);
            check(end >= start, () -> "P2: epoch " + number + " moves a slice back to offset " + end);
            for (long offset :
                    source.getRecords(slice).subMap(start, Math.max(start, end)).keySet()) {
                expectedRows.add(new ObjectStore.Row(slice, offset));
            }
        }
        List<ObjectStore.Row> rows = readRows(epoch);
        check(
                rows.equals(expectedRows),
                () -> "P2, P3: epoch " + number + " adds " + rows + " instead of " + expectedRows);
        checkGroups(epoch);
        completeness.checkEpoch(epoch);
        checkSchema(epoch, expectedRows, table);
        tableEpochs.add(epoch);
        tableRowCount += rows.size();
        nonEmptyEpochCount += rows.isEmpty() ? 0 : 1;
    }

    void onJobState(JobState next) {
        job = next;
        Checkpoint committed = job.getCommitted();
        long number = committed.getEpoch();
        check(
                containsCheckpoint(lacksCommittedEpoch ? epochsBeforeRestore : tableEpochs, committed),
                () -> "P1: epoch " + number + " is recorded as committed, and is not in the table");
        check(
                job.getPreparedCount() <= 2 * job.getSpec().getMaxSnapshotsPerRequest(),
                () -> "P7: " + job.getPreparedCount() + " epochs are prepared");
        check(
                isFailureExpected()
                        || job.getFailure().isEmpty()
                        || (hasRegainedCommittedEpoch && job.getFailure().contains("saved epoch"))
                        || (wasRolledBack && job.getFailure().contains("rolled back")),
                () -> "The job stopped: " + job.getFailure());
        if (job.getLostRowCount() > 0) {
            scheduler.countBranch("lost rows omitted from status");
            check(
                    job.getLostRowCount()
                            <= lostRowCountsByEpoch.values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum(),
                    () -> "Status omits " + job.getLostRowCount() + " rows, and the accepted epochs have fewer");
        }
        highestRecordedEpoch = Math.max(highestRecordedEpoch, number);
        if (job.getRoundStatus() == RoundStatus.ROUND_STATUS_ASSIGNED) {
            recordedMembers.putAll(job.getRound(), job.getMembersList());
        }
    }

    void onAlignSent(Align align) {
        List<String> writerIds = align.getAssignmentsList().stream()
                .map(WriterAssignment::getWriterId)
                .toList();
        alignedGroups.putAll(align.getRound(), Lists.partition(writerIds, align.getIsGroup() ? writerIds.size() : 1));
        check(!lacksCommittedEpoch, () -> "P6: writers resume although the restored table lacks the committed epoch");
        long previousEpoch = align.getResumeEpoch() - 1;
        // A deposed coordinator may be out of date, but can still resume only where a committed epoch ended.
        boolean isCurrent =
                job.getRound().equals(align.getRound()) && job.getRoundStatus() == RoundStatus.ROUND_STATUS_ASSIGNED;
        check(
                isCurrent
                        ? previousEpoch == highestRecordedEpoch
                                && previousEpoch == job.getCommitted().getEpoch()
                                && job.getPreparedCount() == 0
                        : previousEpoch <= highestRecordedEpoch,
                () -> "P6: writers resume at epoch " + align.getResumeEpoch() + ", with epoch " + highestRecordedEpoch
                        + " committed and " + job.getPreparedCount() + " prepared");
        for (WriterAssignment assignment : align.getAssignmentsList()) {
            check(
                    recordedMembers.containsEntry(align.getRound(), assignment.getWriterId()),
                    () -> "P8: writer " + assignment.getWriterId() + " is admitted outside a recorded round");
            for (int index = 0; index < assignment.getSlicesCount(); index++) {
                int slice = assignment.getSlices(index);
                check(
                        assignment.getResumeOffsets(index) == getEndOffset(previousEpoch, slice),
                        () -> "P6: slice " + slice + " does not resume where epoch " + previousEpoch + " ended");
            }
        }
    }

    void onSaved(SavedEpoch saved) {
        long number = saved.epoch();
        check(number <= highestRecordedEpoch, () -> "P1: epoch " + number + " is announced before it is recorded");
        for (SliceRange range : saved.ranges()) {
            check(
                    range.getEndOffset() == getEndOffset(number, range.getSlice()),
                    () -> "P2: a writer is told that a range is saved in epoch " + number + ", which has another");
            source.getRecords(range.getSlice())
                    .subMap(range.getStartOffset(), range.getEndOffset())
                    .values()
                    .forEach(arrivalNanos -> freshnessRecorder.accept(scheduler.getNowNanos() - arrivalNanos));
        }
    }

    /** A writer whose last assignment was at {@code assignedNanos} cannot know of a later restore. */
    void checkSavedOffset(SliceWriter slice, long assignedNanos) {
        long endOffset = assignedNanos < restoreNanos
                ? getEndOffset(epochsBeforeRestore, recordedEpochBeforeRestore, slice.getSlice())
                : getEndOffset(highestRecordedEpoch, slice.getSlice());
        check(
                slice.getSavedOffset() <= endOffset,
                () -> "P1: slice " + slice.getSlice() + " counts as saved up to offset " + slice.getSavedOffset());
    }

    /** Returns the number of files of each epoch in the table. */
    List<Integer> listFileCounts() {
        return tableEpochs.stream()
                .map(epoch -> ObjectStore.listFileLocations(epoch).size())
                .toList();
    }

    /** The ledger names each slice's recorded owner, and a group's files hold rows of its own writers only. */
    private void checkGroups(CompletedEpoch epoch) {
        JobState aligned = epoch.job();
        String directory =
                StagedFileNames.getStagingLocation(aligned.getLayout().getDataLocation(), aligned.getUuid());
        for (Report report : epoch.reports()) {
            for (SliceRange range : report.getRangesList()) {
                check(
                        report.getWriterId().equals(aligned.getMembers(aligned.getSliceOwners(range.getSlice()))),
                        () -> "P5: the ledger names " + report.getWriterId() + " for slice " + range.getSlice()
                                + ", which it does not own");
            }
            List<String> group = alignedGroups.get(aligned.getRound()).stream()
                    .filter(writerIds -> writerIds.get(0).equals(report.getWriterId()))
                    .findAny()
                    // The file of inline rows is in a report of no writer.
                    .orElse(report.getWriterId().isEmpty() ? aligned.getMembersList() : List.of());
            for (StagedFile file : report.getFilesList()) {
                Set<String> owners = objects.findFile(directory + file.getName()).orElse(List.of()).stream()
                        .map(row -> aligned.getMembers(aligned.getSliceOwners(row.slice())))
                        .collect(Collectors.toSet());
                check(group.containsAll(owners), () -> "P5: a file of group " + group + " has rows of " + owners);
                if (owners.size() > 1) {
                    scheduler.countBranch("file of several writers committed");
                }
            }
        }
    }

    /** A record that arrives after a schema change has returned must be saved under that schema or a later one, unless the change only adds a column for which it has no value. */
    private void checkSchema(CompletedEpoch epoch, List<ObjectStore.Row> rows, SimulatedTable table) {
        int stagedSchemaId = Integer.parseInt(epoch.job().getLayout().getSchemaJson());
        for (ObjectStore.Row row : rows) {
            int arrivalSchemaId = table.getSchemaIdAt(
                    Objects.requireNonNull(source.getRecords(row.slice()).get(row.offset())));
            check(
                    IntStream.rangeClosed(stagedSchemaId + 1, arrivalSchemaId)
                            .mapToObj(table.getState()::findAddedColumn)
                            .allMatch(added -> added.isPresent() && !added.equals(row.findExtraKey())),
                    () -> "%s arrived under schema %d, and is saved under schema %d"
                            .formatted(row, arrivalSchemaId, stagedSchemaId));
        }
    }

    private List<ObjectStore.Row> readRows(CompletedEpoch epoch) {
        List<ObjectStore.Row> rows = new ArrayList<>();
        for (String location : ObjectStore.listFileLocations(epoch)) {
            objects.findFile(location)
                    .ifPresentOrElse(
                            rows::addAll, () -> check(false, () -> "P2: missing file " + location + " is added"));
        }
        rows.sort(Comparator.comparingInt(ObjectStore.Row::slice).thenComparingLong(ObjectStore.Row::offset));
        return rows;
    }

    /** Returns where the table's epoch ended for {@code slice}, or -1 if the table has no such epoch. */
    private long getEndOffset(long epoch, int slice) {
        return getEndOffset(tableEpochs, epoch, slice);
    }

    private static long getEndOffset(List<CompletedEpoch> epochs, long epoch, int slice) {
        if (epoch > epochs.size()) {
            return -1;
        }
        Checkpoint checkpoint = epoch == 0
                ? Checkpoint.getDefaultInstance()
                : epochs.get((int) epoch - 1).checkpoint();
        return slice < checkpoint.getEndOffsetsCount() ? checkpoint.getEndOffsets(slice) : 0;
    }

    private void check(boolean condition, Supplier<String> violation) {
        if (!condition) {
            scheduler.reportViolation(jobName + ": " + violation.get());
        }
    }
}
