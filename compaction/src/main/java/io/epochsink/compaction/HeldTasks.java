package io.epochsink.compaction;

import com.google.common.base.Ascii;
import io.epochsink.compaction.v1.PollRequest;
import io.epochsink.compaction.v1.PollResponse;
import io.epochsink.compaction.v1.TaskOutcome;
import io.epochsink.protocol.Limits;
import io.epochsink.runtime.Futures;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks that a worker holds for all nodes. A task stays until its node no longer lists it. It is thread-safe. */
final class HeldTasks {
    private static final Logger LOG = LoggerFactory.getLogger(HeldTasks.class);

    private final String workerId;
    private final RewriteExecutor executor;
    private final Map<String, HeldTask> tasksById = new LinkedHashMap<>();

    private record HeldTask(String nodeAddress, CompletableFuture<RewriteResult> result) {}

    HeldTasks(String workerId, RewriteExecutor executor) {
        this.workerId = workerId;
        this.executor = executor;
    }

    synchronized PollRequest createRequest(String nodeAddress) {
        PollRequest.Builder request = PollRequest.newBuilder()
                .setProtocolVersion(CompactionService.PROTOCOL_VERSION)
                .setWorkerId(workerId)
                .setMaxTaskFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                .setCapacity(executor.getCapacity())
                .addAllHeldTaskIds(tasksById.keySet());
        tasksById.forEach((id, task) -> {
            if (task.nodeAddress().equals(nodeAddress) && task.result().isDone()) {
                request.addOutcomes(describeOutcome(id, task.result()));
            }
        });
        return request.build();
    }

    /** Starts a task only once, even if one node is polled under two addresses. */
    synchronized void applyResponse(String nodeAddress, PollResponse response, Runnable onTaskEnded) {
        Set<String> assignedIds = new HashSet<>(response.getAssignedTaskIdsList());
        tasksById.entrySet().removeIf(entry -> {
            boolean isDropped =
                    entry.getValue().nodeAddress().equals(nodeAddress) && !assignedIds.contains(entry.getKey());
            if (isDropped) {
                entry.getValue().result().cancel(false);
            }
            return isDropped;
        });
        response.getNewTasksMap().forEach((id, task) -> {
            if (!tasksById.containsKey(id)) {
                CompletableFuture<RewriteResult> result = executor.execute(task);
                tasksById.put(id, new HeldTask(nodeAddress, result));
                var unused = result.whenComplete((value, failure) -> {
                    if (failure != null && !(failure instanceof CancellationException)) {
                        LOG.warn("A rewrite of table {} failed: {}", task.getTable(), describeFailure(failure));
                    }
                    onTaskEnded.run();
                });
            }
        });
    }

    void dropTasks(String nodeAddress) {
        applyResponse(nodeAddress, PollResponse.getDefaultInstance(), () -> {});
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
