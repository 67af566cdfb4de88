package io.epochsink.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task at the earliest of the requested times, and forgets the later ones.
 *
 * <p>It suits a state machine whose task re-examines every deadline and requests each that has not passed. It is
 * used from its loop only.
 */
public final class Alarm {
    private final EventLoop loop;
    private final Runnable task;
    private EventLoop.@Nullable Timer timer;
    private long dueNanos;
    private boolean closed;

    public Alarm(EventLoop loop, Runnable task) {
        this.loop = loop;
        this.task = task;
    }

    /** Runs the task after those that the loop has queued, so that it runs once for a burst of input. */
    public void wakeNow() {
        wakeAt(loop.getNanoTime());
    }

    /** Returns whether the deadline has passed. If it has not, the task runs again by then. */
    public boolean checkOrArmDeadline(long deadlineNanos) {
        if (deadlineNanos - loop.getNanoTime() <= 0) {
            return true;
        }
        wakeAt(deadlineNanos);
        return false;
    }

    /** Returns whether {@code timeout} has passed since {@code startNanos}, like {@link #checkOrArmDeadline}. */
    public boolean checkOrArmTimeout(long startNanos, Duration timeout) {
        return checkOrArmDeadline(startNanos + timeout.toNanos());
    }

    public void wakeAt(long nanos) {
        if (closed || (timer != null && dueNanos - nanos <= 0)) {
            return;
        }
        cancelTimer();
        dueNanos = nanos;
        timer = loop.schedule(Duration.ofNanos(Math.max(0, nanos - loop.getNanoTime())), () -> {
            timer = null;
            if (!closed) {
                task.run();
            }
        });
    }

    /** Prevents every later run of the task. */
    public void close() {
        closed = true;
        cancelTimer();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
