package io.epochsink.history;

import io.epochsink.table.v1.LogSnapshot;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.apache.iceberg.SnapshotSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code table periods} command. */
@Command(
        description =
                "Lists the hours that became complete within the commit log, each with its snapshot in the history catalog.")
public final class PeriodsCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-22s%-26s%-21s%s%n";

    @Mixin
    private TableOptions options = new TableOptions();

    @Mixin
    private LatenessOption lateness = new LatenessOption();

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Override
    public Integer call() {
        Duration allowedLateness = lateness.getLateness();
        PrintWriter output = spec.commandLine().getOut();
        try (LogReader reader = options.openReader()) {
            TableLog log = options.readLog(reader);
            output.printf(ROW_FORMAT, "HOUR", "COMPLETE AT", "SNAPSHOT", "TABLE ROWS");
            Periods.findCompleteHours(log.snapshots(), allowedLateness)
                    .forEach((Instant hour, LogSnapshot state) -> output.printf(
                            ROW_FORMAT,
                            hour,
                            Instant.ofEpochMilli(state.getTimestampUnixMs()),
                            state.getId(),
                            state.getSummaryOrThrow(SnapshotSummary.TOTAL_RECORDS_PROP)));
            output.println(log.snapshots().stream()
                    .reduce((earlier, later) -> later)
                    .flatMap(last -> Periods.findOpenHour(last, allowedLateness))
                    .map("The hour from %s is open; epochsink table status names the jobs that hold it"::formatted)
                    .orElse("The last state of the log has no source time; epochsink table status says why"));
        }
        output.flush();
        return ExitCode.OK;
    }
}
