package io.epochsink.simulation;

import io.epochsink.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one process at a time. */
abstract class Machine {
    final World world;
    final String name;
    private final List<Runnable> connectionResets = new ArrayList<>();
    private @Nullable SimulatedProcess process;

    Machine(World world, String name) {
        this.world = world;
        this.name = name;
    }

    abstract void startProgram(SimulatedProcess process);

    /** Returns the current process, or the last one if it has died. */
    final SimulatedProcess getProcess() {
        return Objects.requireNonNull(process);
    }

    final boolean isRunning() {
        return process != null && process.isAlive();
    }

    final void startIfStopped() {
        if (!isRunning()) {
            process = new SimulatedProcess(world.scheduler, name);
            startProgram(process);
        }
    }

    /** Without {@code resetConnections} the machine just falls silent, as after a loss of power. */
    final void kill(boolean resetConnections) {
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
