package io.epochsink.table.commit;

import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;

/**
 * Another client's tag or branch, which the catalog removed together with an expired snapshot.
 *
 * @param manifests those of {@code snapshot}
 */
public record RemovedReference(String name, SnapshotRef reference, Snapshot snapshot, List<ManifestInfo> manifests) {}
