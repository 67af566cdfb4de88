package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.TaskStatus;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.MaintenanceSettings.Task;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Adds the state of maintenance to {@code status}. {@code suspension} says why no task runs; it is empty if they do. */
record TaskReport(TableStatus.Builder status, TableVersion version, String suspension) {
    void addHistory() {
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
    void addCompleteness(TableView view) {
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

    void addDeadLetterCounts(TableView view) {
        version.watermarks().forEach((job, watermark) -> {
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

    void addTask(Task task, String blocker, String error) {
        TaskStatus.Builder entry = status.addTasksBuilder().setName(task.getName());
        Optional<String> flag = task.findDisablingFlag(version.properties());
        if (flag.isPresent()) {
            entry.setState("off").setReason("The table property %s is false".formatted(flag.get()));
        } else if (!suspension.isEmpty()) {
            entry.setState("failing").setReason(suspension);
        } else if (!blocker.isEmpty()) {
            entry.setState("blocked").setReason(blocker);
        } else {
            String reason = error.isEmpty()
                    ? task.findUnknownProperty(version.properties()).orElse("")
                    : error;
            entry.setState(reason.isEmpty() ? "on" : "failing").setReason(reason);
        }
    }
}
