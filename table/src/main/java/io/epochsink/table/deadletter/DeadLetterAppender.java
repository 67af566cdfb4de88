package io.epochsink.table.deadletter;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the dead letters that the ledger lists, and their watermarks, to a request for the dead-letter table. */
public final class DeadLetterAppender {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetterAppender.class);
    private static final int MAX_EPOCHS_PER_JOB_AND_REQUEST = 100;

    private final ObjectStorage storage;
    private final DeadLetterBacklog backlog;
    private final StagedFileVerifier verifier;

    /** The manifests that a request adds for one job, and the epoch to which it moves the job's watermark. */
    private record Publication(
            JobDeadLetters job, List<EpochManifest> manifests, EntryReference last, long totalCount) {}

    public DeadLetterAppender(ObjectStorage storage, Executor threads) {
        this.storage = storage;
        backlog = new DeadLetterBacklog(storage);
        verifier = new StagedFileVerifier(storage, threads);
    }

    /** Blocks on storage. */
    public void appendDeadLetters(RequestBuilder request, List<JobDeadLetters> jobs) {
        List<Publication> publications = jobs.stream()
                .map(job -> readPublication(request.getBase(), job))
                .toList();
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(
                publications.stream()
                        .flatMap(publication -> publication.manifests().stream())
                        .toList(),
                Map.of()));
        publications.forEach(publication -> request.setWatermark(
                publication.job().job(), createWatermark(request.getBase(), publication, snapshot)));
    }

    private Publication readPublication(LoadedTable base, JobDeadLetters job) {
        Watermark committed = job.committed();
        List<DeadLetterBacklog.Epoch> epochs = backlog.readEpochs(committed, job.publishedEpoch()).stream()
                .limit(MAX_EPOCHS_PER_JOB_AND_REQUEST)
                .toList();
        if (epochs.isEmpty()) {
            // The table replaces one that held them, and their ledger entries have been trimmed since.
            return new Publication(
                    job,
                    List.of(),
                    Ledger.createReference(committed.epoch(), committed.digest()),
                    committed.deadLetterCount());
        }
        DeadLetterBacklog.Epoch last = epochs.get(epochs.size() - 1);
        return new Publication(
                job,
                epochs.stream()
                        .filter(epoch -> hasAllFiles(base, job.job(), epoch))
                        .map(DeadLetterBacklog.Epoch::manifest)
                        .toList(),
                last.reference(),
                last.totalCount());
    }

    private JobWatermark createWatermark(LoadedTable base, Publication publication, Snapshot snapshot) {
        Watermark committed = publication.job().committed();
        JobWatermark previous = Optional.ofNullable(
                        base.getWatermarks().get(publication.job().job()))
                .filter(watermark -> watermark.jobUuid().equals(committed.jobUuid()))
                .orElseGet(() -> JobWatermark.createInitial(committed.jobUuid(), snapshot));
        long addedRowCount = publication.manifests().stream()
                .mapToLong(added -> added.getManifest().getAddedRowCount())
                .sum();
        return new JobWatermark(
                committed.jobUuid(),
                publication.last().getEpoch(),
                HexFormat.of().formatHex(publication.last().getDigest().toByteArray()),
                SnapshotPosition.of(snapshot),
                previous.firstSequenceNumber(),
                Ledger.openAt(storage, committed.ledgerLocation()).getEntryLocation(publication.last()),
                previous.rowCount() + addedRowCount,
                publication.totalCount(),
                null,
                null);
    }

    /** A missing file would make the whole table unreadable. The audit reports the dead letters that are skipped. */
    private boolean hasAllFiles(LoadedTable base, String job, DeadLetterBacklog.Epoch epoch) {
        // The files of a dropped table may have been purged with it, whatever their age.
        Optional<String> missing =
                epoch.manifest().getTableUuid().equals(base.getMetadata().uuid())
                                && StagedFileVerifier.isRecent(epoch.closedAtUnixMillis())
                        ? Optional.empty()
                        : verifier.findMissingFile(
                                epoch.manifest().getManifest(),
                                base.getMetadata().specsById());
        ManifestInfo manifest = epoch.manifest().getManifest();
        // To skip them is final, so a read that failed its checks is not enough: storage must lack the file or its
        // bytes.
        if (missing.equals(Optional.of(manifest.getLocation()))
                && storage.getObjectSize(manifest.getLocation()).equals(OptionalLong.of(manifest.getSizeBytes()))) {
            throw new DamagedFileException(
                    manifest.getLocation(), "it has its recorded size, but a read returned other content");
        }
        missing.ifPresent(location -> LOG.error(
                "Job {}: the dead letters of epoch {} are lost, because another client deleted {}",
                job,
                epoch.reference().getEpoch(),
                location));
        return missing.isEmpty();
    }
}
