package io.epochsink.simulation.store;

import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.stream.Stream;

/** A manifest with its live files. {@code level} is the number of rewrites that produced it. */
public record Manifest(ManifestInfo info, int level, List<ContentFile> files) {
    private static final int BYTES_PER_ENTRY = 100;

    Manifest(String location, int level, List<ContentFile> files) {
        this(
                ManifestInfo.newBuilder()
                        .setLocation(location)
                        .setSizeBytes((long) BYTES_PER_ENTRY * files.size())
                        .setHoldsDeleteFiles(files.stream()
                                .anyMatch(file -> !file.deletesFrom().isEmpty()))
                        .setAddedFileCount(files.size())
                        .setAddedRowCount(files.stream()
                                .mapToLong(file -> file.rowIds().size())
                                .sum())
                        .build(),
                level,
                files);
    }

    public String getLocation() {
        return info.getLocation();
    }

    /** Returns the locations of the manifest and of its files. */
    public Stream<String> streamLocations() {
        return Stream.concat(Stream.of(getLocation()), files.stream().map(ContentFile::location));
    }

    /** Returns the manifest as a snapshot with {@code sequenceNumber} adds it. */
    Manifest withSequenceNumber(long sequenceNumber) {
        return withInfo(info.toBuilder()
                .setSequenceNumber(sequenceNumber)
                .setMinSequenceNumber(info.hasMinSequenceNumber() ? info.getMinSequenceNumber() : sequenceNumber)
                .build());
    }

    Manifest withInfo(ManifestInfo newInfo) {
        return new Manifest(newInfo, level, files);
    }
}
