package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.MaintenanceSettings.Task;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The part of a table's status that depends only on {@code view}. Its cost grows with the table's jobs, each of whose status
 * queries includes it, so it is computed once for each view.
 *
 * @param propertyErrors the message about a task's first unknown property; empty if it has none
 */
record ViewStatus(TableView view, TableStatus fields, Map<Task, String> propertyErrors) {
    static ViewStatus computeStatus(TableView view) {
        TableStatus.Builder status = TableStatus.newBuilder();
        addHistory(status, view.getVersion());
        addCompleteness(status, view);
        if (view.isDeadLetterTable()) {
            status.setIsDeadLetterTable(true);
        } else {
            addDeadLetterCounts(status, view);
            status.putAllLostEpochs(view.describeLostEpochs());
        }
        return new ViewStatus(
                view,
                status.build(),
                Maps.toMap(
                        EnumSet.allOf(Task.class),
                        task -> task.findUnknownProperty(view.getVersion().properties())
                                .orElse("")));
    }

    private static void addHistory(TableStatus.Builder status, TableVersion version) {
        status.setSnapshotCount(version.snapshots().size())
                .setSourceTime(version.properties().getOrDefault(TableVersion.SOURCE_TIME_PROPERTY, ""));
        version.snapshots().values().stream()
                .filter(snapshot -> snapshot.origin() != SnapshotInfo.Origin.GUARD)
                .findFirst()
                .ifPresent(oldest -> status.setOldestSnapshotUnixMs(oldest.timestampMillis()));
        Streams.findLast(version.listAncestors(version.headSnapshotId()).stream())
                .ifPresent(oldest -> status.setConsecutiveSinceUnixMs(oldest.timestampMillis()));
    }

    /** Adds the table's saved-through time, and the jobs that determine its source time. */
    private static void addCompleteness(TableStatus.Builder status, TableView view) {
        TableVersion version = view.getVersion();
        status.setSavedThrough(version.properties().getOrDefault(TableVersion.SAVED_THROUGH_PROPERTY, ""));
        NavigableMap<Instant, List<String>> jobsByTime = new TreeMap<>();
        for (String job : Sets.union(
                version.watermarks().keySet(), version.watermarkErrors().keySet())) {
            Optional<JobSourceTime> time = findReadableSourceTime(view, job);
            if (time.filter(JobSourceTime::retired).isEmpty()) {
                jobsByTime
                        .computeIfAbsent(
                                time.flatMap(JobSourceTime::time).orElse(Instant.MIN), unused -> new ArrayList<>())
                        .add(job);
            }
        }
        jobsByTime.values().stream().findFirst().ifPresent(status::addAllSourceTimeJobs);
        status.setIsSourceTimeOmitted(!version.properties().containsKey(TableVersion.SOURCE_TIME_PROPERTY)
                && !jobsByTime.containsKey(Instant.MIN)
                && view.lacksTableTimes());
    }

    private static void addDeadLetterCounts(TableStatus.Builder status, TableView view) {
        view.listCountedWatermarks().forEach((job, watermark) -> {
            if (watermark.deadLetterCount() > 0) {
                DeadLetterCounts.Builder counts = DeadLetterCounts.newBuilder()
                        .setJobUuid(watermark.jobUuid())
                        .setSavedCount(watermark.deadLetterCount());
                view.findReplayedCount(job, watermark.jobUuid()).ifPresent(counts::setReplayedCount);
                status.putDeadLetters(job, counts.build());
            }
        });
    }

    private static Optional<JobSourceTime> findReadableSourceTime(TableView view, String job) {
        try {
            return view.findSourceTime(job);
        } catch (InvalidJobException unreadableProperty) {
            return Optional.empty();
        }
    }
}
