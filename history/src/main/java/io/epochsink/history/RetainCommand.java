package io.epochsink.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code table retain} command. */
@Command(
        description =
                "Keeps a state of the commit log readable as the table TABLE__NAME of the history catalog, with rows that"
                        + " are erased later. epochsink consumer delete releases it.")
public final class RetainCommand implements Callable<Integer> {
    private static final class StateOptions {
        @Option(
                names = "--hour",
                paramLabel = "TIME",
                description = "The state at which this hour became complete, as table periods lists it.")
        private @Nullable Instant hour;

        @Option(
                names = "--snapshot",
                paramLabel = "ID",
                description = "A snapshot of the table in the history catalog.")
        private long snapshotId;
    }

    @Parameters(paramLabel = "NAME")
    private String name = "";

    @ArgGroup(multiplicity = "1")
    private StateOptions stateOptions = new StateOptions();

    @Option(
            names = "--days",
            paramLabel = "COUNT",
            description = "For how long, from now on (default: ${DEFAULT-VALUE}).")
    private int dayCount = 400;

    @Mixin
    private TableOptions options = new TableOptions();

    @Mixin
    private LatenessOption lateness = new LatenessOption();

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Override
    public Integer call() {
        checkArgument(dayCount >= 1, "--days is %s, expected at least 1", dayCount);
        long untilMillis = Instant.now().plus(Duration.ofDays(dayCount)).toEpochMilli();
        try (LogReader reader = options.openReader()) {
            TableLog log = options.readLog(reader);
            LogConsumer retained =
                    new ConsumerCreator(log, reader.getThreads()).retainState(name, findState(log), untilMillis);
            ConsumerCommand.printConsumer(spec.commandLine().getOut(), log.name(), name, retained);
        }
        return ExitCode.OK;
    }

    private LogSnapshot findState(TableLog log) {
        Instant hour = stateOptions.hour;
        if (hour == null) {
            return log.snapshots().stream()
                    .filter(snapshot -> snapshot.getId() == stateOptions.snapshotId)
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("The commit log of table %s has no snapshot %d"
                            .formatted(log.name(), stateOptions.snapshotId)));
        }
        LogSnapshot state = Periods.findCompleteHours(log.snapshots(), lateness.getLateness())
                .get(hour);
        if (state == null) {
            throw new IllegalArgumentException(
                    "No hour from %s became complete within the commit log of table %s; see epochsink table periods"
                            .formatted(hour, log.name()));
        }
        return state;
    }
}
