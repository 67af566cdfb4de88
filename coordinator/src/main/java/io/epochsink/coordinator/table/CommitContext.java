package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.table.plan.PlannerContext;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.CommitterRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What the parts of one table sequencer share. */
final class CommitContext {
    final CommitEnvironment environment;
    final EventLoop loop;
    final String table;
    final long term;
    final Alarm alarm;
    final TableStore store;
    final TableLoader loader;
    final CommitStepRecorder steps;
    final DirectoryRecorder directories;
    final LostJobs lostJobs;
    final BuiltRequests builtRequests = new BuiltRequests();

    /** See {@link DeletedDeadLetters#findCounts}. */
    Function<TableView, Map<String, Long>> findDeletedDeadLetters = view -> Map.of();

    /** False while a committer of release 0.4.0 may take over. */
    boolean hasStateVersion5;

    boolean hasStateVersion6;

    /** Whether this node fails to read tables while another succeeds. What its loads lack then proves no loss. */
    boolean mayHaveOtherCatalog;

    CommitContext(CommitEnvironment environment, String table, long term, Alarm alarm) {
        this.environment = environment;
        this.table = table;
        this.term = term;
        loop = environment.loop();
        this.alarm = alarm;
        store = environment.warehouse().openTable(table);
        loader = new TableLoader(table, store, loop, alarm);
        steps = new CommitStepRecorder(loop);
        directories = new DirectoryRecorder(createPlannerContext());
        lostJobs = new LostJobs(createPlannerContext(), store);
    }

    PlannerContext createPlannerContext() {
        return new PlannerContext(table, loop, alarm, store.getMaintenanceStore());
    }

    /** Returns the layout that {@code view} gives the job, without a refusal of schema changes. */
    TableLayout getLayout(TableView view, JobState job) {
        TableLayout.Builder layout = view.getLayout(job.getSpec()).toBuilder();
        return layout.setStoresFieldIdentities(true).build();
    }

    /** Returns the {@code spec_term} that {@code job} has once it is adopted. */
    long getSpecTerm(JobState job) {
        return job.getAdopted() || !hasStateVersion6
                ? job.getSpecTerm()
                : job.getOwner().getTerm();
    }

    /** Omits the last updates if they exceed a record, as several adoptions can. The next plan holds them again. */
    LogRecord createRecord(List<JobUpdate> updates) {
        return ClusterTransitions.newRecord()
                .setCommitterRecord(CommitterRecord.newBuilder()
                        .setTable(table)
                        .setTerm(term)
                        .addAllUpdates(limitUpdates(updates)))
                .build();
    }

    static List<JobUpdate> limitUpdates(List<JobUpdate> updates) {
        long sizeBytes = 0;
        for (int index = 0; index < updates.size(); index++) {
            sizeBytes += updates.get(index).getSerializedSize();
            if (index > 0 && sizeBytes > Limits.MAX_SLICE_LIST_BYTES) {
                return updates.subList(0, index);
            }
        }
        return updates;
    }
}
