package io.epochsink.coordinator.node;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.EndTerm;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.runtime.GuardedEventLoop;
import io.epochsink.runtime.Secrets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the state machine of one job or table, with a new instance for each term of this node.
 *
 * <p>An unexpected exception leaves the instance inconsistent, so it runs no further task and its term is ended. The next
 * term stays on this node and starts after a backoff, so a failure that repeats affects no other node or job.
 */
final class TermSupervisor<T> {
    private static final Logger LOG = LoggerFactory.getLogger(TermSupervisor.class);
    private static final ExponentialBackoff RESTART_BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(50), Duration.ofSeconds(5));

    /** After this long without a failure, the backoff starts again and the status omits the last failure. */
    private static final Duration FAILURE_RETENTION = Duration.ofSeconds(30);

    /**
     * What the replicated state asks of the machine.
     *
     * @param canEndTerm whether the state's format has the record {@code EndTerm}
     * @param update passes the state to the machine
     */
    record Grant<T>(long term, boolean canEndTerm, Function<EventLoop, T> factory, Consumer<T> update) {}

    private final String description;
    private final EventLoop loop;
    private final Consumer<T> closer;
    private final Runnable onRestartInTerm;
    private final Alarm alarm;
    private final Proposer proposer;

    private @Nullable Grant<T> grant;
    private @Nullable GuardedEventLoop machineLoop;
    private @Nullable T machine;
    private String failure = "";
    private long failureNanos;
    private int failureCount;
    private boolean isSuspended;

    /** {@code onRestartInTerm} runs when a new instance has started without a new term, which nobody else can see. */
    TermSupervisor(String description, NodeEnvironment environment, Consumer<T> closer, Runnable onRestartInTerm) {
        this.description = description;
        this.closer = closer;
        this.onRestartInTerm = onRestartInTerm;
        loop = environment.loop();
        alarm = new Alarm(loop, this::restartIfDue);
        proposer = new Proposer(environment.log(), loop, alarm);
    }

    long getTerm() {
        return grant == null ? 0 : grant.term();
    }

    void onGrant(Grant<T> next) {
        boolean isNewTerm = grant == null || grant.term() != next.term();
        grant = next;
        if (isNewTerm && !isSuspended) {
            startMachine(next);
        } else {
            runTask(next.update());
        }
    }

    boolean isSuspended() {
        return isSuspended;
    }

    /** A suspended supervisor has no instance. Afterwards it starts one as after a failure. */
    void setSuspended(boolean suspended) {
        if (suspended != isSuspended) {
            isSuspended = suspended;
            closeMachine();
            alarm.wakeNow();
        }
    }

    /** Runs {@code task} on the machine, and returns false if there is none or it fails. */
    @CanIgnoreReturnValue
    boolean runTask(Consumer<T> task) {
        T current = machine;
        if (current != null) {
            Objects.requireNonNull(machineLoop).runGuarded(() -> task.accept(current));
        }
        return machine != null;
    }

    /** Returns the result of {@code query}, or empty if there is no machine or it fails. */
    <R> Optional<R> queryMachine(Function<T, R> query) {
        List<R> results = new ArrayList<>(1);
        runTask(current -> results.add(query.apply(current)));
        return results.stream().findFirst();
    }

    /** Returns the failure if the machine is not running, or if it is recent and the machine {@code isBlocked}. */
    Optional<String> findFailure(boolean isBlocked) {
        return Optional.of(failure)
                .filter(text -> !text.isEmpty() && (machine == null || (isBlocked && hasRecentFailure())));
    }

    /** Adds a recent failure to {@code blockedBy}, which is what a running machine waits for, or empty. */
    String describeBlocker(String blockedBy) {
        return findFailure(!blockedBy.isEmpty())
                .map(text -> blockedBy.isEmpty() ? text : text + ". " + blockedBy)
                .orElse(blockedBy);
    }

    void close() {
        alarm.close();
        closeMachine();
    }

    private void startMachine(Grant<T> current) {
        closeMachine();
        GuardedEventLoop startedLoop = new InstanceGuard().guardedLoop;
        machineLoop = startedLoop;
        startedLoop.runGuarded(() -> machine = current.factory().apply(startedLoop));
        runTask(current.update());
    }

    private void closeMachine() {
        T closing = machine;
        machine = null;
        machineLoop = null;
        if (closing != null) {
            new GuardedEventLoop(loop, error -> LOG.error("Cannot close the {}", description, error))
                    .runGuarded(() -> closer.accept(closing));
        }
    }

    private void recordFailure(Throwable error) {
        failureCount = hasRecentFailure() ? failureCount + 1 : 1;
        failureNanos = loop.getNanoTime();
        failure = "The %s restarts after an internal error (failure %d): %s"
                .formatted(
                        description,
                        failureCount,
                        Ascii.truncate(Secrets.redactText(error.toString()), Limits.MAX_TEXT_LENGTH, "..."));
        closeMachine();
        alarm.wakeNow();
    }

    private boolean hasRecentFailure() {
        return failureCount > 0 && loop.getElapsed(failureNanos).compareTo(FAILURE_RETENTION) < 0;
    }

    private void restartIfDue() {
        Grant<T> current = grant;
        if (current == null
                || machine != null
                || isSuspended
                || (failureCount > 0
                        && !alarm.checkOrArmTimeout(failureNanos, RESTART_BACKOFF.getDelay(failureCount - 1)))) {
            return;
        }
        if (current.canEndTerm()) {
            proposer.proposeRecord(ClusterTransitions.newRecord()
                    .setEndTerm(EndTerm.newBuilder().setTerm(current.term()))
                    .build());
        } else {
            // Every record is conditional, so one of the failed instance that arrives late is like a repeated one.
            startMachine(current);
            onRestartInTerm.run();
        }
    }

    /** The callbacks of a closed instance still run, and their failure must not end the instance after it. */
    private final class InstanceGuard {
        final GuardedEventLoop guardedLoop = new GuardedEventLoop(loop, this::onFailure);

        private void onFailure(Throwable error) {
            LOG.error("The {} has failed", description, error);
            guardedLoop.close();
            if (guardedLoop == machineLoop) {
                recordFailure(error);
            }
        }
    }
}
