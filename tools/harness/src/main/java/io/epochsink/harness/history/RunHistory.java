package io.epochsink.harness.history;

import io.epochsink.harness.load.JobLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Everything that was recorded about a run.
 *
 * @param callsByTable for the jobs' tables, in order of receipt
 */
public record RunHistory(
        List<JobHistory> jobs, Map<String, List<CommitCall>> callsByTable, List<Observation> observations) {

    public static RunHistory joinHistories(
            List<JobLoad> loads,
            Map<String, List<WriterEvent>> eventsByJob,
            List<CommitCall> calls,
            List<Observation> observations) {
        Map<String, List<CommitCall>> allCalls = calls.stream()
                .sorted(Comparator.comparingLong(CommitCall::receivedMicros))
                .collect(Collectors.groupingBy(CommitCall::table));
        Map<String, List<CommitCall>> callsByTable = new TreeMap<>();
        loads.forEach(load -> callsByTable.put(load.table(), allCalls.getOrDefault(load.table(), List.of())));
        List<JobHistory> jobs = loads.parallelStream()
                .map(load -> new JobHistory(
                        load,
                        eventsByJob.getOrDefault(load.name(), List.of()),
                        allCalls.getOrDefault(load.table(), List.of())))
                .toList();
        return new RunHistory(jobs, callsByTable, observations);
    }

    public List<JobHistory> getJobsOfTable(String table) {
        return jobs.stream().filter(job -> job.getLoad().table().equals(table)).toList();
    }
}
