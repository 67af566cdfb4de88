package io.epochsink.harness.check;

import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Checks a run's history against every promise. */
public final class Checker {
    /**
     * What a check knows of the run besides its history.
     *
     * @param maxClockSkew between the machines that recorded the histories; zero on one machine
     * @param maxLogBytes of one writer
     * @param endMicros when the catalog's history ends; what writers were told later cannot be compared with it
     * @param discoversSlices whether jobs learn their slices from their source, as with Kafka
     */
    public record Parameters(Duration maxClockSkew, long maxLogBytes, long endMicros, boolean discoversSlices) {}

    private Checker() {}

    public static List<Violation> checkHistory(RunHistory history, Parameters parameters) {
        var violations = new Violations();
        long skewMicros = WallClock.toMicros(parameters.maxClockSkew());
        history.callsByTable().keySet().parallelStream().forEach(table -> {
            CommitOrderCheck.checkTable(history, table, violations);
            new ContentCheck(history, table, violations).checkObservations();
        });
        history.jobs().parallelStream().forEach(job -> {
            var epochCheck = new EpochCheck(job, skewMicros, parameters.endMicros(), violations);
            epochCheck.checkAcknowledgements();
            epochCheck.checkOwnership(parameters.discoversSlices());
            epochCheck.checkResumption();
            epochCheck.checkLogSizes(parameters.maxLogBytes());
            epochCheck.checkCompletion();
            new AdmissionCheck(job, skewMicros, violations).checkAdmissions();
        });
        return violations.toList().stream()
                .sorted(Comparator.comparing(Violation::promise).thenComparing(Violation::subject))
                .toList();
    }
}
