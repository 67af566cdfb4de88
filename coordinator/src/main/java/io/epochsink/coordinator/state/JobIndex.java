package io.epochsink.coordinator.state;

import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Groups the jobs of the latest state by table, and derives which jobs and tables each new state affects. */
public final class JobIndex {
    private static final Comparator<JobState> BY_NAME =
            Comparator.comparing(job -> job.getSpec().getName());

    /** The fields that are compared entry by entry, or that no job coordinator or committer reads. */
    private static final Set<Integer> LOCAL_FIELD_NUMBERS = Set.of(
            ClusterState.JOBS_FIELD_NUMBER,
            ClusterState.TABLES_FIELD_NUMBER,
            ClusterState.LAST_TERM_FIELD_NUMBER,
            ClusterState.PENDING_REQUESTS_FIELD_NUMBER,
            ClusterState.FINISHED_REQUESTS_FIELD_NUMBER,
            ClusterState.RECENT_COMMANDS_FIELD_NUMBER,
            ClusterState.PENDING_COMMANDS_FIELD_NUMBER);

    /** A change of one of these affects every job and table. A new field belongs here by default. */
    private static final List<FieldDescriptor> SHARED_FIELDS = ClusterState.getDescriptor().getFields().stream()
            .filter(field -> !LOCAL_FIELD_NUMBERS.contains(field.getNumber()))
            .toList();

    /**
     * The difference between two states.
     *
     * @param jobsByTable the tables whose committer has new input, each with those of its jobs whose coordinator has
     * @param isProgressOnly whether the two states have the same jobs, specs, owners and nodes
     */
    public record Change(
            SortedMap<String, List<JobState>> jobsByTable, SortedSet<String> removedJobs, boolean isProgressOnly) {
        public List<JobState> listJobs() {
            return jobsByTable.values().stream().flatMap(List::stream).toList();
        }
    }

    private final Map<String, List<JobState>> jobsByTable = new HashMap<>();
    private ClusterState state = ClusterState.getDefaultInstance();

    public ClusterState getState() {
        return state;
    }

    /**
     * Returns the jobs of {@code table} in the order of their names. The caller must not modify the list. It follows the
     * jobs' progress, and is replaced by another instance when a job is added, removed or adopted, or gets another spec.
     */
    public List<JobState> listJobs(String table) {
        return jobsByTable.getOrDefault(table, List.of());
    }

    /** Takes one comparison of references for each job that has not changed. */
    @SuppressWarnings("ReferenceEquality") // A transition keeps the instance of each job that it does not change.
    public Change updateState(ClusterState next) {
        ClusterState previous = state;
        state = next;
        SortedMap<String, List<JobState>> changedJobs = new TreeMap<>();
        Set<String> regroupedTables = new TreeSet<>();
        SortedSet<String> removedJobs = new TreeSet<>();
        Map<String, JobState> previousJobs = previous.getJobsMap();
        boolean hasNewJob = false;
        for (JobState job : next.getJobsMap().values()) {
            JobState before = previousJobs.get(job.getSpec().getName());
            if (before == job) {
                continue;
            }
            String table = job.getSpec().getTable();
            hasNewJob |= before == null;
            if (before != null && hasSameDefinition(before, job)) {
                List<JobState> siblings = listJobs(table);
                siblings.set(Collections.binarySearch(siblings, job, BY_NAME), job);
                changedJobs.computeIfAbsent(table, key -> new ArrayList<>()).add(job);
            } else {
                regroupedTables.add(table);
                if (before != null) {
                    regroupedTables.add(before.getSpec().getTable());
                }
            }
        }
        changedJobs.values().forEach(jobs -> jobs.sort(BY_NAME));
        if (hasNewJob || next.getJobsCount() != previous.getJobsCount()) {
            for (String name :
                    Sets.difference(previousJobs.keySet(), next.getJobsMap().keySet())) {
                removedJobs.add(name);
                regroupedTables.add(previous.getJobsOrThrow(name).getSpec().getTable());
            }
        }
        regroupJobs(regroupedTables);
        regroupedTables.forEach(table -> changedJobs.put(table, listJobs(table)));
        boolean hasSharedChange = SHARED_FIELDS.stream()
                .anyMatch(field -> !previous.getField(field).equals(next.getField(field)));
        if (hasSharedChange) {
            changedJobs.putAll(jobsByTable);
        }
        listTablesWithNewInput(previous, hasSharedChange).forEach(table -> changedJobs.putIfAbsent(table, List.of()));
        return new Change(
                changedJobs,
                removedJobs,
                regroupedTables.isEmpty() && !hasSharedChange && next.getLastTerm() == previous.getLastTerm());
    }

    private Set<String> listTablesWithNewInput(ClusterState previous, boolean hasSharedChange) {
        Set<String> tables = new TreeSet<>();
        if (hasSharedChange || !previous.getPendingRequestsList().equals(state.getPendingRequestsList())) {
            tables.addAll(DeadLetterDrains.listTablesWithPendingWork(previous));
            tables.addAll(DeadLetterDrains.listTablesWithPendingWork(state));
        }
        if (!previous.getTablesMap().equals(state.getTablesMap())) {
            Sets.symmetricDifference(
                            previous.getTablesMap().entrySet(),
                            state.getTablesMap().entrySet())
                    .forEach(entry -> tables.add(entry.getKey()));
        }
        return tables;
    }

    private void regroupJobs(Set<String> tables) {
        if (tables.isEmpty()) {
            return;
        }
        tables.forEach(jobsByTable::remove);
        state.getJobsMap().values().stream()
                .filter(job -> tables.contains(job.getSpec().getTable()))
                .sorted(BY_NAME)
                .forEach(job -> jobsByTable
                        .computeIfAbsent(job.getSpec().getTable(), key -> new ArrayList<>())
                        .add(job));
    }

    private static boolean hasSameDefinition(JobState before, JobState after) {
        return before.getAdopted() == after.getAdopted()
                && before.getUuid().equals(after.getUuid())
                && before.getSpec().equals(after.getSpec());
    }
}
