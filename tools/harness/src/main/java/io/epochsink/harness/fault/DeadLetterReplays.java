package io.epochsink.harness.fault;

import io.epochsink.harness.check.Violation;
import io.epochsink.harness.cluster.ClusterFile;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.history.WriterHistoryFiles;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.util.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** An operator who adds the columns that the first job's dead letters lack, and runs {@code job replay-dead-letters}. */
final class DeadLetterReplays {
    private static final Duration MAX_KILL_DELAY = Duration.ofSeconds(6);

    private final FaultContext context;
    private final OutsideCommitter outsideCommitter;
    private final JobLoad load;
    private final Path logFile;

    private enum Mode {
        SINGLE,
        CONCURRENT,
        KILLED
    }

    DeadLetterReplays(FaultContext context, OutsideCommitter outsideCommitter) {
        this.context = context;
        this.outsideCommitter = outsideCommitter;
        this.load = context.plan().createJobLoads().get(0);
        this.logFile = context.cluster().getDirectory().resolve("logs").resolve("replay.log");
    }

    /** Adds only the columns whose events are all saved, so that the seed determines which events are dead letters. */
    String replaySavedDeadLetters(SplittableRandom random) {
        outsideCommitter.addMissingColumns(load.variations().listNewKeysBefore(readFirstUnsavedMicros()));
        Mode mode = Mode.values()[random.nextInt(Mode.values().length)];
        Duration timeout = mode == Mode.KILLED
                ? Duration.ofMillis(random.nextLong(MAX_KILL_DELAY.toMillis()))
                : context.plan().scenario().drainTimeout();
        List<Process> commands =
                mode == Mode.CONCURRENT ? List.of(startCommand(), startCommand()) : List.of(startCommand());
        return mode + " with exit codes "
                + commands.stream()
                        .map(command -> waitForExit(command, timeout))
                        .toList();
    }

    /** Once every dead letter is published and no fault is active, one run must save all that are left. */
    Optional<Violation> replayRemainingDeadLetters() {
        if (!load.variations().hasReplayableEvents()) {
            return Optional.empty();
        }
        Duration timeout = context.plan().scenario().drainTimeout();
        List<String> columns =
                load.variations().listNewKeysThrough(context.plan().getLoadEndMicros());
        WallClock.waitUntil(timeout, () -> outsideCommitter.addMissingColumns(columns));
        int exitCode = waitForExit(startCommand(), timeout);
        return exitCode == 0
                ? Optional.empty()
                : Optional.of(new Violation(
                        Violation.Promise.LIVENESS,
                        load.name(),
                        "the last replay exited with " + exitCode + "; see " + logFile));
    }

    /** Returns the earliest scheduled time among the events that no writer's history has as saved. */
    private long readFirstUnsavedMicros() {
        List<Path> files = context.cluster().getProcesses(Role.WRITER).stream()
                .map(writer -> ClusterPlanner.getHistoryFile(context.cluster().getDirectory(), writer.getId()))
                .filter(Files::exists)
                .toList();
        long[] savedOffsets = new long[load.getSliceCount()];
        for (WriterEvent event : WriterHistoryFiles.readEvents(files).getOrDefault(load.name(), List.of())) {
            if (event instanceof WriterEvent.Saved saved) {
                for (int index = 0; index < saved.slices().length; index++) {
                    savedOffsets[saved.slices()[index]] =
                            JobLoad.toEventOffset(load.source(), saved.endOffsets()[index]);
                }
            }
        }
        return IntStream.range(0, savedOffsets.length)
                .mapToLong(slice -> load.model().getScheduledMicros(slice, savedOffsets[slice]))
                .reduce(context.plan().getLoadEndMicros(), Math::min);
    }

    private Process startCommand() {
        ClusterFile cluster = context.cluster().getFile();
        List<String> command = Processes.createLauncherCommand(
                "job",
                "replay-dead-letters",
                load.name(),
                "--coordinators=" + String.join(",", cluster.coordinators()));
        cluster.catalog().forEach((key, value) -> command.add("--catalog=" + key + "=" + value));
        if (context.plan().scenario().cluster().security()) {
            command.add("--tls-directory="
                    + context.cluster().getDirectory().resolve("credentials").resolve("admin"));
        }
        try {
            return new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start " + command, e);
        }
    }

    /** Kills {@code command} after {@code timeout}, and returns its exit code. */
    private static int waitForExit(Process command, Duration timeout) {
        command.onExit()
                .completeOnTimeout(command, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return command.destroyForcibly().onExit().join().exitValue();
    }
}
