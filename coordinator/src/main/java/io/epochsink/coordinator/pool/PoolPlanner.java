package io.epochsink.coordinator.pool;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ComparisonChain;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over the plan of a pool. It changes the planned writer counts of the processes as little as it can.
 *
 * <p>A job's writers in one process share their files, so a job is kept on as few processes as its load allows. Writers
 * leave a process above {@link #MAX_UTILIZATION}, are added up to {@link #TARGET_UTILIZATION}, and are merged only up
 * to {@link #MERGE_UTILIZATION}; the gaps prevent oscillation.
 */
final class PoolPlanner {
    static final double MAX_UTILIZATION = 0.8;
    static final double TARGET_UTILIZATION = 0.6;
    private static final double MERGE_UTILIZATION = 0.45;

    private static final Logger LOG = LoggerFactory.getLogger(PoolPlanner.class);
    private static final Duration OVERLOAD_DELAY = Duration.ofSeconds(3);
    private static final Duration MERGE_DELAY = Duration.ofMinutes(1);

    /** Stands for the memory of an idle writer, so that a process does not get any number of them. */
    private static final double MIN_WRITER_CORES = 0.0002;

    /**
     * Lost writers are replaced in parts of this load on different processes, which read and stage the backlog in parallel.
     * The parts are merged later; see journal/writer-pool.md.
     */
    private static final double TAKEOVER_PART_CORES = 0.15;

    private final List<PoolProcess> processes;
    private final Map<String, PoolJob> jobs;
    private final long nowNanos;
    private final Map<String, Double> coresByZone = new HashMap<>();

    /** {@code processes} are in the order of their arrival. */
    PoolPlanner(Collection<PoolProcess> processes, Map<String, PoolJob> jobs, long nowNanos) {
        this.processes = List.copyOf(processes);
        this.jobs = jobs;
        this.nowNanos = nowNanos;
        Set<PoolProcess> present = Set.copyOf(processes);
        for (PoolJob job : jobs.values()) {
            job.hasLostWriters |= !present.containsAll(job.processes);
            job.processes.clear();
        }
        for (PoolProcess process : processes) {
            process.plannedCounts.keySet().removeIf(job -> !jobs.containsKey(job) || !process.stream.canWriteJob(job));
            process.plannedCores = 0;
            process.classifyErrors(
                    job -> !jobs.containsKey(job) || jobs.get(job).isStopped());
            for (PoolJob job : listJobs(process)) {
                job.processes.add(process);
                process.plannedCores += getShareCores(job, process);
            }
            coresByZone.merge(process.zone, process.plannedCores, Double::sum);
        }
    }

    /** Gives every job its writer count, as far as any process may run it. */
    void placeWriters() {
        jobs.values().forEach(this::removeSurplus);
        jobs.values().stream()
                .filter(job -> countMissingWriters(job) > 0)
                .sorted(Comparator.comparingDouble(PoolJob::getLoadCores).reversed())
                .forEachOrdered(this::addMissingWriters);
        jobs.values().forEach(job -> job.hasLostWriters &= countMissingWriters(job) > 0);
    }

    /** Moves writers that are running: away from processes that are overloaded, slow or fail, and onto fewer processes.
     * {@code isStoreWritable} says whether this node can upload a job's files. */
    void moveWriters(Predicate<JobState> isStoreWritable) {
        Map<PoolJob, List<PoolProcess>> failingByJob =
                Maps.toMap(jobs.values(), job -> job.listFailingProcesses(nowNanos));
        boolean isCoordinatorAtFault = isCoordinatorAtFault(failingByJob);
        failingByJob.forEach((job, failing) -> {
            boolean isStoreAtFault = failing.stream().anyMatch(process -> process.hasErrorBeyondSource(job.name))
                    && !isStoreWritable.test(job.getState());
            evictFailingProcesses(
                    job,
                    failing.stream()
                            .filter(process -> !isCoordinatorAtFault || process.hasError(job.name))
                            .toList(),
                    isStoreAtFault);
        });
        processes.stream()
                .filter(process -> process.isSlow || process.isOverloadedFor(OVERLOAD_DELAY, nowNanos))
                .forEach(this::reduceLoad);
        jobs.values().stream()
                .filter(job -> job.processes.size() > 1
                        && job.isSettled(nowNanos)
                        && job.isUnchangedFor(MERGE_DELAY, nowNanos))
                .forEach(this::mergeShares);
    }

    /** Returns whether several jobs lack members or commits on most processes, none of which reports an error for them. */
    private boolean isCoordinatorAtFault(Map<PoolJob, List<PoolProcess>> failingByJob) {
        SetMultimap<PoolJob, PoolProcess> waiting = HashMultimap.create();
        failingByJob.forEach((job, failing) -> failing.stream()
                .filter(process -> !process.hasError(job.name))
                .forEach(process -> waiting.put(job, process)));
        return waiting.keySet().size() > 1 && 2 * Set.copyOf(waiting.values()).size() > processes.size();
    }

    /** Writers keep their logs while the store fails, or every other process has an error too. */
    private void evictFailingProcesses(PoolJob job, List<PoolProcess> failing, boolean isStoreAtFault) {
        List<PoolProcess> evicted = job.relocations.selectEvictions(failing, nowNanos);
        if (isStoreAtFault) {
            return;
        }
        if (!canEvict(job, evicted)) {
            // The processes without an error may only be waiting for the others, as with min_writers.
            evicted = evicted.stream()
                    .filter(process -> process.hasError(job.name))
                    .toList();
            if (!canEvict(job, evicted)) {
                return;
            }
        }
        job.relocations.recordEvictions(evicted, nowNanos);
        for (PoolProcess process : evicted) {
            LOG.warn(
                    "Job {} makes no progress on process {}; placing its writers again. {}",
                    job.name,
                    process.name,
                    CharMatcher.javaIsoControl()
                            .removeFrom(Ascii.truncate(
                                    process.getShare(job.name).getError(), Limits.MAX_TEXT_LENGTH, "...")));
            addWriters(job, process, -process.getPlannedCount(job.name), getWriterCores(job, process));
        }
    }

    /** The source errors of other jobs suggest a common outage only if this job has one too. */
    private boolean canEvict(PoolJob job, List<PoolProcess> evicted) {
        boolean isSourceFailing =
                evicted.stream().anyMatch(process -> process.getShare(job.name).getIsSourceError());
        return !evicted.isEmpty()
                && processes.stream()
                        .anyMatch(process -> !(isSourceFailing ? process.hasError() : process.hasErrorBeyondSources())
                                && !evicted.contains(process)
                                && canRunJob(process, job));
    }

    /** A process that returns after its writers were replaced arrived last, and so loses them. */
    private void removeSurplus(PoolJob job) {
        for (int index = job.processes.size() - 1; index >= 0 && countMissingWriters(job) < 0; index--) {
            PoolProcess process = job.processes.get(index);
            int count = Math.min(-countMissingWriters(job), process.getPlannedCount(job.name));
            addWriters(job, process, -count, getWriterCores(job, process));
        }
    }

    private void addMissingWriters(PoolJob job) {
        double writerCores = Math.max(MIN_WRITER_CORES, job.getLoadCores() / job.getWriterCount());
        int missingCount = countMissingWriters(job);
        double partCount = job.hasLostWriters ? Math.ceil(missingCount * writerCores / TAKEOVER_PART_CORES) : 1;
        int partWriterCount = (int) Math.ceil(missingCount / partCount);
        while (missingCount > 0) {
            PoolProcess target = partCount > 1
                    ? selectFromAll(job, partWriterCount * writerCores, null)
                    : selectTarget(job, missingCount * writerCores, null);
            if (target == null) {
                return;
            }
            int count = countFittingWriters(target, writerCores);
            if (count == 0) {
                // The pool is full. The rest is divided in parts, each of which goes to the least loaded process.
                count = (int) Math.ceil((1 - TARGET_UTILIZATION) * target.capacityCores / writerCores);
            }
            count = Math.min(count, Math.min(partWriterCount, missingCount));
            addWriters(job, target, count, writerCores);
            missingCount -= count;
        }
    }

    /** Moves the largest shares first, because each job that is touched has a round. */
    private void reduceLoad(PoolProcess source) {
        List<PoolJob> candidates = listJobs(source).stream()
                .filter(job -> source.isSlow || job.isSettled(nowNanos))
                .sorted(Comparator.comparingDouble(job -> -getShareCores(job, source)))
                .toList();
        for (PoolJob job : candidates) {
            double writerCores = getWriterCores(job, source);
            while (source.getPlannedCount(job.name) > 0 && (source.isSlow || getSpareCores(source) < 0)) {
                // A saturated process needs more than was measured, so it is taken well below the target.
                double excessCores = source.plannedCores - MERGE_UTILIZATION * source.capacityCores;
                int count = source.isSlow
                        ? source.getPlannedCount(job.name)
                        : Math.min(source.getPlannedCount(job.name), (int) Math.ceil(excessCores / writerCores));
                PoolProcess target = selectTarget(job, count * writerCores, source);
                if (target == null
                        || isSuspect(target, job)
                        || Math.min(count, countFittingWriters(target, writerCores)) == 0) {
                    break;
                }
                transferWriters(
                        job, source, target, Math.min(count, countFittingWriters(target, writerCores)), writerCores);
            }
        }
    }

    private void mergeShares(PoolJob job) {
        Map<PoolProcess, Double> writerCores = new HashMap<>();
        job.processes.forEach(process -> writerCores.put(process, getWriterCores(job, process)));
        List<PoolProcess> bySize = new ArrayList<>(job.processes);
        bySize.sort(Comparator.comparingDouble(process -> getShareCores(job, process)));
        int targetIndex = bySize.size() - 1;
        for (int sourceIndex = 0; sourceIndex < targetIndex; ) {
            PoolProcess source = bySize.get(sourceIndex);
            PoolProcess target = bySize.get(targetIndex);
            int count = source.getPlannedCount(job.name);
            double cores = writerCores.getOrDefault(source, 0.0);
            if (!isSuspect(target, job)
                    && target.plannedCores + count * cores <= MERGE_UTILIZATION * target.capacityCores) {
                transferWriters(job, source, target, count, cores);
                sourceIndex++;
            } else {
                targetIndex--;
            }
        }
    }

    /** Returns the best process other than {@code source} for a load of {@code cores}, or null if none may run the job. */
    private @Nullable PoolProcess selectTarget(PoolJob job, double cores, @Nullable PoolProcess source) {
        for (PoolProcess process : job.processes) {
            if (!process.equals(source) && !isSuspect(process, job) && getSpareCores(process) >= cores) {
                return process;
            }
        }
        return selectFromAll(job, cores, source);
    }

    /** Like {@link #selectTarget}, without a preference for the processes that already run the job. */
    private @Nullable PoolProcess selectFromAll(PoolJob job, double cores, @Nullable PoolProcess source) {
        Set<String> usedZones =
                job.processes.stream().map(process -> process.zone).collect(Collectors.toSet());
        PoolProcess best = null;
        for (PoolProcess process : processes) {
            if (!process.equals(source)
                    && (best == null || compareTargets(process, best, job, cores, usedZones) < 0)
                    && canRunJob(process, job)) {
                best = process;
            }
        }
        return best;
    }

    private int compareTargets(PoolProcess left, PoolProcess right, PoolJob job, double cores, Set<String> usedZones) {
        ComparisonChain order = ComparisonChain.start()
                .compare(
                        job.relocations.getEvictionAgeNanos(right, nowNanos),
                        job.relocations.getEvictionAgeNanos(left, nowNanos))
                .compareFalseFirst(left.hasError(), right.hasError())
                .compareFalseFirst(left.hasErrorBeyondSources(), right.hasErrorBeyondSources())
                .compareFalseFirst(left.isSlow, right.isSlow)
                .compareTrueFirst(getSpareCores(left) >= cores, getSpareCores(right) >= cores);
        if (order.result() == 0 && getSpareCores(left) >= cores && !left.zone.equals(right.zone)) {
            order = order.compareFalseFirst(usedZones.contains(left.zone), usedZones.contains(right.zone))
                    .compare(coresByZone.getOrDefault(left.zone, 0.0), coresByZone.getOrDefault(right.zone, 0.0));
        }
        return order.compare(getSpareCores(right), getSpareCores(left)).result();
    }

    private void transferWriters(PoolJob job, PoolProcess source, PoolProcess target, int count, double writerCores) {
        LOG.info("Moving {} writers of job {} from process {} to {}", count, job.name, source.name, target.name);
        addWriters(job, source, -count, writerCores);
        addWriters(job, target, count, writerCores);
    }

    /** A negative {@code count} removes writers. */
    private void addWriters(PoolJob job, PoolProcess process, int count, double writerCores) {
        int plannedCount = process.plannedCounts.merge(job.name, count, Integer::sum);
        checkState(
                plannedCount >= 0, "Process %s would have %s writers of job %s", process.name, plannedCount, job.name);
        if (plannedCount == 0) {
            process.plannedCounts.remove(job.name);
            job.processes.remove(process);
        } else if (plannedCount == count) {
            job.processes.add(process);
        }
        process.plannedCores += count * writerCores;
        coresByZone.merge(process.zone, count * writerCores, Double::sum);
        job.recordChange(nowNanos);
    }

    private List<PoolJob> listJobs(PoolProcess process) {
        return process.plannedCounts.keySet().stream().map(jobs::get).toList();
    }

    private double getWriterCores(PoolJob job, PoolProcess process) {
        return Math.max(MIN_WRITER_CORES, job.getWriterCores(process, nowNanos));
    }

    private double getShareCores(PoolJob job, PoolProcess process) {
        return process.getPlannedCount(job.name) * getWriterCores(job, process);
    }

    /** Two processes with one name, and different credentials, would use the same writer ids. */
    private static boolean canRunJob(PoolProcess process, PoolJob job) {
        return process.stream.canWriteJob(job.name)
                && job.processes.stream().noneMatch(other -> !other.equals(process) && other.name.equals(process.name));
    }

    private static boolean isSuspect(PoolProcess process, PoolJob job) {
        return process.isSlow
                || process.hasError(job.name)
                || (job.relocations.isAvoided(process) && process.getPlannedCount(job.name) == 0);
    }

    private static int countMissingWriters(PoolJob job) {
        return job.getWriterCount()
                - job.processes.stream()
                        .mapToInt(process -> process.getPlannedCount(job.name))
                        .sum();
    }

    private static int countFittingWriters(PoolProcess process, double writerCores) {
        return (int) Math.max(0, getSpareCores(process) / writerCores);
    }

    private static double getSpareCores(PoolProcess process) {
        return TARGET_UTILIZATION * process.capacityCores - process.plannedCores;
    }
}
