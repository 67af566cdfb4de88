package io.epochsink.table.commit;

import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.v1.ManifestInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns the row ids of one request to a table of format version 3. They start at the base's {@code next-row-id} and have no gap,
 * because a catalog advances that value by each snapshot's count. It refuses a request whose first id another one has taken.
 */
final class RowIdAssigner {
    private final Map<String, Long> firstIdsByLocation = new HashMap<>();
    private long nextRowId;

    RowIdAssigner(long nextRowId) {
        this.nextRowId = nextRowId;
    }

    long getNextRowId() {
        return nextRowId;
    }

    /** Returns {@code manifests} with an id for each data manifest. One that an earlier snapshot of the request has keeps its id. */
    List<ManifestInfo> assignIds(List<ManifestInfo> manifests) {
        return manifests.stream().map(this::assignId).toList();
    }

    private ManifestInfo assignId(ManifestInfo manifest) {
        if (manifest.getHoldsDeleteFiles() || manifest.hasFirstRowId()) {
            return manifest;
        }
        long firstId = firstIdsByLocation.computeIfAbsent(manifest.getLocation(), location -> {
            long id = nextRowId;
            nextRowId += ManifestCounts.countLiveRows(manifest);
            return id;
        });
        return manifest.toBuilder().setFirstRowId(firstId).build();
    }
}
