package io.epochsink.harness.check;

import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Checks a run's history against every promise. */
public final class Checker {
    /**
     * The limits of a check.
     *
     * @param maxClockSkew between the machines that recorded the histories; zero on one machine
     * @param maxLogBytes of one writer
     * @param endMicros when the catalog's history ends; what writers were told later cannot be compared with it
     */
    public record Limits(Duration maxClockSkew, long maxLogBytes, long endMicros) {}

    private Checker() {}

    public static List<Violation> checkHistory(RunHistory history, Limits limits) {
        var violations = new Violations();
        long skewMicros = WallClock.toMicros(limits.maxClockSkew());
        history.callsByTable().keySet().parallelStream().forEach(table -> {
            CommitOrderCheck.checkTable(history, table, violations);
            SourceTimeCheck.checkTable(history, table, violations);
            new ContentCheck(history, table, violations).checkObservations();
        });
        history.jobs().parallelStream().forEach(job -> {
            var epochCheck = new EpochCheck(job, skewMicros, limits.endMicros(), violations);
            epochCheck.checkAcknowledgements();
            epochCheck.checkGroupOffsets();
            epochCheck.checkOwnership();
            epochCheck.checkResumption();
            epochCheck.checkLogSizes(limits.maxLogBytes());
            epochCheck.checkCompletion();
            new AdmissionCheck(job, skewMicros, violations).checkAdmissions();
            new MetadataCheck(job, violations).checkCommits();
        });
        return violations.toList().stream()
                .sorted(Comparator.comparing(Violation::promise).thenComparing(Violation::subject))
                .toList();
    }
}
