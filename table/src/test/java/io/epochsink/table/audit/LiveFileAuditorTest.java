package io.epochsink.table.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class LiveFileAuditorTest {
    @Test
    void loadThatPrecedesASnapshotDoesNotShowItsExpiry() {
        Snapshot snapshot = SnapshotParser.fromJson("""
                {"snapshot-id": 7, "sequence-number": 1, "timestamp-ms": %d, "manifest-list": "list.avro"}""".formatted(System.currentTimeMillis()));
        TableMetadata earlier =
                TableMetadata.newTableMetadata(new Schema(), PartitionSpec.unpartitioned(), "table", Map.of());
        TableMetadata current = TableMetadata.buildFrom(earlier)
                .addSnapshot(snapshot)
                .discardChanges()
                .build();
        TableMetadata later = TableMetadata.buildFrom(current)
                .removeSnapshots(List.of(snapshot))
                .build();

        assertThat(LiveFileAuditor.showsExpiry(earlier, snapshot)).isFalse();
        assertThat(LiveFileAuditor.showsExpiry(current, snapshot)).isFalse();
        assertThat(LiveFileAuditor.showsExpiry(later, snapshot)).isTrue();
    }
}
