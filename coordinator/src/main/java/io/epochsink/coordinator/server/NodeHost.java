package io.epochsink.coordinator.server;

import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.Futures;
import io.epochsink.runtime.ThreadEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link CoordinatorNode} on its own thread, and is the only way to it from other threads. */
final class NodeHost implements AutoCloseable {
    private static final Duration CONTACT_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final CompletableFuture<IOException> failure = new CompletableFuture<>();
    private final ThreadEventLoop loop = new ThreadEventLoop("coordinator", this::onTaskFailure);
    /** The newest state that the node has not seen, so that a busy loop queues one state and not all. */
    private final AtomicReference<@Nullable ClusterState> pendingState = new AtomicReference<>();

    /** The tasks that wait for the first state. Used on the loop only. */
    private final Set<Consumer<CoordinatorNode>> waitingTasks = new LinkedHashSet<>();

    private volatile @Nullable CoordinatorNode node;
    private volatile boolean hasClusterState;

    /** Creates the node. The cluster member may call {@link #offerClusterState} before this. */
    void startNode(
            Function<EventLoop, CoordinatorNode> factory, BooleanSupplier isInContact, BooleanSupplier isExcluded) {
        node = factory.apply(loop);
        loop.execute(this::deliverClusterState);
        loop.execute(() -> pollContact(isInContact, isExcluded));
    }

    /** Returns a future whose value is an exception of the node itself, as opposed to one of a job or a table. */
    CompletableFuture<IOException> getFailure() {
        return failure.copy();
    }

    void offerClusterState(ClusterState state) {
        if (pendingState.getAndSet(state) == null) {
            loop.execute(this::deliverClusterState);
        }
    }

    /** Returns whether the node has seen a state, which it does only after it has caught up with the log. */
    boolean hasClusterState() {
        return hasClusterState;
    }

    void execute(Consumer<CoordinatorNode> task) {
        loop.execute(() -> task.accept(getNode()));
    }

    /** Runs {@code task} on the loop once the node has seen a state, or after {@code timeout}. */
    void executeAfterClusterState(Duration timeout, Consumer<CoordinatorNode> task) {
        loop.execute(() -> {
            waitingTasks.add(task);
            if (hasClusterState) {
                runWaitingTask(task);
            } else {
                loop.schedule(timeout, () -> runWaitingTask(task));
            }
        });
    }

    /** Runs {@code task} on the loop. The future never completes if the host is closed first. */
    CompletableFuture<Void> runTask(Consumer<CoordinatorNode> task) {
        return CompletableFuture.runAsync(() -> task.accept(getNode()), loop);
    }

    /** Runs {@code query} on the loop. The future never completes if the host is closed first. */
    <T> CompletableFuture<T> queryNode(Function<CoordinatorNode, T> query) {
        return CompletableFuture.supplyAsync(() -> query.apply(getNode()), loop);
    }

    /** Returns whether the loop runs a task within {@code timeout}. */
    boolean isResponsive(Duration timeout) {
        return Futures.awaitSuccess(runTask(unused -> {}), timeout);
    }

    /** Closes the node's streams, after the messages that earlier cluster states have caused, and stops the loop. */
    @Override
    public void close() {
        if (node != null && !failure.isDone()) {
            Futures.awaitSuccess(runTask(CoordinatorNode::close), CLOSE_TIMEOUT);
        }
        loop.close();
    }

    private void onTaskFailure(Throwable error) {
        failure.complete(new IOException("the coordinator's event loop has failed", error));
        loop.close();
    }

    private CoordinatorNode getNode() {
        return Objects.requireNonNull(node, "the node has not started");
    }

    private void deliverClusterState() {
        ClusterState state = node == null ? null : pendingState.getAndSet(null);
        if (state != null) {
            hasClusterState = true;
            getNode().onClusterState(state);
            List.copyOf(waitingTasks).forEach(this::runWaitingTask);
        }
    }

    private void runWaitingTask(Consumer<CoordinatorNode> task) {
        if (waitingTasks.remove(task)) {
            task.accept(getNode());
        }
    }

    private void pollContact(BooleanSupplier isInContact, BooleanSupplier isExcluded) {
        loop.schedule(CONTACT_POLL_INTERVAL, () -> pollContact(isInContact, isExcluded));
        getNode().onContactChanged(isInContact.getAsBoolean());
        getNode().onExclusionPolled(isExcluded.getAsBoolean());
    }
}
