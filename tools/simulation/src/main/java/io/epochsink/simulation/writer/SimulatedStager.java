package io.epochsink.simulation.writer;

import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.writer.staging.EpochStager;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads an epoch from the writer's log and uploads it as one file. In a partition the upload waits, like a retry. */
public record SimulatedStager(Scheduler scheduler, Network network, String machine, ObjectStore objects)
        implements EpochStager {
    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        List<ObjectStore.Row> rows = readRows(request);
        Align align = request.align();
        String name = new StagedFileNames(align.getRound(), request.epoch(), request.memberIndex())
                .createName(scheduler.getRandom().nextLong());
        String location =
                StagedFileNames.getStagingLocation(align.getLayout().getDataLocation(), align.getJobUuid()) + name;
        StagedFile file = StagedFile.newBuilder()
                .setName(name)
                .setRowCount(rows.size())
                .setSizeBytes(1)
                .build();
        CompletableFuture<StagedEpoch> result = new CompletableFuture<>();
        network.openChannel(machine, Network.STORE).send(() -> {
            objects.putFile(location, rows);
            network.openChannel(Network.STORE, machine)
                    .send(() -> result.complete(new StagedEpoch(
                            List.of(file),
                            List.of(),
                            Map.of(),
                            rows.stream().collect(Collectors.groupingBy(ObjectStore.Row::slice, Collectors.counting())),
                            Map.of())));
        });
        return result;
    }

    private List<ObjectStore.Row> readRows(StagingRequest request) {
        List<ObjectStore.Row> rows = new ArrayList<>();
        try (RecordCursor cursor = request.openCursor()) {
            while (cursor.next()) {
                ObjectStore.Row row = new ObjectStore.Row(cursor.getSlice(), cursor.getOffset());
                if (!cursor.getPayload()
                        .equals(ByteBuffer.wrap(SimulatedApplication.encodePayload(row.slice(), row.offset())))) {
                    scheduler.reportViolation("P2: the log of " + machine + " replayed other bytes for " + row);
                }
                rows.add(row);
            }
        }
        return rows;
    }
}
