package io.epochsink.harness.check;

import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.RowId;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.load.JobLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * P2 and P3: each snapshot that a reader saw holds exactly the records of the epochs committed up to it, and the rows
 * of outside clients, less the rows that those deleted. A fence or a compaction must leave the rows unchanged.
 */
final class ContentCheck {
    private final RunHistory history;
    private final String table;
    private final Violations violations;
    private final List<JobHistory> jobs;

    /** By snapshot id. */
    private final Map<Long, Position> positions = new HashMap<>();

    private final List<Long> outsideOffsets = new ArrayList<>();
    private final List<RowId> deletedRows = new ArrayList<>();
    private long lastSnapshotId = CommitCall.NO_SNAPSHOT;

    /** The last epoch of each of {@link #jobs}, and the counts of outside and of deleted rows, up to a snapshot. */
    private record Position(List<Long> epochs, int outsideRowCount, int deletedRowCount) {}

    private record Scan(Kind kind, long snapshotId, long baseSnapshotId) {}

    ContentCheck(RunHistory history, String table, Violations violations) {
        this.history = history;
        this.table = table;
        this.violations = violations;
        this.jobs = history.getJobsOfTable(table);
        positions.put(lastSnapshotId, new Position(jobs.stream().map(job -> 0L).toList(), 0, 0));
        JobHistory.selectAppliedCalls(history.callsByTable().getOrDefault(table, List.of()))
                .forEach(call -> call.snapshots().forEach(this::addSnapshot));
    }

    void checkObservations() {
        Map<Scan, List<Observation>> scans = history.observations().stream()
                .filter(observation -> observation.table().equals(table))
                .collect(Collectors.groupingBy(
                        shard -> new Scan(shard.kind(), shard.snapshotId(), shard.baseSnapshotId()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        scans.entrySet().parallelStream().forEach(scan -> checkScan(scan.getKey(), scan.getValue()));
        if (scans.keySet().stream().noneMatch(scan -> scan.kind() == Kind.FINAL_SCAN)) {
            violations.addViolation(Promise.P2, table, "the table was not scanned at the end of the run");
        }
        if (scans.keySet().stream().noneMatch(scan -> scan.kind() == Kind.DEAD_LETTERS)) {
            checkDeadLetters(new HashMap<>());
        }
    }

    private void addSnapshot(CommitCall.Snapshot snapshot) {
        List<Long> epochs = new ArrayList<>(getPosition(lastSnapshotId).epochs());
        for (int index = 0; index < jobs.size(); index++) {
            epochs.set(
                    index, snapshot.findEpoch(jobs.get(index).getLoad().name()).orElse(epochs.get(index)));
        }
        snapshot.findNumber(CommitCall.OUTSIDE_OFFSET_KEY).ifPresent(outsideOffsets::add);
        Optional.ofNullable(snapshot.summary().get(CommitCall.DELETED_EVENT_KEY))
                .map(RowId::parseEventId)
                .ifPresent(deletedRows::add);
        lastSnapshotId = snapshot.id();
        positions.put(lastSnapshotId, new Position(epochs, outsideOffsets.size(), deletedRows.size()));
    }

    private Position getPosition(long snapshotId) {
        return Objects.requireNonNull(positions.get(snapshotId));
    }

    private void checkScan(Scan scan, List<Observation> shards) {
        long shardCount =
                shards.stream().map(Observation::shardIndex).distinct().count();
        if (shardCount != shards.size() || shardCount != shards.get(0).shardCount()) {
            throw new IllegalArgumentException("Cannot check " + scan + " of table " + table + ": it has "
                    + shards.size() + " observations of " + shardCount + " shards, expected one of each of "
                    + shards.get(0).shardCount());
        }
        Map<String, OffsetCounts> rows = new HashMap<>();
        for (Observation shard : shards) {
            shard.rows().forEach((job, runs) -> getCounts(rows, job).addRuns(runs, 1));
            for (String error : shard.errors()) {
                violations.addViolation(Promise.P2, table, "snapshot %d: %s", scan.snapshotId(), error);
            }
        }
        if (scan.kind() == Kind.DEAD_LETTERS) {
            checkDeadLetters(rows);
        } else if (positions.containsKey(scan.snapshotId()) && positions.containsKey(scan.baseSnapshotId())) {
            checkRows(scan, rows);
        } else {
            violations.addViolation(Promise.P3, table, "a reader saw %s, which the catalog's history lacks", scan);
        }
    }

    private void checkRows(Scan scan, Map<String, OffsetCounts> difference) {
        Position start = getPosition(scan.baseSnapshotId());
        Position end = getPosition(scan.snapshotId());
        for (int index = 0; index < jobs.size(); index++) {
            JobHistory job = jobs.get(index);
            OffsetCounts counts = getCounts(difference, job.getLoad().name());
            long[] startOffsets = job.getEndOffsets(start.epochs().get(index));
            // The final scan is compared with every committed epoch, whichever snapshot it read.
            long[] endOffsets = job.getEndOffsets(
                    scan.kind() == Kind.FINAL_SCAN
                            ? Long.MAX_VALUE
                            : end.epochs().get(index));
            for (int slice = 0; slice < endOffsets.length; slice++) {
                counts.addRange(slice, startOffsets[slice], endOffsets[slice], -1);
                addBadRecords(counts, job.getLoad(), slice, startOffsets[slice], endOffsets[slice], 1);
            }
        }
        for (long offset : outsideOffsets.subList(start.outsideRowCount(), end.outsideRowCount())) {
            getCounts(difference, JobLoad.OUTSIDE_JOB).addRange(0, offset, offset + 1, -1);
        }
        for (RowId row : deletedRows.subList(start.deletedRowCount(), end.deletedRowCount())) {
            getCounts(difference, row.job()).addRange(row.slice(), row.offset(), row.offset() + 1, 1);
        }
        for (int index = 0; index < jobs.size(); index++) {
            JobHistory job = jobs.get(index);
            if (job.getLoad().variations().hasReplayableEvents()) {
                subtractReplayedRows(
                        getCounts(difference, job.getLoad().name()),
                        job.getLoad(),
                        job.getEndOffsets(end.epochs().get(index)),
                        scan.kind());
            }
        }
        reportDifference(
                difference,
                scan.kind() == Kind.FINAL_SCAN ? Promise.P2 : Promise.P3,
                "snapshot " + scan.snapshotId() + " (" + scan.kind() + ", epochs " + end.epochs() + ")");
    }

    /**
     * A scan may add one copy of a replayable dead letter of a committed epoch, and the final scan must have one. No scan
     * may remove it, so a second copy in any snapshot is found.
     */
    private static void subtractReplayedRows(OffsetCounts difference, JobLoad load, long[] endOffsets, Kind kind) {
        List<OffsetCounts.Run> candidates = kind == Kind.FINAL_SCAN
                ? IntStream.range(0, endOffsets.length)
                        .mapToObj(slice -> new OffsetCounts.Run(slice, 0, endOffsets[slice], 1))
                        .toList()
                : difference.getRuns();
        for (OffsetCounts.Run run : candidates) {
            LongStream.range(run.startOffset(), Math.min(run.endOffset(), endOffsets[run.slice()]))
                    .filter(offset -> run.count() > 0 && load.variations().isReplayable(run.slice(), offset))
                    .forEach(offset -> difference.addRange(run.slice(), offset, offset + 1, -1));
        }
    }

    private void checkDeadLetters(Map<String, OffsetCounts> difference) {
        for (JobHistory job : jobs) {
            long[] endOffsets = job.getEndOffsets(Long.MAX_VALUE);
            for (int slice = 0; slice < endOffsets.length; slice++) {
                addBadRecords(
                        getCounts(difference, job.getLoad().name()), job.getLoad(), slice, 0, endOffsets[slice], -1);
            }
        }
        reportDifference(difference, Promise.P2, "the dead-letter table of " + table);
    }

    private void reportDifference(Map<String, OffsetCounts> difference, Promise promiseIfMissing, String location) {
        difference.forEach((job, counts) -> {
            for (OffsetCounts.Run run : counts.getRuns()) {
                if (run.count() > 0) {
                    violations.addViolation(
                            Promise.P2, job, "%s has %d too many copies of %s", location, run.count(), run);
                } else {
                    violations.addViolation(promiseIfMissing, job, "%s lacks %s", location, run);
                }
            }
        });
    }

    private static void addBadRecords(
            OffsetCounts counts, JobLoad load, int slice, long startOffset, long endOffset, int count) {
        load.streamBadOffsets(slice, startOffset, endOffset)
                .forEach(offset -> counts.addRange(slice, offset, offset + 1, count));
    }

    private static OffsetCounts getCounts(Map<String, OffsetCounts> countsByJob, String job) {
        return countsByJob.computeIfAbsent(job, unused -> new OffsetCounts());
    }
}
