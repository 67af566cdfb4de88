package io.epochsink.harness;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.history.WriterEvent.Writer;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.ScenarioLoader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The correct history of a run of 3 s, which tests then damage. Writer i owns slice i of two. Epoch N closes at N s, is
 * reported 10 ms later, sent at 30 ms, applied at 200 ms as snapshot N, answered at 300 ms and saved at 320 ms.
 */
public final class HistoryFixture {
    public static final long START_MICROS = 1_800_000_000_000_000L;
    public static final String ROUND = "cluster/1/1";
    public static final int LAST_EPOCH = 3;
    public static final List<Writer> WRITERS = List.of(new Writer("w-0", "w"), new Writer("w-1", "w"));

    public final JobLoad load;
    public final List<WriterEvent> events = new ArrayList<>();
    public final List<CommitCall> calls = new ArrayList<>();
    public final List<Observation> observations = new ArrayList<>();

    public HistoryFixture() {
        this(Map.of());
    }

    public HistoryFixture(Map<String, String> overrides) {
        load = createPlan(overrides).createJobLoads().get(0);
        for (int slice = 0; slice < WRITERS.size(); slice++) {
            addAdmission(WRITERS.get(slice), slice, ROUND, 1, -500);
        }
        for (int epoch = 1; epoch <= LAST_EPOCH; epoch++) {
            for (int slice = 0; slice < WRITERS.size(); slice++) {
                events.add(createReport(WRITERS.get(slice), slice, epoch));
                events.add(createSaved(slice, epoch, 1_000L * epoch + 320));
            }
            calls.add(createCall(epoch, epoch, Map.of("epochsink.epoch." + load.name(), Integer.toString(epoch))));
            observations.add(createObservation(Kind.INCREMENTAL, epoch, getParentId(epoch), getRows(epoch - 1, epoch)));
        }
        observations.add(
                createObservation(Kind.FINAL_SCAN, LAST_EPOCH, CommitCall.NO_SNAPSHOT, getRows(0, LAST_EPOCH)));
    }

    public static RunPlan createPlan(Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "duration",
                "3s",
                "writers",
                "2",
                "slices",
                "2",
                "events_per_second",
                "2000",
                "hot_keys",
                "0",
                "hot_key_fraction",
                "0"));
        settings.putAll(overrides);
        return new RunPlan(ScenarioLoader.loadScenario("steady", settings), START_MICROS / 1_000);
    }

    public static long toMicros(long millisAfterStart) {
        return START_MICROS + 1_000 * millisAfterStart;
    }

    public RunHistory buildHistory() {
        events.sort(Comparator.comparingLong(WriterEvent::timeMicros));
        return RunHistory.joinHistories(List.of(load), Map.of(load.name(), events), calls, observations);
    }

    public long getEndOffset(int slice, long epoch) {
        return load.model().countDueEvents(slice, toMicros(1_000 * epoch));
    }

    /** Adds a Join, and its Align at {@code alignMillis}. */
    public void addAdmission(Writer writer, int slice, String round, long resumeEpoch, long alignMillis) {
        long sequence = events.size() + 1L;
        events.add(new WriterEvent.Join(writer, toMicros(alignMillis - 10), sequence));
        events.add(new WriterEvent.Align(
                writer, toMicros(alignMillis), round, sequence, resumeEpoch, new int[] {slice}, new long[] {
                    getEndOffset(slice, resumeEpoch - 1)
                }));
    }

    public WriterEvent.Report createReport(Writer writer, int slice, long epoch) {
        return new WriterEvent.Report(
                writer,
                toMicros(1_000 * epoch + 10),
                ROUND,
                epoch,
                toMicros(1_000 * epoch) / 1_000,
                new int[] {slice},
                new long[] {getEndOffset(slice, epoch - 1)},
                new long[] {getEndOffset(slice, epoch)},
                1_000);
    }

    public WriterEvent.Saved createSaved(int slice, long epoch, long millis) {
        return new WriterEvent.Saved(WRITERS.get(slice), toMicros(millis), ROUND, epoch, new int[] {slice}, new long[] {
            getEndOffset(slice, epoch)
        });
    }

    public CommitCall createCall(long second, long snapshotId, Map<String, String> summary) {
        return new CommitCall(
                load.table(),
                toMicros(1_000 * second + 30),
                toMicros(1_000 * second + 200),
                toMicros(1_000 * second + 300),
                List.of(new CommitCall.Snapshot(snapshotId, getParentId(snapshotId), "append", summary)),
                snapshotId,
                List.of(),
                Map.of("epochsink.watermark." + load.name(), formatWatermark(second)));
    }

    /** Returns the valid records of the epochs after {@code baseEpoch} up to {@code epoch}. */
    public OffsetCounts getRows(long baseEpoch, long epoch) {
        var rows = new OffsetCounts();
        for (int slice = 0; slice < WRITERS.size(); slice++) {
            for (long offset = getEndOffset(slice, baseEpoch); offset < getEndOffset(slice, epoch); offset++) {
                if (load.streamBadOffsets(slice, offset, offset + 1).findAny().isEmpty()) {
                    rows.addRange(slice, offset, offset + 1, 1);
                }
            }
        }
        return rows;
    }

    public Observation createObservation(Kind kind, long snapshotId, long baseSnapshotId, OffsetCounts rows) {
        return new Observation(
                kind,
                load.table(),
                snapshotId,
                baseSnapshotId,
                0,
                1,
                Map.of(load.name(), rows.encodeRuns()),
                List.of());
    }

    /** Changes by {@code count} how often an observation holds one record. */
    public void changeRowCount(int observationIndex, int slice, long offset, int count) {
        Observation observation = observations.get(observationIndex);
        var rows = new OffsetCounts();
        rows.addRuns(observation.rows().get(load.name()), 1);
        rows.addRange(slice, offset, offset + 1, count);
        observations.set(
                observationIndex,
                createObservation(observation.kind(), observation.snapshotId(), observation.baseSnapshotId(), rows));
    }

    public <T extends WriterEvent> void replaceEvents(Class<T> type, UnaryOperator<T> change) {
        events.replaceAll(event -> type.isInstance(event) ? change.apply(type.cast(event)) : event);
    }

    private String formatWatermark(long epoch) {
        long rowCount = OffsetCounts.countRows(getRows(0, epoch).encodeRuns());
        return "{\"epoch\": %d, \"row_count\": %d, \"dead_letter_count\": %d}"
                .formatted(epoch, rowCount, getEndOffset(0, epoch) + getEndOffset(1, epoch) - rowCount);
    }

    private static long getParentId(long snapshotId) {
        return snapshotId == 1 ? CommitCall.NO_SNAPSHOT : snapshotId - 1;
    }
}
