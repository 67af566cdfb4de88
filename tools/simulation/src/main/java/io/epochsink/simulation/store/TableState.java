package io.epochsink.simulation.store;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One version of a simulated table's metadata. */
public record TableState(
        String name, long headSnapshotId, int schemaId, long branchCommitCount, Map<String, Watermark> watermarks)
        implements TableView {
    @Override
    public long getHeadSnapshotId() {
        return headSnapshotId;
    }

    @Override
    public boolean isOlderThan(TableView other) {
        return headSnapshotId < other.getHeadSnapshotId();
    }

    @Override
    public Optional<Watermark> findWatermark(String job) {
        return Optional.ofNullable(watermarks.get(job));
    }

    @Override
    public Optional<TableVersion> findVersion() {
        return Optional.of(new TableVersion(
                name,
                headSnapshotId + branchCommitCount,
                headSnapshotId,
                Map.of(),
                Map.of(),
                Map.of("epochsink.maintenance.enabled", "false"),
                new TreeMap<>(watermarks),
                Map.of(),
                List.of(),
                0,
                name));
    }

    @Override
    public TableLayout getLayout(JobSpec spec) {
        return TableLayout.newBuilder()
                .setTableUuid(name)
                .setSchemaJson(Integer.toString(schemaId))
                .setDataLocation(name)
                .build();
    }
}
