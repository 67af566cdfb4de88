package io.epochsink.table.deadletter;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.RequestFormat.AddedDeadLetters;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.api.StagedFileAge;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.Republications;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the dead letters that the ledger lists, and their watermarks, to a request for the dead-letter table. */
public final class DeadLetterAppender {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetterAppender.class);
    /** The copies of a whole request must end within one call's timeout. */
    private static final Prefetcher.Window COPY_WINDOW = new Prefetcher.Window(32, 32 << 20);

    /** The window counts compressed bytes, so only its count bounds the heap of decoded rows. */
    private static final Prefetcher.Window REWRITE_WINDOW = new Prefetcher.Window(4, 32 << 20);
    /** Each row may need a PUT of its own, and megabytes of heap. */
    private static final int MAX_OPTIONAL_REWRITE_ROW_COUNT = 32;

    /** A request takes no further epoch of a job after this many files, so that it is built within one call's timeout. */
    private static final int MAX_REWRITTEN_FILE_COUNT = 1000;

    /** Writers stage dead letters in this spec, whatever the table has. */
    private static final PartitionSpec STAGED_SPEC = PartitionSpec.unpartitioned();

    private static final Map<Integer, PartitionSpec> STAGED_SPECS = Map.of(STAGED_SPEC.specId(), STAGED_SPEC);

    private final ObjectStorage storage;
    private final DeadLetterLedger ledger;
    private final StagedFileVerifier verifier;

    /** The manifests that a request adds for one job, and the epoch to which it moves the job's watermark. {@code precedingCount} dead letters precede them, and the head has {@code liveRowCount} later ones in their staged files. */
    private record Publication(
            JobDeadLetters job,
            DeadLetterBacklog backlog,
            long precedingCount,
            long liveRowCount,
            List<EpochManifest> manifests,
            EntryReference last,
            long totalCount) {}

    public DeadLetterAppender(ObjectStorage storage, Executor threads) {
        this.storage = storage;
        ledger = new DeadLetterLedger(storage);
        verifier = new StagedFileVerifier(storage, threads);
    }

    /** Blocks on storage. */
    public DeadLetterBacklog readBacklog(JobDeadLetters job) {
        return ledger.readBacklog(job);
    }

    /** Blocks on storage. */
    public void appendDeadLetters(RequestBuilder request, List<DeadLetterSelection> selections) {
        List<Publication> publications = selections.stream()
                .map(selection -> readPublication(request, selection))
                .toList();
        Map<String, Long> epochsByJob = new TreeMap<>();
        request.getBase()
                .getWatermarks()
                .keySet()
                .forEach(job ->
                        request.getBase().findPublishedEpoch(job).ifPresent(epoch -> epochsByJob.put(job, epoch)));
        publications.forEach(publication ->
                epochsByJob.put(publication.job().job(), publication.last().getEpoch()));
        request.setPublishedEpochs(epochsByJob);
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(
                publications.stream()
                        .flatMap(publication -> publication.manifests().stream())
                        .toList(),
                Map.of()));
        for (Publication publication : publications) {
            request.setWatermark(publication.job().job(), createWatermark(request, publication, snapshot));
            recordSupersededEpochs(request, publication);
        }
    }

    /** Their rows stay, because they may be the only copy of their records. The replay must not take them for the job's. */
    private static void recordSupersededEpochs(RequestBuilder request, Publication publication) {
        String job = publication.job().job();
        JobWatermark replaced = request.getBase().getWatermarks().get(job);
        if (replaced != null
                && (publication.backlog().hasSupersededEpochs()
                        || !replaced.jobUuid()
                                .equals(publication.job().committed().jobUuid()))) {
            SupersededEpochs epochs = SupersededEpochs.readFrom(
                            request.getBase().getMetadata(), job)
                    .extendRange(
                            publication.backlog().commonEpoch() + 1,
                            Math.max(replaced.epoch(), publication.job().retainedEpoch()));
            Long recorded = epochs.earlierJobSequenceNumber();
            // A rolled-back sequence number is kept, so that the audit continues to report it.
            if (!replaced.jobUuid().equals(publication.job().committed().jobUuid())
                    && (recorded == null || !request.getBase().isRolledBack(recorded))) {
                epochs = epochs.withEarlierJob(replaced.snapshot().sequenceNumber());
            }
            request.setProperty(SupersededEpochs.PROPERTY_PREFIX + job, JsonProperties.formatValue(epochs));
        }
    }

    private Publication readPublication(RequestBuilder request, DeadLetterSelection offered) {
        Set<EntryReference> liveEpochs = findLiveEpochs(request, offered);
        List<AddedDeadLetters> missing = offered.added().stream()
                .filter(added -> !liveEpochs.contains(added.epoch()))
                .toList();
        List<EpochManifest> manifests = prepareManifests(request, offered.job(), missing);
        DeadLetterSelection selection = manifests.size() == missing.size()
                ? offered
                : truncateSelection(offered, offered.added().indexOf(missing.get(manifests.size())));
        LoadedTable base = request.getBase();
        JobDeadLetters job = selection.job();
        Watermark committed = job.committed();
        DeadLetterBacklog backlog = selection.backlog();
        if (backlog.endsAtWatermark(job)) {
            long count = base.findWatermark(job.job()).orElseThrow().deadLetterCount();
            return new Publication(job, backlog, count, 0, List.of(), job.published(), count);
        }
        List<DeadLetterLedger.Epoch> epochs = selection.covered().stream()
                .map(reference -> ledger.readEpoch(committed, reference))
                .toList();
        if (epochs.isEmpty()) {
            // The table replaces one that held them, and their ledger entries have been trimmed since.
            return new Publication(
                    job,
                    backlog,
                    committed.deadLetterCount(),
                    0,
                    List.of(),
                    Ledger.createReference(committed.epoch(), committed.digest()),
                    committed.deadLetterCount());
        }
        DeadLetterLedger.Epoch last = epochs.get(epochs.size() - 1);
        return new Publication(
                job,
                backlog,
                epochs.get(0).totalCount() - epochs.get(0).countDeadLetters(),
                epochs.stream()
                        .filter(epoch -> liveEpochs.contains(epoch.reference()))
                        .mapToLong(DeadLetterLedger.Epoch::countDeadLetters)
                        .sum(),
                Stream.concat(manifests.stream(), recoverSkippedEpochs(base, selection).stream())
                        .toList(),
                last.reference(),
                last.totalCount());
    }

    /**
     * Returns the rolled-back epochs of {@code selection} whose staged files the head has. After a republication by release
     * 0.3.0, the watermark does not identify the head of an undone rollback.
     */
    private Set<EntryReference> findLiveEpochs(RequestBuilder request, DeadLetterSelection selection) {
        JobDeadLetters job = selection.job();
        long lastRolledBackEpoch = RolledBackRows.findLastEpoch(request.getBase(), job.job());
        long lastListedEpoch = RolledBackRows.findLastEpochOnMain(request.getBase(), job.job());
        Map<String, EntryReference> epochsByMissingFile = new HashMap<>();
        for (AddedDeadLetters added : selection.added()) {
            long epoch = added.epoch().getEpoch();
            if (epoch <= lastListedEpoch && (added.needsCopy() || epoch <= lastRolledBackEpoch)) {
                listStagedFiles(ledger.readEpoch(job.committed(), added.epoch()))
                        .forEach(file -> epochsByMissingFile.put(file.location(), added.epoch()));
            }
        }
        Set<EntryReference> liveEpochs = new HashSet<>(epochsByMissingFile.values());
        for (ManifestInfo manifest : request.getBaseManifests()) {
            if (!epochsByMissingFile.isEmpty()
                    && !manifest.getHoldsDeleteFiles()
                    && manifest.getSpecId() == STAGED_SPEC.specId()) {
                Manifests.forEachDataFile(
                        manifest,
                        new ObjectStorageFileIO(storage),
                        request.getBase().getMetadata().specsById(),
                        file -> epochsByMissingFile.remove(file.location()));
            }
        }
        epochsByMissingFile.values().forEach(liveEpochs::remove);
        return liveEpochs;
    }

    /** Keeps the first {@code addedCount} added epochs, and leaves the others to the next request. */
    private static DeadLetterSelection truncateSelection(DeadLetterSelection selection, int addedCount) {
        int coveredCount =
                selection.covered().indexOf(selection.added().get(addedCount).epoch());
        return new DeadLetterSelection(
                selection.job(),
                selection.backlog(),
                selection.covered().subList(0, coveredCount),
                selection.added().subList(0, addedCount));
    }

    /** Returns a manifest with the rolled-back dead letters that lack a staged file, as far as a retained snapshot has them. */
    private Optional<EpochManifest> recoverSkippedEpochs(LoadedTable base, DeadLetterSelection selection) {
        JobDeadLetters job = selection.job();
        Set<EntryReference> skipped = new LinkedHashSet<>(selection.covered());
        selection.added().forEach(added -> skipped.remove(added.epoch()));
        selection.backlog().listRetainedEpochs().forEach(skipped::remove);
        List<DataFile> files = selection.backlog().hasSupersededEpochs()
                ? List.of()
                : RolledBackRows.copyRows(
                        storage,
                        base,
                        job.job(),
                        skipped.stream().map(EntryReference::getEpoch).toList());
        long lostCount = skipped.stream()
                        .mapToLong(epoch ->
                                ledger.readEpoch(job.committed(), epoch).countDeadLetters())
                        .sum()
                - files.stream().mapToLong(DataFile::recordCount).sum();
        if (lostCount > 0) {
            LOG.error(
                    "Job {}: {} dead letters of the epochs {} are lost, because their files were deleted",
                    job.job(),
                    lostCount,
                    skipped.stream().map(EntryReference::getEpoch).toList());
        }
        return files.isEmpty()
                ? Optional.empty()
                : Optional.of(replaceFiles(
                        base,
                        ledger.readEpoch(job.committed(), skipped.iterator().next()),
                        files));
    }

    /** {@code files} have the default partition spec. */
    private EpochManifest replaceFiles(LoadedTable base, DeadLetterLedger.Epoch epoch, List<DataFile> files) {
        return epoch.manifest().toBuilder()
                .setManifest(storeManifest(base, base.getMetadata().spec(), files))
                .setDataBytes(
                        files.stream().mapToLong(DataFile::fileSizeInBytes).sum())
                .build();
    }

    /** A table must not reference the files of its predecessor, because a purge of that one deletes them. */
    private List<EpochManifest> prepareManifests(
            RequestBuilder request, JobDeadLetters job, List<AddedDeadLetters> epochs) {
        LoadedTable base = request.getBase();
        Watermark committed = job.committed();
        boolean needsPartitioning = !base.getMetadata().specsById().containsKey(STAGED_SPEC.specId())
                || (!retainsStagedSpec(request) && hasFewRows(committed, epochs));
        long lastRolledBackEpoch = RolledBackRows.findLastEpoch(base, job.job());
        ExecutorService threads = ThreadPools.createElasticPool("copy-dead-letters", COPY_WINDOW.maxCount());
        try (Prefetcher<AddedDeadLetters, EpochManifest> prefetcher = new Prefetcher<>(
                epochs,
                added -> ledger.readEpoch(committed, added.epoch()).manifest().getDataBytes(),
                added -> {
                    DeadLetterLedger.Epoch epoch = ledger.readEpoch(committed, added.epoch());
                    if (needsPartitioning) {
                        return partitionRows(base, epoch);
                    }
                    return added.needsCopy()
                                    || added.epoch().getEpoch() <= lastRolledBackEpoch
                                    || !isStagedFor(base, epoch)
                            ? copyFiles(base, epoch)
                            : epoch.manifest();
                },
                needsPartitioning ? REWRITE_WINDOW : COPY_WINDOW,
                threads)) {
            List<EpochManifest> manifests = new ArrayList<>();
            long fileCount = 0;
            while (manifests.size() < epochs.size() && (!needsPartitioning || fileCount < MAX_REWRITTEN_FILE_COUNT)) {
                EpochManifest manifest = prefetcher.takeNext();
                manifests.add(manifest);
                fileCount += manifest.getManifest().getAddedFileCount();
            }
            return manifests;
        } finally {
            threads.shutdown();
        }
    }

    /** Other clients may remove, even while the request is in flight, a spec that is not the default and that no snapshot uses. */
    private static boolean retainsStagedSpec(RequestBuilder request) {
        return request.getBase().getMetadata().defaultSpecId() == STAGED_SPEC.specId()
                || request.getBaseManifests().stream()
                        .anyMatch(manifest -> manifest.getSpecId() == STAGED_SPEC.specId());
    }

    private boolean hasFewRows(Watermark committed, List<AddedDeadLetters> epochs) {
        return epochs.stream()
                        .mapToLong(added ->
                                ledger.readEpoch(committed, added.epoch()).countDeadLetters())
                        .sum()
                <= MAX_OPTIONAL_REWRITE_ROW_COUNT;
    }

    private List<DataFile> listStagedFiles(DeadLetterLedger.Epoch epoch) {
        List<DataFile> files = new ArrayList<>();
        Manifests.forEachDataFile(
                epoch.manifest().getManifest(), new ObjectStorageFileIO(storage), STAGED_SPECS, files::add);
        return files;
    }

    private EpochManifest partitionRows(LoadedTable base, DeadLetterLedger.Epoch epoch) {
        RowCopier copier = new RowCopier(storage, base);
        listStagedFiles(epoch).forEach(file -> copier.copyRows(file, Expressions.alwaysTrue(), row -> true));
        return replaceFiles(base, epoch, copier.finishFiles());
    }

    private static boolean isStagedFor(LoadedTable base, DeadLetterLedger.Epoch epoch) {
        return epoch.manifest().getTableUuid().equals(base.getMetadata().uuid());
    }

    /** The watermark may already cover the epoch, so the copies are named for the base, which keeps them until their request is fenced. */
    private EpochManifest copyFiles(LoadedTable base, DeadLetterLedger.Epoch epoch) {
        ManifestInfo original = epoch.manifest().getManifest();
        PartitionSpec spec = base.getMetadata().spec(original.getSpecId());
        List<DataFile> copies = new ArrayList<>();
        Manifests.forEachDataFile(
                original, new ObjectStorageFileIO(storage), base.getMetadata().specsById(), file -> {
                    byte[] content = storage.getObject(file.location());
                    if (content.length != file.fileSizeInBytes()) {
                        throw new DamagedFileException(
                                file.location(), content, "expected " + file.fileSizeInBytes() + " bytes");
                    }
                    String location = base.getLocations()
                            .createCopiedFileLocation(base.getMetadata().lastSequenceNumber());
                    storage.putObject(location, content);
                    copies.add(DataFiles.builder(spec)
                            .copy(file)
                            .withPath(location)
                            .build());
                });
        return epoch.manifest().toBuilder()
                .setManifest(storeManifest(base, spec, copies))
                .build();
    }

    private ManifestInfo storeManifest(LoadedTable base, PartitionSpec spec, List<DataFile> copies) {
        InMemoryOutputFile output = new InMemoryOutputFile(base.getLocations()
                .createCopiedManifestLocation(base.getMetadata().lastSequenceNumber()));
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, output);
        try (writer) {
            copies.forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the manifest " + output.location(), e);
        }
        storage.putObject(output.location(), output.toByteArray());
        return Manifests.toInfo(writer.toManifestFile());
    }

    private JobWatermark createWatermark(RequestBuilder request, Publication publication, Snapshot snapshot) {
        Watermark committed = publication.job().committed();
        Optional<JobWatermark> replaced = Optional.ofNullable(
                request.getBase().getWatermarks().get(publication.job().job()));
        JobWatermark previous = replaced.filter(watermark -> publication.job().retainedEpoch() > 0)
                .orElseGet(() -> JobWatermark.createInitial(committed.jobUuid(), snapshot));
        // The watermark goes back over the epochs that were superseded or rolled back.
        long keptRowCount = Math.max(
                0, previous.rowCount() - Math.max(0, previous.deadLetterCount() - publication.precedingCount()));
        keptRowCount += publication.backlog().listRetainedEpochs().stream()
                .mapToLong(epoch -> ledger.readEpoch(committed, epoch).countDeadLetters())
                .sum();
        keptRowCount += publication.liveRowCount();
        request.addReleasedRows(replaced.map(JobWatermark::rowCount).orElse(0L) - keptRowCount);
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
                keptRowCount + addedRowCount,
                publication.totalCount(),
                null,
                null,
                replaced.flatMap(watermark -> computeRepublications(
                                request.getBase(), publication, watermark, snapshot.sequenceNumber()))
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
        Optional<Republications> recorded = Optional.ofNullable(replaced.republications());
        // Release 0.3.0 recorded no sequence number for a restore, so only the watermark's own snapshot is known to
        // follow it.
        long firstSequenceNumber =
                base.getMetadata().properties().containsKey(SupersededEpochs.PROPERTY_PREFIX + job.job())
                        ? replaced.snapshot().sequenceNumber()
                        : replaced.firstSequenceNumber();
        Republications previous =
                recorded.orElseGet(() -> new Republications(List.of(firstSequenceNumber), null, null));
        if (backlog.hasSupersededEpochs()) {
            return Optional.of(previous.addRestore(sequenceNumber, backlog.commonEpoch()));
        }
        if (job.retainedEpoch() == replaced.epoch()) {
            return recorded;
        }
        if (job.isRolledBack(replaced.epoch()) && !backlog.epochs().contains(job.published())) {
            // The rolled-back epochs may be from before a restore.
            return Optional.of(new Republications(List.of(sequenceNumber), null, null));
        }
        return Optional.of(previous.addSnapshot(sequenceNumber));
    }

    /** Blocks on storage. */
    public boolean hasAllFiles(LoadedTable base, JobDeadLetters job, EntryReference reference) {
        DeadLetterLedger.Epoch epoch = ledger.readEpoch(job.committed(), reference);
        // The files of a dropped table may have been purged with it, whatever their age.
        Optional<String> missing = isStagedFor(base, epoch)
                        && !StagedFileAge.needsCheck(epoch.closedAtUnixMillis(), System.currentTimeMillis())
                ? Optional.empty()
                : verifier.findMissingFile(epoch.manifest().getManifest(), STAGED_SPECS);
        ManifestInfo manifest = epoch.manifest().getManifest();
        // To skip them is final, so a read that failed its checks is not enough: storage must lack the file or its
        // bytes.
        if (missing.equals(Optional.of(manifest.getLocation()))
                && storage.getObjectSize(manifest.getLocation()).equals(OptionalLong.of(manifest.getSizeBytes()))) {
            throw new DamagedFileException(
                    manifest.getLocation(), "it has its recorded size, but a read returned other content");
        }
        missing.ifPresent(location -> LOG.warn(
                "Job {}: the dead letters of epoch {} lack their staged file {}",
                job.job(),
                epoch.reference().getEpoch(),
                location));
        return missing.isEmpty();
    }
}
