package io.epochsink.simulation;

import io.epochsink.simulation.runtime.ExceptionInjector;
import io.epochsink.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one process at a time. */
abstract class Machine {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    final World world;
    final String name;
    private final List<Runnable> connectionResets = new ArrayList<>();
    private @Nullable SimulatedProcess process;
    private @Nullable ExceptionInjector loop;
    /** Whether the process has exited by itself, and nobody has stopped the machine since. */
    private boolean isRestartPending;

    Machine(World world, String name) {
        this.world = world;
        this.name = name;
    }

    abstract void startProgram(SimulatedProcess process);

    /** Returns the current process, or the last one if it has died. */
    final SimulatedProcess getProcess() {
        return Objects.requireNonNull(process);
    }

    /** Returns the loop for the state machines of the current process. */
    final ExceptionInjector getLoop() {
        return Objects.requireNonNull(loop);
    }

    final boolean isRunning() {
        return process != null && process.isAlive();
    }

    final void startIfStopped() {
        if (!isRunning()) {
            process = new SimulatedProcess(world.scheduler, name);
            process.setOnUncaughtException(() -> {
                kill(true);
                isRestartPending = true;
                world.scheduler.schedule(RESTART_DELAY, () -> {
                    if (isRestartPending) {
                        startIfStopped();
                    }
                });
            });
            loop = new ExceptionInjector(process);
            startProgram(process);
        }
    }

    /** Without {@code resetConnections} the machine just falls silent, as after a loss of power. */
    final void kill(boolean resetConnections) {
        isRestartPending = false;
        getProcess().kill();
        if (resetConnections) {
            connectionResets.forEach(Runnable::run);
        }
        connectionResets.clear();
    }

    final void addConnection(Runnable reset) {
        connectionResets.add(reset);
    }
}
