package io.epochsink.harness.bench;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.admin.AdminClient;
import io.epochsink.admin.AdminException;
import io.epochsink.harness.check.ReadingCheck.HealthyStatus;
import io.epochsink.harness.check.Violation;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.storage.DeadLetterTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.Table;

/** Follows the jobs through their status. The status decides only when a run ends, not whether it was correct. */
public final class JobProgress {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final AdminClient admin;
    private final TableAccess access;
    private final Map<String, Long> eventCountsByJob = new TreeMap<>();
    private final Map<String, Long> badRecordCountsByTable = new TreeMap<>();

    private final Set<HealthyStatus> healthyStatuses = ConcurrentHashMap.newKeySet();

    public JobProgress(AdminClient admin, TableAccess access, List<JobLoad> loads) {
        this.admin = admin;
        this.access = access;
        for (JobLoad load : loads) {
            eventCountsByJob.put(load.name(), load.countEvents());
            badRecordCountsByTable.merge(load.table(), load.countBadRecords(), Long::sum);
        }
    }

    /** Prints the state of the jobs at each interval, and returns at the end of the load. */
    public void printUntilLoadEnd(RunPlan plan, Duration interval) {
        CompletableFuture<Void> sampler = Threads.startTask("status-sampler", () -> sampleStatuses(plan));
        long intervalMicros = WallClock.toMicros(interval);
        for (long micros = plan.getLoadStartMicros() + intervalMicros;
                micros < plan.getLoadEndMicros();
                micros += intervalMicros) {
            if (micros >= WallClock.getMicros()) {
                WallClock.sleepUntil(micros);
                printEvent(plan, formatProgress());
            }
        }
        WallClock.sleepUntil(plan.getLoadEndMicros());
        sampler.join();
    }

    private void sampleStatuses(RunPlan plan) {
        Duration interval = plan.scenario().reader().statusInterval();
        while (!interval.isZero() && WallClock.getMicros() < plan.getLoadEndMicros()) {
            try {
                readJobs();
            } catch (AdminException e) {
                // A request without a response reports no job as healthy.
            }
            WallClock.sleepFor(interval);
        }
    }

    /** Prints {@code text} with the time since the start of the load. */
    static void printEvent(RunPlan plan, String text) {
        System.out.println(String.format(
                Locale.ROOT, "%7.1f s  %s", (WallClock.getMicros() - plan.getLoadStartMicros()) / 1e6, text));
    }

    /** Returns one line on the state of the jobs. */
    String formatProgress() {
        try {
            List<JobStatus> jobs =
                    readJobs().stream().map(JobDetails::getStatus).toList();
            return "%s, %d writers, epoch %d saved, %,d rows%s"
                    .formatted(
                            jobs.stream()
                                    .map(JobStatus::getPhase)
                                    .distinct()
                                    .sorted()
                                    .collect(Collectors.joining("/")),
                            jobs.stream().mapToInt(JobStatus::getWriterCount).sum(),
                            jobs.stream()
                                    .mapToLong(JobStatus::getSavedEpoch)
                                    .min()
                                    .orElse(0),
                            jobs.stream().mapToLong(JobStatus::getSavedRowCount).sum(),
                            jobs.stream()
                                    .map(JobStatus::getBlockedBy)
                                    .filter(cause -> !cause.isEmpty())
                                    .findFirst()
                                    .map(cause -> ", blocked by: " + cause)
                                    .orElse(""));
        } catch (AdminException e) {
            return "no coordinator answers";
        }
    }

    /** Waits until every event is saved and every dead letter is in its table. Returns what is stuck at the timeout. */
    public List<Violation> waitUntilDrained(Duration timeout) {
        boolean drained = WallClock.waitUntil(
                timeout, POLL_INTERVAL, () -> findUnfinishedJobs().isEmpty() && hasAllDeadLetters());
        return drained ? List.of() : findUnfinishedJobs();
    }

    /** Waits for the end of the load, and returns the measured epochs that status still lists: none if no coordinator answers. */
    public RecentEpochs readRecentEpochs(RunPlan plan) {
        WallClock.sleepUntil(plan.getLoadEndMicros());
        try {
            return RecentEpochs.fromTimelines(eventCountsByJob.keySet().stream()
                    .filter(job -> !job.equals(JobLoad.NOISY_JOB))
                    .map(job -> admin.getJob(job).getStatus().getRecentEpochsList().stream()
                            .filter(epoch -> epoch.getScheduledCloseUnixMs() * 1_000 >= plan.getMeasureStartMicros()
                                    && epoch.getScheduledCloseUnixMs() * 1_000 <= plan.getLoadEndMicros())
                            .toList())
                    .toList());
        } catch (AdminException e) {
            return RecentEpochs.fromTimelines(List.of());
        }
    }

    /** Returns the healthy statuses among all that this object has read. */
    public Set<HealthyStatus> getHealthyStatuses() {
        return Set.copyOf(healthyStatuses);
    }

    @CanIgnoreReturnValue
    private List<JobDetails> readJobs() {
        long requestMicros = WallClock.getMicros();
        List<JobDetails> jobs = admin.listJobs();
        for (JobDetails job : jobs) {
            JobStatus status = job.getStatus();
            if (status.getPhase().equals("running") && status.getBlockedBy().isEmpty()) {
                healthyStatuses.add(new HealthyStatus(job.getSpec().getName(), status.getSavedEpoch(), requestMicros));
            }
        }
        return jobs;
    }

    private List<Violation> findUnfinishedJobs() {
        List<Violation> unfinished = new ArrayList<>();
        try {
            Map<String, JobDetails> jobs = readJobs().stream()
                    .collect(Collectors.toMap(job -> job.getSpec().getName(), job -> job));
            eventCountsByJob.forEach((name, eventCount) -> {
                JobDetails job = jobs.getOrDefault(name, JobDetails.getDefaultInstance());
                JobStatus status = job.getStatus();
                long savedCount = status.getSavedRowCount() + status.getDeadLetterCount();
                if (savedCount < eventCount) {
                    unfinished.add(new Violation(
                            Promise.LIVENESS,
                            name,
                            "stuck at epoch %d with %d of %d events saved; phase: %s; blocked by: %s; failure: %s"
                                    .formatted(
                                            status.getSavedEpoch(),
                                            savedCount,
                                            eventCount,
                                            status.getPhase(),
                                            status.getBlockedBy(),
                                            job.getFailure())));
                }
            });
        } catch (AdminException e) {
            unfinished.add(new Violation(Promise.LIVENESS, "coordinators", "no status: " + e.getMessage()));
        }
        return unfinished;
    }

    private boolean hasAllDeadLetters() {
        return badRecordCountsByTable.entrySet().stream()
                .allMatch(table -> table.getValue() == 0 || countDeadLetters(table.getKey()) >= table.getValue());
    }

    private long countDeadLetters(String table) {
        Optional<Table> deadLetters = access.findTable(DeadLetterTable.getTableName(table));
        return deadLetters
                .map(Table::currentSnapshot)
                .map(snapshot -> Long.parseLong(snapshot.summary().getOrDefault("total-records", "0")))
                .orElse(0L);
    }
}
