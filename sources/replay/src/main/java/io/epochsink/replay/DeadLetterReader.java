package io.epochsink.replay;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.ScanFileIO;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;

/** Reads one job's live rows from one version of the dead-letter table. */
record DeadLetterReader(LoadedTable table, ObjectStorage storage, String job) {
    CloseableIterable<DeadLetter> readDeadLetters(long firstEpoch) {
        return CloseableIterable.transform(
                startScan()
                        .where(Expressions.greaterThanOrEqual("epoch", firstEpoch))
                        .build(),
                DeadLetter::fromRow);
    }

    /** Passes the epoch of each row. */
    void forEachEpoch(LongConsumer consumer) {
        try (CloseableIterable<Record> rows = startScan().select("job", "epoch").build()) {
            rows.forEach(row -> consumer.accept((Long) row.getField("epoch")));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read table " + table.getName(), e);
        }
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

    private IcebergGenerics.ScanBuilder startScan() {
        return IcebergGenerics.read(ScanFileIO.openTable(storage, table.getName(), table.getMetadata()))
                .where(Expressions.equal("job", job));
    }
}
