package io.epochsink.compaction;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.epochsink.compaction.v1.PollRequest;
import io.epochsink.compaction.v1.PollResponse;
import io.epochsink.compaction.v1.TaskOutcome;
import io.epochsink.protocol.Limits;
import io.epochsink.runtime.Futures;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks that a worker holds for all nodes. It is thread-safe. */
final class HeldTasks {
    /** How long a task that no node assigns continues, or keeps its result, so that a new committer can adopt it. */
    static final Duration RETENTION = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(HeldTasks.class);
    private static final int MAX_LISTED_BYTES = Limits.MAX_MESSAGE_BYTES / 2;

    private final String workerId;
    private final RewriteExecutor executor;
    private final LongSupplier nanoClock;
    private final Map<String, HeldTask> tasksById = new LinkedHashMap<>();
    private final SetMultimap<String, String> tablesToListByNode = HashMultimap.create();

    private static final class HeldTask {
        final RewriteTask task;
        final CompletableFuture<RewriteResult> result;
        final Set<String> nodeAddresses = new HashSet<>();
        long releasedNanos;

        HeldTask(RewriteTask task, CompletableFuture<RewriteResult> result) {
            this.task = task;
            this.result = result;
        }
    }

    HeldTasks(String workerId, RewriteExecutor executor, LongSupplier nanoClock) {
        this.workerId = workerId;
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    synchronized PollRequest createRequest(String nodeAddress) {
        PollRequest.Builder request = PollRequest.newBuilder()
                .setProtocolVersion(CompactionService.PROTOCOL_VERSION)
                .setWorkerId(workerId)
                .setMaxTaskFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                .setCapacity(executor.getCapacity());
        tasksById.forEach((id, held) -> {
            if (!held.nodeAddresses.isEmpty() || !held.result.isDone()) {
                request.addHeldTaskIds(id);
            }
            if (held.nodeAddresses.contains(nodeAddress) && held.result.isDone()) {
                request.addOutcomes(describeOutcome(id, held.result));
            }
        });
        addListedTasks(request, tablesToListByNode.get(nodeAddress));
        return request.build();
    }

    /** Starts a task only once, even if one node is polled under two addresses. */
    synchronized void applyResponse(String nodeAddress, PollResponse response, Runnable onTaskEnded) {
        tablesToListByNode.replaceValues(nodeAddress, response.getTablesToListList());
        response.getNewTasksMap()
                .forEach((id, task) -> tasksById.computeIfAbsent(id, unused -> startTask(task, onTaskEnded)));
        Set<String> assignedIds = new HashSet<>(response.getAssignedTaskIdsList());
        long nowNanos = nanoClock.getAsLong();
        tasksById.forEach((id, held) -> {
            if (assignedIds.contains(id)) {
                held.nodeAddresses.add(nodeAddress);
            } else if (held.nodeAddresses.remove(nodeAddress)) {
                held.releasedNanos = nowNanos;
            }
        });
        tasksById.values().removeIf(held -> {
            boolean isExpired = held.nodeAddresses.isEmpty() && nowNanos - held.releasedNanos >= RETENTION.toNanos();
            if (isExpired) {
                held.result.cancel(false);
            }
            return isExpired;
        });
    }

    void releaseTasks(String nodeAddress) {
        applyResponse(nodeAddress, PollResponse.getDefaultInstance(), () -> {});
    }

    private HeldTask startTask(RewriteTask task, Runnable onTaskEnded) {
        CompletableFuture<RewriteResult> result = executor.execute(task);
        var unused = result.whenComplete((value, failure) -> {
            if (failure != null && !(failure instanceof CancellationException)) {
                LOG.warn("A rewrite of table {} failed: {}", task.getTable(), describeFailure(failure));
            }
            onTaskEnded.run();
        });
        return new HeldTask(task, result);
    }

    /** The newest tasks come first, because the results of old ones are probably committed. */
    private void addListedTasks(PollRequest.Builder request, Set<String> tables) {
        request.addAllListedTables(tables);
        int remainingBytes = MAX_LISTED_BYTES;
        for (Map.Entry<String, HeldTask> entry : Lists.reverse(List.copyOf(tasksById.entrySet()))) {
            RewriteTask task = entry.getValue().task;
            if (tables.contains(task.getTable())
                    && !entry.getValue().result.isCompletedExceptionally()
                    && task.getSerializedSize() <= remainingBytes) {
                request.putListedTasks(entry.getKey(), task);
                remainingBytes -= task.getSerializedSize();
            }
        }
    }

    private static TaskOutcome describeOutcome(String id, CompletableFuture<RewriteResult> result) {
        TaskOutcome.Builder outcome = TaskOutcome.newBuilder().setTaskId(id);
        try {
            return outcome.setResult(result.join()).build();
        } catch (CompletionException | CancellationException e) {
            return outcome.setFailure(describeFailure(e)).build();
        }
    }

    private static String describeFailure(Throwable failure) {
        return Ascii.truncate(Futures.unwrapError(failure).toString(), Limits.MAX_TEXT_LENGTH, "...");
    }
}
