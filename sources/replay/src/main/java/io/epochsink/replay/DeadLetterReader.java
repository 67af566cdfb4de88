package io.epochsink.replay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.RangedInputFile;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.util.List;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Reads one job's live rows from one version of the dead-letter table. */
record DeadLetterReader(LoadedTable table, ObjectStorage storage, String job) {
    private static final int MAX_DOWNLOAD_BYTES = 8 << 20;

    CloseableIterable<DeadLetter> readDeadLetters(long firstEpoch) {
        return CloseableIterable.transform(
                startScan()
                        .where(Expressions.greaterThanOrEqual("epoch", firstEpoch))
                        .build(),
                DeadLetter::fromRow);
    }

    /** Returns each epoch as often as it has rows. */
    Multiset<Long> countRowsByEpoch() throws IOException {
        Multiset<Long> epochs = HashMultiset.create();
        try (CloseableIterable<Record> rows = startScan().select("job", "epoch").build()) {
            rows.forEach(row -> epochs.add((Long) row.getField("epoch")));
        }
        return epochs;
    }

    /** Returns whether other clients have changed the number of rows, or have delete files in the table. */
    boolean isChangedByOtherClients() {
        ManifestLists lists = new ManifestLists(storage);
        List<ManifestInfo> manifests = lists.readHead(table.getName(), table.getMetadata());
        return manifests.stream().anyMatch(ManifestInfo::getHoldsDeleteFiles)
                || table.countOtherClientRows(
                                Manifests.sumDataManifests(manifests, ManifestCounts::countLiveRows), lists)
                        != 0;
    }

    /** Iceberg's reader takes a truncated Avro file for a shorter one, so each read is compared with the object's size. */
    InputFile downloadFile(String location) {
        byte[] content = storage.getObject(location);
        if (storage.getObjectSize(location).orElse(content.length) != content.length) {
            throw new DamagedFileException(
                    location, content, "the read was truncated; it is safe to repeat the command");
        }
        return new InMemoryInputFile(location, content);
    }

    private IcebergGenerics.ScanBuilder startScan() {
        FileIO io = new FileIO() {
            @Override
            public InputFile newInputFile(String location) {
                return downloadFile(location);
            }

            @Override
            public InputFile newInputFile(String location, long length) {
                return length > MAX_DOWNLOAD_BYTES && location.endsWith(".parquet")
                        ? new RangedInputFile(storage, location, length)
                        : downloadFile(location);
            }

            @Override
            public OutputFile newOutputFile(String location) {
                throw new UnsupportedOperationException("A scan cannot write " + location);
            }

            @Override
            public void deleteFile(String location) {
                throw new UnsupportedOperationException("A scan cannot delete " + location);
            }
        };
        return IcebergGenerics.read(
                        new BaseTable(new StaticTableOperations(table.getMetadata(), io, null), table.getName()))
                .where(Expressions.equal("job", job));
    }
}
