package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Selects the epochs whose commit is so late that another client's orphan removal may delete their files before it ends. */
final class BackupScheduler {
    private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MIN_DELAY = Duration.ofSeconds(4);

    private final CommitContext context;

    /** When a scan first found each epoch. The time of its close would also count the staging of a backlog. */
    private Map<PreparedEpoch, Long> foundNanosByEpoch = Map.of();

    private boolean hasBackups;
    private long scanNanos;

    BackupScheduler(CommitContext context) {
        this.context = context;
        scanNanos = context.loop.getNanoTime();
    }

    void updateBackups(TableView view, List<JobState> jobs) {
        if (view.findVersion().isEmpty()
                || (!hasBackups && jobs.stream().noneMatch(BackupScheduler::awaitsCommit))
                || !context.alarm.checkOrArmTimeout(scanNanos, SCAN_INTERVAL)) {
            return;
        }
        scanNanos = context.loop.getNanoTime();
        context.alarm.checkOrArmTimeout(scanNanos, SCAN_INTERVAL);
        Map<PreparedEpoch, Long> current = new HashMap<>();
        Set<PreparedEpoch> delayedEpochs = new HashSet<>();
        jobs.stream()
                .filter(BackupScheduler::awaitsCommit)
                .flatMap(job -> job.getPreparedList().stream())
                .forEach(epoch -> {
                    long foundNanos = foundNanosByEpoch.getOrDefault(epoch, scanNanos);
                    current.put(epoch, foundNanos);
                    if (scanNanos - foundNanos >= MIN_DELAY.toNanos()) {
                        delayedEpochs.add(epoch);
                    }
                });
        foundNanosByEpoch = current;
        if (hasBackups || !delayedEpochs.isEmpty()) {
            var unused = context.store.retainBackups(view, delayedEpochs);
        }
        hasBackups = !delayedEpochs.isEmpty();
    }

    private static boolean awaitsCommit(JobState job) {
        return job.getPreparedCount() > 0 && !Jobs.isFailed(job);
    }
}
