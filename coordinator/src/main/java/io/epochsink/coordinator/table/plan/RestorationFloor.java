package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import java.util.Map;

/**
 * The table property that ends the restoration of references, and so allows the deletion of their files.
 *
 * <p>A request of any committer may restore a reference that our expiry removed, however long the catalog holds it. A commit that raises the floor fences those requests, and no later one restores a reference that was removed up to that sequence number.
 */
final class RestorationFloor {
    static final String PROPERTY = "epochsink.restoration-floor";

    private RestorationFloor() {}

    static boolean coversSequenceNumber(TableVersion version, long sequenceNumber) {
        return sequenceNumber <= version.getLongProperty(PROPERTY);
    }

    /** A restored reference has the manifests and data files of its snapshot, and a new manifest list. */
    static boolean isRestorable(StoredFile file) {
        return file.kind() instanceof StoredFile.EpochFile
                || file.kind() instanceof StoredFile.RewriteFile
                || file.kind() instanceof StoredFile.CopiedFile;
    }

    static Map<String, String> planProperties(TableVersion base, long sequenceNumber) {
        return coversSequenceNumber(base, sequenceNumber) ? Map.of() : Map.of(PROPERTY, Long.toString(sequenceNumber));
    }
}
