package io.epochsink.flink.job;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.jspecify.annotations.Nullable;

/**
 * Emits the events of this subtask's slices as they become due. It is an operator, not a source, so that it can emit
 * just before a checkpoint barrier: polling then adds nothing to freshness, and can be infrequent enough to be cheap.
 */
@SuppressWarnings("NullAway.Init") // Flink deserializes the operator and then calls initializeState.
final class EventGenerator extends AbstractStreamOperator<RowData> implements OneInputStreamOperator<Boolean, RowData> {
    private static final long serialVersionUID = 1;
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final int SLICE = 0;
    private static final int NEXT_OFFSET = 1;

    private final int sliceCount;
    private final String loadFile;
    private transient @Nullable EventModel model;
    /** One element per slice, so that Flink spreads the slices evenly when the job is rescaled. */
    private transient ListState<long[]> positionState;

    private transient List<long[]> positions;

    /** The load begins when {@code loadFile} appears with the final job spec, so that deployment is not measured. */
    EventGenerator(int sliceCount, Path loadFile) {
        this.sliceCount = sliceCount;
        this.loadFile = loadFile.toString();
    }

    @Override
    public void initializeState(StateInitializationContext context) throws Exception {
        super.initializeState(context);
        positionState = context.getOperatorStateStore()
                .getListState(
                        new ListStateDescriptor<>("positions", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
        positions = new ArrayList<>();
        if (context.isRestored()) {
            positionState.get().forEach(positions::add);
            return;
        }
        var task = getRuntimeContext().getTaskInfo();
        for (int slice = task.getIndexOfThisSubtask();
                slice < sliceCount;
                slice += task.getNumberOfParallelSubtasks()) {
            positions.add(new long[] {slice, 0});
        }
    }

    @Override
    public void open() throws Exception {
        super.open();
        var unused = getProcessingTimeService()
                .scheduleWithFixedDelay(timestamp -> emitDueEvents(), 0, POLL_INTERVAL_MILLIS);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) throws IOException {
        emitDueEvents();
    }

    @Override
    public void snapshotState(StateSnapshotContext context) throws Exception {
        super.snapshotState(context);
        positionState.update(positions);
    }

    @Override
    public void processElement(StreamRecord<Boolean> element) {
        throw new IllegalStateException("The input of the generator must be idle, but produced " + element);
    }

    private void emitDueEvents() throws IOException {
        if (model == null) {
            if (!Files.exists(Path.of(loadFile))) {
                return;
            }
            model = EventModel.fromSpec(JobSpec.parseFrom(Files.readAllBytes(Path.of(loadFile))));
        }
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        for (long[] position : positions) {
            int slice = (int) position[SLICE];
            long endOffset = model.countDueEvents(slice, nowMicros);
            while (position[NEXT_OFFSET] < endOffset) {
                output.collect(new StreamRecord<>(convertEvent(model.createEvent(slice, position[NEXT_OFFSET]++))));
            }
        }
    }

    private static RowData convertEvent(Event event) {
        long timeMicros = event.eventTimeMicros();
        return GenericRowData.of(
                StringData.fromString(event.eventId()),
                StringData.fromString(event.job()),
                event.slice(),
                event.sourceOffset(),
                TimestampData.fromEpochMillis(timeMicros / 1_000, (int) (timeMicros % 1_000) * 1_000),
                StringData.fromString(event.eventType()),
                StringData.fromString(event.entityId()),
                event.amountCents(),
                event.distanceKm(),
                StringData.fromString(event.payload()));
    }
}
