package io.epochsink.harness.history;

import io.epochsink.harness.history.WriterEvent.Align;
import io.epochsink.harness.history.WriterEvent.Report;
import io.epochsink.harness.load.JobLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The writers' history of one job, joined with the catalog's history of its table. */
public final class JobHistory {
    private final JobLoad load;
    private final List<WriterEvent> events;
    private final List<CommitCall> calls;
    private final List<Round> rounds;
    private final TreeMap<Long, CommittedEpoch> epochs = new TreeMap<>();

    /**
     * An epoch that the catalog applied.
     *
     * @param round the last round that resumed at or before the epoch, which is the only one that may have made it
     * @param reports that round's reports of the epoch
     * @param endOffsets by slice
     */
    @SuppressWarnings("ArrayRecordComponent") // Epochs are never compared.
    public record CommittedEpoch(
            long epoch, CommitCall call, Optional<Round> round, List<Report> reports, long[] endOffsets) {}

    private record RoundEpoch(String round, long epoch) {}

    /**
     * Joins the histories.
     *
     * @param events in order of time
     * @param calls the calls for the job's table, in order of receipt
     */
    public JobHistory(JobLoad load, List<WriterEvent> events, List<CommitCall> calls) {
        this.load = load;
        this.events = events;
        this.calls = calls;
        this.rounds = Round.groupAligns(getEvents(Align.class));
        Map<RoundEpoch, List<Report>> reports = getEvents(Report.class).stream()
                .collect(Collectors.groupingBy(report -> new RoundEpoch(report.round(), report.epoch())));
        for (CommitCall call : selectAppliedCalls(calls)) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                snapshot.findEpoch(load.name()).ifPresent(epoch -> addEpoch(epoch, call, reports));
            }
        }
    }

    /** Returns the applied calls in the order in which they changed their table. */
    public static List<CommitCall> selectAppliedCalls(List<CommitCall> calls) {
        return calls.stream()
                .filter(CommitCall::isApplied)
                .sorted(Comparator.comparingLong(CommitCall::appliedMicros))
                .toList();
    }

    public JobLoad getLoad() {
        return load;
    }

    public List<WriterEvent> getEvents() {
        return events;
    }

    public <T extends WriterEvent> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public List<CommitCall> getCalls() {
        return calls;
    }

    public List<Round> getRounds() {
        return rounds;
    }

    public List<CommittedEpoch> getEpochs() {
        return new ArrayList<>(epochs.values());
    }

    public Optional<CommittedEpoch> findEpoch(long epoch) {
        return Optional.ofNullable(epochs.get(epoch));
    }

    /** Returns, by slice, where the committed epochs up to {@code epoch} end. Callers must not change the array. */
    public long[] getEndOffsets(long epoch) {
        Map.Entry<Long, CommittedEpoch> entry = epochs.floorEntry(epoch);
        return entry == null ? new long[load.getSliceCount()] : entry.getValue().endOffsets();
    }

    private void addEpoch(long epoch, CommitCall call, Map<RoundEpoch, List<Report>> reportsByEpoch) {
        Optional<Round> round = findRound(epoch);
        List<Report> reports = round.map(found -> reportsByEpoch.get(new RoundEpoch(found.id(), epoch)))
                .orElse(List.of());
        long[] endOffsets = getEndOffsets(epoch - 1).clone();
        for (Report report : reports) {
            for (int index = 0; index < report.slices().length; index++) {
                endOffsets[report.slices()[index]] = report.endOffsets()[index];
            }
        }
        epochs.putIfAbsent(epoch, new CommittedEpoch(epoch, call, round, reports, endOffsets));
    }

    private Optional<Round> findRound(long epoch) {
        for (int index = rounds.size() - 1; index >= 0; index--) {
            if (rounds.get(index).getResumeEpoch() <= epoch) {
                return Optional.of(rounds.get(index));
            }
        }
        return Optional.empty();
    }
}
