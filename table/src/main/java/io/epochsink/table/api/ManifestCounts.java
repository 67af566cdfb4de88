package io.epochsink.table.api;

import io.epochsink.table.v1.ManifestInfo;

/** The live entries of a manifest, from its entry in a manifest list. */
public final class ManifestCounts {
    private ManifestCounts() {}

    public static long countLiveFiles(ManifestInfo manifest) {
        return (long) manifest.getAddedFileCount() + manifest.getExistingFileCount();
    }

    public static long countLiveRows(ManifestInfo manifest) {
        return manifest.getAddedRowCount() + manifest.getExistingRowCount();
    }
}
