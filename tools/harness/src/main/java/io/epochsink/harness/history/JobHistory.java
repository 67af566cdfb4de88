package io.epochsink.harness.history;

import io.epochsink.harness.history.WriterEvent.Align;
import io.epochsink.harness.history.WriterEvent.Report;
import io.epochsink.harness.history.WriterEvent.Saved;
import io.epochsink.harness.load.JobLoad;
import java.util.ArrayList;
import java.util.Arrays;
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
    private final Map<String, Long> lastSavedEpochs;
    private final TreeMap<Long, CommittedEpoch> epochs = new TreeMap<>();
    private final TreeMap<Long, Long> epochsByAppliedMicros = new TreeMap<>();
    private final long addedTopicMicros;
    private final long tableJobCount;

    /**
     * An epoch that the catalog applied.
     *
     * @param reports those of the round that made the epoch
     * @param endOffsets by slice
     */
    @SuppressWarnings("ArrayRecordComponent") // Epochs are never compared.
    public record CommittedEpoch(
            long epoch, CommitCall call, CommitCall.Snapshot snapshot, List<Report> reports, long[] endOffsets) {}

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
        this.tableJobCount = calls.stream()
                .flatMap(call -> call.properties().keySet().stream())
                .filter(key -> key.startsWith("epochsink.watermark."))
                .distinct()
                .count();
        this.addedTopicMicros = getEvents(WriterEvent.AddedTopic.class).stream()
                .mapToLong(WriterEvent::timeMicros)
                .min()
                .orElse(CommitCall.NEVER);
        this.rounds = Round.groupAligns(getEvents(Align.class));
        this.lastSavedEpochs =
                getEvents(Saved.class).stream().collect(Collectors.toMap(Saved::round, Saved::epoch, Math::max));
        Map<Long, List<Report>> reports =
                getEvents(Report.class).stream().collect(Collectors.groupingBy(Report::epoch));
        for (CommitCall call : selectAppliedCalls(calls)) {
            for (CommitCall.Snapshot snapshot : call.snapshots()) {
                snapshot.findEpoch(load.name())
                        .ifPresent(epoch -> addEpoch(epoch, call, snapshot, reports.getOrDefault(epoch, List.of())));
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

    /** Returns the initial slice count, or that of both topics if {@code reports} have a slice of the added topic. */
    public int countRequiredSlices(List<Report> reports) {
        boolean hasAddedSlice = reports.stream()
                .flatMapToInt(report -> Arrays.stream(report.slices()))
                .anyMatch(slice -> slice >= load.initialSliceCount());
        return hasAddedSlice ? load.getSliceCount() : load.initialSliceCount();
    }

    /** Returns the slices that the times of {@code epoch} must cover: all, if it was reported after a topic was added. */
    public int countInputSlices(CommittedEpoch epoch) {
        return epoch.reports().stream().anyMatch(report -> report.timeMicros() > addedTopicMicros)
                ? load.getSliceCount()
                : countRequiredSlices(epoch.reports());
    }

    /** Returns whether {@code epoch} can be the first after the update that adds a topic, or the first with its slices. */
    public boolean mayResetTimes(CommittedEpoch epoch) {
        return getEvents(WriterEvent.AddingTopic.class).stream()
                        .anyMatch(event -> event.timeMicros() < epoch.call().appliedMicros())
                && findEpoch(epoch.epoch() - 1)
                        .filter(previous -> countRequiredSlices(previous.reports()) < load.getSliceCount())
                        .isPresent();
    }

    /** Returns since when the job has had {@code slice} as its input; {@link CommitCall#NEVER} if it never had. */
    public long getInputStartMicros(int slice) {
        if (slice >= load.initialSliceCount()) {
            return addedTopicMicros;
        }
        return rounds.isEmpty() ? CommitCall.NEVER : rounds.get(0).getFirstAlignMicros();
    }

    /** Returns since when the job could have read the event; {@link CommitCall#NEVER} if there is no such event. */
    public long getAvailableMicros(int slice, long offset) {
        return Math.max(getInputStartMicros(slice), load.model().getScheduledMicros(slice, offset));
    }

    /** Returns, by slice, where the epochs end that the catalog had applied at {@code unixMicros}. */
    public long[] getEndOffsetsAt(long unixMicros) {
        Map.Entry<Long, Long> entry = epochsByAppliedMicros.floorEntry(unixMicros);
        return getEndOffsets(entry == null ? 0 : entry.getValue());
    }

    /** Returns how many jobs have a watermark in the job's table. */
    public long getTableJobCount() {
        return tableJobCount;
    }

    public boolean isLastOfRequest(CommittedEpoch epoch) {
        return findEpoch(epoch.epoch() + 1)
                .filter(next -> next.call().equals(epoch.call()))
                .isEmpty();
    }

    private void addEpoch(long epoch, CommitCall call, CommitCall.Snapshot snapshot, List<Report> reportsOfAllRounds) {
        List<Report> reports = selectCommittedReports(epoch, call, reportsOfAllRounds);
        long[] endOffsets = getEndOffsets(epoch - 1).clone();
        for (Report report : reports) {
            for (int index = 0; index < report.slices().length; index++) {
                endOffsets[report.slices()[index]] = report.endOffsets()[index];
            }
        }
        epochsByAppliedMicros.put(call.appliedMicros(), epoch);
        epochs.putIfAbsent(epoch, new CommittedEpoch(epoch, call, snapshot, reports, endOffsets));
    }

    /**
     * Several rounds may have reported an epoch. It came from the one whose writers were told that it is saved, or else
     * from the last that reported it completely before it was applied. Round ids cannot decide, because terms repeat
     * after all nodes are restored from old disks. A wrong choice cannot hide a violation, since the reader's rows must
     * match the chosen ranges.
     */
    private List<Report> selectCommittedReports(long epoch, CommitCall call, List<Report> reportsOfAllRounds) {
        return reportsOfAllRounds.stream().collect(Collectors.groupingBy(Report::round)).values().stream()
                .max(Comparator.<List<Report>, Boolean>comparing(reports ->
                                lastSavedEpochs.getOrDefault(reports.get(0).round(), 0L) >= epoch)
                        .thenComparing(reports -> isComplete(reports, call.appliedMicros()))
                        .thenComparing(reports -> isComplete(reports, CommitCall.NEVER))
                        .thenComparing(reports -> reports.get(0).timeMicros()))
                .orElse(List.of());
    }

    private boolean isComplete(List<Report> reports, long byMicros) {
        return reports.stream()
                        .filter(report -> report.timeMicros() <= byMicros)
                        .mapToInt(report -> report.slices().length)
                        .sum()
                >= countRequiredSlices(reports);
    }
}
