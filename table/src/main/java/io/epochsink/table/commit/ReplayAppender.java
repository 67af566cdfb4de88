package io.epochsink.table.commit;

import io.epochsink.protocol.v1.ReplayBatch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.ReplayEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.iceberg.Snapshot;

/** Adds a batch of replayed dead letters, and the job's {@link ReplayWatermark}, to a request. It blocks on storage. */
public record ReplayAppender(ObjectStorage storage, ReplayLedger ledger, Executor executor) {
    /** Throws {@link InvalidJobException} unless the base has the epochs and the replays from which the batch was selected. */
    void appendBatch(RequestBuilder request, ReplayBatch batch) {
        LoadedTable base = request.getBase();
        String job = batch.getJob();
        ReplayEntry entry = ledger.readEntry(batch.getEntryLocation(), batch.getEntryDigest());
        EpochAppender.checkManifest(base, entry.getData());
        checkSelection(base, job, entry);
        ManifestInfo manifest = entry.getData().getManifest();
        new StagedFileVerifier(storage, executor)
                .findMissingFile(manifest, base.getMetadata().specsById())
                .ifPresent(location -> {
                    throw new InvalidJobException(
                            "The coordinator's object storage lacks the replayed file " + location);
                });
        checkPartitionSpec(request, manifest);
        ReplayWatermark previous = ReplayWatermark.parseProperty(job, entry.getJobUuid(), entry.getPreviousProperty());
        request.getOpenDeadLetters().addReplayedRows(job, manifest.getAddedRowCount());
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(
                List.of(entry.getData()),
                Map.of(Summaries.REPLAY_BATCH_PREFIX + job, Long.toString(entry.getBatch()))));
        request.setProperty(
                ReplayWatermark.PROPERTY_PREFIX + job,
                new ReplayWatermark(
                                entry.getJobUuid(),
                                entry.getBatch(),
                                snapshot.sequenceNumber(),
                                snapshot.snapshotId(),
                                batch.getEntryLocation(),
                                HexFormat.of().formatHex(batch.getEntryDigest().toByteArray()),
                                previous.rowCount() + manifest.getAddedRowCount())
                        .toJson());
        request.setProperty(ReplayFiles.getBatchProperty(entry.getJobUuid()), Long.toString(entry.getBatch()));
        request.addReplayedRows(manifest.getAddedRowCount());
    }

    /**
     * Another client can remove an unused partition spec, and give its id to a new one. A request can assert only the default spec
     * and the head, so any other spec can be removed while the request is in flight.
     */
    private void checkPartitionSpec(RequestBuilder request, ManifestInfo manifest) {
        LoadedTable base = request.getBase();
        boolean isRemovable = manifest.getSpecId() != base.getMetadata().defaultSpecId()
                && request.getBaseManifests().stream().noneMatch(other -> other.getSpecId() == manifest.getSpecId());
        if (isRemovable
                || !VerifiedManifest.download(manifest, new ObjectStorageFileIO(storage))
                        .hasPartitionFieldsOf(base.getMetadata().spec(manifest.getSpecId()))) {
            throw new InvalidJobException(
                    "Partition spec %d of table %s was replaced during this replay; it is safe to repeat the command"
                            .formatted(manifest.getSpecId(), base.getName()));
        }
    }

    /** The batch number does not show a replay by release 0.2.0, or that a rollback was undone. */
    private void checkSelection(LoadedTable base, String job, ReplayEntry entry) {
        if (!entry.getJobDigest().isEmpty()) {
            ledger.checkJobEpoch(
                    job,
                    entry.getJobUuid(),
                    Ledger.createReference(entry.getJobEpoch(), entry.getJobDigest()),
                    base.findWatermark(job));
        }
        if (base.lacksAllEpochsUpTo(entry.getJobUuid(), entry.getJobEpoch())) {
            throw new InvalidJobException(
                    "A rollback of table %s has removed all epochs of job %s, so another job may save its dead letters from the source"
                            .formatted(base.getName(), job));
        }
        if (!ReplayWatermark.readProperty(base.getMetadata(), job).equals(entry.getPreviousProperty())
                || hasRegainedBatch(base, job, entry)) {
            throw new InvalidJobException(
                    "Table %s has gained replayed rows of job %s during this replay; it is safe to repeat the command"
                            .formatted(base.getName(), job));
        }
    }

    private boolean hasRegainedBatch(LoadedTable base, String job, ReplayEntry entry) {
        List<Long> rolledBack = entry.getRolledBackSequenceNumbersList();
        return !rolledBack.isEmpty()
                && ledger.readHistory(base.getHistory(), job, entry.getJobUuid()).batches().stream()
                        .anyMatch(batch -> !batch.isRolledBack()
                                && rolledBack.contains(batch.watermark().sequenceNumber()));
    }
}
