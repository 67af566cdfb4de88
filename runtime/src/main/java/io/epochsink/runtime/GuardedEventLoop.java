package io.epochsink.runtime;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * The tasks of one state machine on a loop that it shares with others. An exception of one of these tasks goes to the
 * machine's supervisor instead of the shared loop, so it affects no other machine.
 */
public final class GuardedEventLoop implements EventLoop {
    private final EventLoop parent;
    private final Consumer<Throwable> onFailure;
    private boolean closed;

    /** {@code onFailure} runs on the loop, directly after the task that failed. */
    public GuardedEventLoop(EventLoop parent, Consumer<Throwable> onFailure) {
        this.parent = parent;
        this.onFailure = onFailure;
    }

    @Override
    public long getNanoTime() {
        return parent.getNanoTime();
    }

    @Override
    public long getUnixMillis() {
        return parent.getUnixMillis();
    }

    @Override
    public void execute(Runnable task) {
        parent.execute(() -> runGuarded(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return parent.schedule(delay, () -> runGuarded(task));
    }

    /** Runs {@code task} now, as a task of this loop. The caller is on the shared loop. */
    public void runGuarded(Runnable task) {
        if (closed) {
            return;
        }
        try {
            task.run();
        } catch (OutOfMemoryError error) {
            // It can have interrupted any thread, so it is a failure of the process.
            throw error;
        } catch (RuntimeException | Error error) {
            onFailure.accept(error);
        }
    }

    /** Drops every task that has not started. The caller is on the shared loop. */
    public void close() {
        closed = true;
    }
}
