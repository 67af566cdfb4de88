package io.epochsink.coordinator.table;

import com.google.common.collect.Iterables;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Publishes the dead letters of the jobs whose watermark was removed from the main table. The dead-letter table has one
 * watermark for each name, so the jobs of one name are published in order, and before the job that has the name now.
 */
final class RemovedJobs {
    private final CommitContext main;
    private final CommitContext context;
    private final Map<String, JobPublication> publicationsByUuid = new TreeMap<>();

    /** The removed jobs that had no unpublished dead letter at the last plan. */
    private final Set<String> completeUuids = new HashSet<>();

    /** {@code context} is that of the dead-letter table. */
    RemovedJobs(CommitContext main, CommitContext context) {
        this.main = main;
        this.context = context;
    }

    /** See {@link TableView#listRemovedWatermarks}. */
    static Map<String, List<Watermark>> listWatermarks(CommitContext main) {
        TableView view = main.loader.getView();
        return view == null ? Map.of() : view.listRemovedWatermarks();
    }

    /** Passes the dead letters to publish now to {@code backlog}, and returns {@code skippedJobs} and the other names whose current job must wait. */
    Set<String> planPublications(
            TableView view, Set<String> skippedJobs, Consumer<CommitIntent.JobDeadLetters> backlog) {
        Set<String> waitingJobs = new HashSet<>(skippedJobs);
        Set<String> plannedUuids = new HashSet<>();
        completeUuids.clear();
        listWatermarks(main).forEach((job, history) -> {
            Optional<Watermark> stored = view.findWatermark(job);
            for (Watermark removed : history) {
                if (isReplaced(view, job, history, removed)) {
                    completeUuids.add(removed.jobUuid());
                } else if (!waitingJobs.contains(job)) {
                    plannedUuids.add(removed.jobUuid());
                    JobPublication publication = publicationsByUuid.computeIfAbsent(
                            removed.jobUuid(), uuid -> new JobPublication(job, main, context));
                    Optional<CommitIntent.JobDeadLetters> unpublished = publication.planPublication(
                            DeadLetterBacklog.compareTables(job, removed, view)
                                    .orElseThrow()
                                    .asRemovedJob(),
                            stored);
                    if (publication.isComplete()) {
                        completeUuids.add(removed.jobUuid());
                    } else {
                        unpublished.ifPresent(backlog);
                        waitingJobs.add(job);
                    }
                }
            }
        });
        publicationsByUuid.keySet().retainAll(plannedUuids);
        return waitingJobs;
    }

    /** Returns the last watermark of each removed job that the last plan has not proven complete. */
    List<Watermark> listIncomplete() {
        return listWatermarks(main).values().stream()
                .flatMap(List::stream)
                .filter(removed -> !completeUuids.contains(removed.jobUuid()))
                .toList();
    }

    /** Returns whether the last plan has proven that {@code removed} is a removed watermark without unpublished dead letters. */
    boolean isComplete(Watermark removed) {
        return completeUuids.contains(removed.jobUuid());
    }

    Collection<JobPublication> getPublications() {
        return publicationsByUuid.values();
    }

    /** Returns whether a later job has published under the name. Releases before 0.5.0 did not record the job that they replaced. */
    private boolean isReplaced(TableView view, String job, List<Watermark> history, Watermark removed) {
        String storedUuid = view.findWatermark(job).map(Watermark::jobUuid).orElse(null);
        if (storedUuid == null || storedUuid.equals(removed.jobUuid())) {
            return false;
        }
        Watermark current = DeadLetterPlanner.getWatermarks(main).get(job);
        return (current != null && current.jobUuid().equals(storedUuid))
                || Iterables.indexOf(history, other -> other.jobUuid().equals(storedUuid)) > history.indexOf(removed)
                || view.hasReplacedJob(job, removed.jobUuid());
    }
}
