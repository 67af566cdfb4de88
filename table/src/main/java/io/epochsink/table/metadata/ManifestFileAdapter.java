package io.epochsink.table.metadata;

import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ManifestInfo} to Iceberg's manifest readers, which do not use partition summaries. */
record ManifestFileAdapter(ManifestInfo info) implements ManifestFile {
    @Override
    public String path() {
        return info.getLocation();
    }

    @Override
    public long length() {
        return info.getSizeBytes();
    }

    @Override
    public int partitionSpecId() {
        return info.getSpecId();
    }

    @Override
    public ManifestContent content() {
        return info.getHoldsDeleteFiles() ? ManifestContent.DELETES : ManifestContent.DATA;
    }

    @Override
    public long sequenceNumber() {
        return info.getSequenceNumber();
    }

    @Override
    public long minSequenceNumber() {
        return info.getMinSequenceNumber();
    }

    @Override
    public Long snapshotId() {
        return info.getSnapshotId();
    }

    @Override
    public Integer addedFilesCount() {
        return info.getAddedFileCount();
    }

    @Override
    public Long addedRowsCount() {
        return info.getAddedRowCount();
    }

    @Override
    public Integer existingFilesCount() {
        return info.getExistingFileCount();
    }

    @Override
    public Long existingRowsCount() {
        return info.getExistingRowCount();
    }

    @Override
    public Integer deletedFilesCount() {
        return info.getDeletedFileCount();
    }

    @Override
    public Long deletedRowsCount() {
        return info.getDeletedRowCount();
    }

    @Override
    public @Nullable List<PartitionFieldSummary> partitions() {
        return null;
    }

    @Override
    public ManifestFile copy() {
        return this;
    }
}
