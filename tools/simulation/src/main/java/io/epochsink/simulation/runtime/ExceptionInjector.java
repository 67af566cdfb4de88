package io.epochsink.simulation.runtime;

import io.epochsink.runtime.EventLoop;
import java.time.Duration;

/** A process's event loop whose methods can throw, which interrupts a state machine in the middle of a step. */
public final class ExceptionInjector implements EventLoop {
    private final SimulatedProcess process;
    private int remainingCallCount = -1;

    public ExceptionInjector(SimulatedProcess process) {
        this.process = process;
    }

    /** Makes one call throw, after {@code callCount} calls that succeed. */
    public void injectAfter(int callCount) {
        remainingCallCount = callCount;
    }

    @Override
    public long getNanoTime() {
        throwIfDue();
        return process.getNanoTime();
    }

    @Override
    public long getUnixMillis() {
        throwIfDue();
        return process.getUnixMillis();
    }

    @Override
    public void execute(Runnable task) {
        process.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        throwIfDue();
        return process.schedule(delay, task);
    }

    private void throwIfDue() {
        if (remainingCallCount >= 0 && process.isRunningTask() && remainingCallCount-- == 0) {
            throw new InjectedException();
        }
    }
}
