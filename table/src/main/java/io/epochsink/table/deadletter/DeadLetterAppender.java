package io.epochsink.table.deadletter;

import com.google.common.collect.Streams;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.IntentEncoder;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.deadletter.DeadLetterLedger.Epoch;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.Republications;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.metadata.migration.UnrecordedEarlierJobs;
import io.epochsink.table.v1.EntryReference;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.apache.iceberg.Snapshot;

/** Adds the dead letters that the ledger lists, and their watermarks, to a request for the dead-letter table. */
public final class DeadLetterAppender {
    private final ObjectStorage storage;
    private final DeadLetterLedger ledger;
    private final DeadLetterCopier copier;

    /**
     * What a request publishes for one job.
     *
     * @param epochs oldest first; the job's watermark moves to the last
     * @param addedRowCount the rows that the request adds
     * @param lostRowCount the rows of {@code epochs} that neither a staged file nor the head has
     */
    private record Publication(
            JobDeadLetters job, DeadLetterBacklog backlog, List<Epoch> epochs, long addedRowCount, long lostRowCount) {
        boolean isComplete() {
            return epochs.size() == backlog.epochs().size();
        }

        boolean skipsTrimmedEpochs() {
            return (epochs.isEmpty() ? job.published() : epochs.get(0).previous()).getEpoch() > job.retainedEpoch();
        }

        EntryReference getLastEntry() {
            if (!epochs.isEmpty()) {
                return epochs.get(epochs.size() - 1).reference();
            }
            // Otherwise the table replaces one that held the dead letters, and their ledger entries have been trimmed
            // since.
            return backlog.endsAtWatermark(job)
                    ? job.published()
                    : Ledger.createReference(
                            job.committed().epoch(), job.committed().digest());
        }
    }

    public DeadLetterAppender(ObjectStorage storage, DeadLetterBudget budget, Executor executor) {
        this.storage = storage;
        ledger = new DeadLetterLedger(storage, budget);
        copier = new DeadLetterCopier(storage, ledger, budget, executor);
    }

    /** Blocks on storage. */
    public DeadLetterBacklog readBacklog(JobDeadLetters job) {
        return ledger.readBacklogStart(job);
    }

    /** That follows the removal of the job's watermark from {@code base}, or a restore of the main table to before the job's replacement. */
    public static boolean mayHaveUncountedRows(LoadedTable base, JobDeadLetters job) {
        if (base.getWatermarks().containsKey(job.job())) {
            return !job.isEarlierJob()
                    && findStoredWatermark(base, job).isEmpty()
                    && base.hasReplacedJob(job.job(), job.committed().jobUuid());
        }
        return base.getMetadata().properties().containsKey(IntentEncoder.ROLLED_BACK_EPOCH_PREFIX + job.job())
                || base.getPublishedEpochs()
                        .ancestorEpochs()
                        .filter(epochs -> epochs.containsKey(job.job()))
                        .isPresent();
    }

    /** Publishes the first epochs of at least one of {@code selections}. Blocks on storage, and for the budget. */
    public void appendDeadLetters(RequestBuilder request, List<DeadLetterSelection> selections) {
        CopiedRows copies = copier.copyRows(request, selections);
        List<Publication> publications = copies.jobs().stream()
                .map(rows -> createPublication(rows.findSelection(selections).orElseThrow(), rows))
                .toList();
        for (CopiedRows.JobRows rows : copies.jobs()) {
            // The property outlives the removal of the job's watermark, and then shows that the table has had one.
            String property =
                    IntentEncoder.ROLLED_BACK_EPOCH_PREFIX + rows.origin().job();
            if (!request.getBase().getMetadata().properties().containsKey(property)) {
                request.setProperty(property, Long.toString(rows.origin().lastRolledBackEpoch()));
            }
        }
        Map<String, Long> epochsByJob = request.getBase().getPublishedEpochs().computeSummary(watermark -> {
            throw new IllegalStateException(
                    "Cannot publish while the published epoch of job UUID " + watermark.jobUuid() + " is unknown");
        });
        for (Publication publication : publications) {
            // The entry of a complete predecessor passes to the next job with its name.
            boolean isReplaced = publication.job().isEarlierJob()
                    && publication.isComplete()
                    && findStoredWatermark(request.getBase(), publication.job()).isEmpty();
            epochsByJob.put(
                    publication.job().job(),
                    isReplaced ? 0 : publication.getLastEntry().getEpoch());
        }
        request.setPublishedEpochs(epochsByJob);
        publications.forEach(publication -> request.reclaimRows(countReclaimedRows(request.getBase(), publication)));
        Snapshot snapshot = request.addSnapshot(
                SnapshotChange.createAppend(copies.manifest().stream().toList(), Map.of()));
        for (Publication publication : publications) {
            if (publication.job().isEarlierJob()) {
                recordEarlierJob(request, publication, snapshot);
            } else {
                JobWatermark watermark = createWatermark(request.getBase(), publication, snapshot);
                request.setWatermark(publication.job().job(), watermark);
                recordReplacedWatermark(request, publication, watermark);
            }
        }
    }

    /** Without a rollback or a replacement, the head has rows of unpublished epochs only after the removal of the job's watermark. */
    private static long countReclaimedRows(LoadedTable base, Publication publication) {
        JobWatermark stored = base.getWatermarks().get(publication.job().job());
        long commonEpoch = publication.backlog().commonEpoch();
        if (stored != null && (stored.republications() != null || stored.epoch() != commonEpoch)) {
            return 0;
        }
        long rowCount = publication.epochs().stream()
                .filter(epoch -> epoch.getNumber() > commonEpoch)
                .mapToLong(Epoch::countDeadLetters)
                .sum();
        return rowCount - publication.addedRowCount() - publication.lostRowCount();
    }

    private static Optional<JobWatermark> findStoredWatermark(LoadedTable base, JobDeadLetters job) {
        return Optional.ofNullable(base.getWatermarks().get(job.job()))
                .filter(stored -> stored.jobUuid().equals(job.committed().jobUuid()));
    }

    /** The watermark of such a job is the only record of its last epoch, so it never goes back. */
    private static void recordEarlierJob(RequestBuilder request, Publication publication, Snapshot snapshot) {
        LoadedTable base = request.getBase();
        JobDeadLetters job = publication.job();
        SupersededEpochs superseded = UnrecordedEarlierJobs.readSupersededEpochs(
                base.getMetadata(),
                job.job(),
                Objects.requireNonNull(base.getWatermarks().get(job.job())));
        Optional<JobWatermark> stored = findStoredWatermark(base, job);
        List<SupersededEpochs.EarlierJob> earlierJobs = superseded.listEarlierJobs();
        JobWatermark last = stored.orElseGet(() -> earlierJobs.stream()
                .map(SupersededEpochs.EarlierJob::watermark)
                .filter(watermark -> watermark.jobUuid().equals(job.committed().jobUuid()))
                .findFirst()
                .orElseThrow());
        JobWatermark next = last.withRepublications(
                publication.isComplete() ? SnapshotPosition.of(snapshot) : last.snapshot(),
                getRepublications(base, job, last).addSnapshot(snapshot.sequenceNumber()));
        if (stored.isPresent()) {
            request.setWatermark(job.job(), next);
        } else {
            superseded = superseded.putEarlierJob(
                    next, publication.isComplete() ? List.of(snapshot.sequenceNumber()) : List.of());
        }
        if (publication.lostRowCount() > 0 || publication.skipsTrimmedEpochs()) {
            superseded = superseded.withLostSnapshot(last.snapshot().sequenceNumber());
        }
        request.addReleasedRows(publication.addedRowCount());
        request.setProperty(SupersededEpochs.PROPERTY_PREFIX + job.job(), JsonProperties.formatValue(superseded));
    }

    /** Superseded rows stay, because they may be the only copy of their records. The replay must not take them for the job's. */
    private static void recordReplacedWatermark(RequestBuilder request, Publication publication, JobWatermark next) {
        String job = publication.job().job();
        JobWatermark replaced = request.getBase().getWatermarks().get(job);
        long releasedRowCount =
                (replaced == null ? 0 : replaced.rowCount()) + publication.addedRowCount() - next.rowCount();
        request.addReleasedRows(releasedRowCount);
        if (replaced == null
                || (replaced.jobUuid().equals(next.jobUuid())
                        && !publication.backlog().hasSupersededEpochs())) {
            return;
        }
        SupersededEpochs superseded = UnrecordedEarlierJobs.readSupersededEpochs(
                        request.getBase().getMetadata(), job, replaced)
                .addEpochs(
                        publication.backlog().commonEpoch() + 1,
                        Math.max(replaced.epoch(), publication.job().retainedEpoch()),
                        Math.max(0, releasedRowCount));
        if (!replaced.jobUuid().equals(next.jobUuid())) {
            superseded = superseded.putEarlierJob(
                    replaced, List.of(replaced.snapshot().sequenceNumber()));
        }
        request.setProperty(SupersededEpochs.PROPERTY_PREFIX + job, JsonProperties.formatValue(superseded));
    }

    private Publication createPublication(DeadLetterSelection selection, CopiedRows.JobRows rows) {
        List<Epoch> epochs = rows.epochs().stream()
                .map(epoch -> ledger.readEpoch(selection.job().committed(), epoch))
                .toList();
        return new Publication(selection.job(), selection.backlog(), epochs, rows.addedRowCount(), rows.lostRowCount());
    }

    private JobWatermark createWatermark(LoadedTable base, Publication publication, Snapshot snapshot) {
        JobDeadLetters job = publication.job();
        Watermark committed = job.committed();
        Optional<JobWatermark> replaced =
                Optional.ofNullable(base.getWatermarks().get(job.job()));
        JobWatermark previous = replaced.filter(watermark -> job.retainedEpoch() > 0)
                .orElseGet(() -> JobWatermark.createInitial(committed.jobUuid(), snapshot));
        long totalCount = Streams.findLast(publication.epochs().stream())
                .map(Epoch::totalCount)
                .orElse(
                        publication.backlog().endsAtWatermark(job)
                                ? previous.deadLetterCount()
                                : committed.deadLetterCount());
        long coveredCount =
                publication.epochs().stream().mapToLong(Epoch::countDeadLetters).sum();
        // The watermark goes back over the epochs that were superseded or rolled back.
        long revertedCount = Math.max(0, previous.deadLetterCount() - (totalCount - coveredCount));
        long rowCount = Math.max(0, previous.rowCount() - revertedCount) + coveredCount - publication.lostRowCount();
        EntryReference last = publication.getLastEntry();
        return new JobWatermark(
                committed.jobUuid(),
                last.getEpoch(),
                HexFormat.of().formatHex(last.getDigest().toByteArray()),
                SnapshotPosition.of(snapshot),
                previous.firstSequenceNumber(),
                Ledger.openAt(storage, committed.ledgerLocation()).getEntryLocation(last),
                rowCount,
                totalCount,
                null,
                null,
                replaced.flatMap(watermark ->
                                computeRepublications(base, publication, watermark, snapshot.sequenceNumber()))
                        .orElse(null));
    }

    /** {@code sequenceNumber} is that of the new snapshot. */
    private static Optional<Republications> computeRepublications(
            LoadedTable base, Publication publication, JobWatermark replaced, long sequenceNumber) {
        JobDeadLetters job = publication.job();
        DeadLetterBacklog backlog = publication.backlog();
        if (!replaced.jobUuid().equals(job.committed().jobUuid())) {
            return Optional.of(new Republications(List.of(sequenceNumber), backlog.commonEpoch(), null));
        }
        Republications previous = getRepublications(base, job, replaced);
        if (backlog.hasSupersededEpochs()) {
            return Optional.of(previous.addRestore(sequenceNumber, backlog.commonEpoch()));
        }
        if (job.retainedEpoch() == replaced.epoch()) {
            return Optional.ofNullable(replaced.republications());
        }
        if (job.isRolledBack(replaced.epoch()) && !backlog.epochs().contains(job.published())) {
            // The rolled-back epochs may be from before a restore.
            return Optional.of(new Republications(List.of(sequenceNumber), null, null));
        }
        return Optional.of(previous.addSnapshot(sequenceNumber));
    }

    private static Republications getRepublications(LoadedTable base, JobDeadLetters job, JobWatermark watermark) {
        // Release 0.3.0 recorded no sequence number for a restore, so only the watermark's snapshot is known to follow
        // it.
        long firstSequenceNumber =
                base.getMetadata().properties().containsKey(SupersededEpochs.PROPERTY_PREFIX + job.job())
                        ? watermark.snapshot().sequenceNumber()
                        : watermark.firstSequenceNumber();
        return Objects.requireNonNullElse(
                watermark.republications(), new Republications(List.of(firstSequenceNumber), null, null));
    }
}
