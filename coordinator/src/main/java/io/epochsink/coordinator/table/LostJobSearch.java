package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Like {@link LostEpochs}, for the jobs that the cluster's state lacks too. It searches the table's ledgers once in each term, and after each restore. */
final class LostJobSearch {
    /** A search that hangs or fails must not stop the table's jobs. */
    private static final Duration MAX_EPOCH_DELAY = Duration.ofSeconds(2);

    private final CommitContext context;
    private final CallSlot calls;
    private final Map<String, String> lostJobs = new TreeMap<>();
    private final Map<String, Optional<JobSourceTime>> searchedTimesByJob = new TreeMap<>();
    private OptionalLong startNanos = OptionalLong.empty();
    private boolean isComplete;
    private @Nullable TableView lastView;
    private long restoreCount;

    LostJobSearch(CommitContext context) {
        this.context = context;
        calls = new CallSlot(context.createPlannerContext(), "search the ledger for jobs that the table has lost");
    }

    /** Returns what to commit in place of {@code planned}. Each lost job gets a watermark before an epoch advances the source time. */
    Optional<CommitIntent> selectIntent(TableView view, Optional<CommitIntent> planned) {
        if (view.findVersion().isEmpty()) {
            return planned;
        }
        if (lastView != null && view.isOlderThan(lastView)) {
            restoreCount++;
            isComplete = false;
            startNanos = OptionalLong.empty();
        }
        lastView = view;
        startNanos = OptionalLong.of(startNanos.orElse(context.loop.getNanoTime()));
        startDueSearch(view);
        TableVersion version = view.getVersion();
        lostJobs.keySet()
                .removeIf(name -> (version.watermarks().containsKey(name) && !hasSearchedRetirement(view, name))
                        || version.watermarkErrors().containsKey(name));
        if (planned.filter(CommitIntent.Epochs.class::isInstance).isEmpty()) {
            return planned;
        }
        if (!isComplete && !context.alarm.checkOrArmTimeout(startNanos.orElseThrow(), MAX_EPOCH_DELAY)) {
            return Optional.empty();
        }
        return lostJobs.isEmpty() ? planned : Optional.of(new CommitIntent.Fence(new TreeMap<>(lostJobs)));
    }

    /** A retirement that follows the search has a higher generation, and is kept. */
    private boolean hasSearchedRetirement(TableView view, String job) {
        return view.isRetired(job) && view.findSourceTime(job).equals(searchedTimesByJob.get(job));
    }

    private void startDueSearch(TableView view) {
        if (!isComplete && calls.isFree()) {
            long searchedRestoreCount = restoreCount;
            calls.startCall(context.store.listLostJobs(view), uuidsByJob -> {
                lostJobs.putAll(uuidsByJob);
                uuidsByJob.keySet().forEach(name -> searchedTimesByJob.put(name, view.findSourceTime(name)));
                isComplete = searchedRestoreCount == restoreCount;
            });
        }
    }
}
