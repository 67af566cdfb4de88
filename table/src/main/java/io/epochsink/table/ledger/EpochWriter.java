package io.epochsink.table.ledger;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.UploadItem;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.EpochManifestEncoder;
import io.epochsink.table.metadata.EpochManifestEncoder.EncodedManifest;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.UploadBatch;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.LedgerCompleteness;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerOwner;
import io.epochsink.table.v1.LedgerSlice;
import io.epochsink.table.v1.StoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/** Stores the inline rows, the manifests and the ledger entry of a completed epoch. */
public final class EpochWriter {
    /** If the first of this many locations of an entry is stored first, their directory is slow. */
    private static final int SLOW_LEDGER_ITEM_COUNT = 5;

    private final MetadataUploader uploader;
    private final String catalogId;
    private final InlineRowCombiner combiner = new InlineRowCombiner();
    private final Cache<TableLayout, Encoders> encodersByLayout =
            CacheBuilder.newBuilder().maximumSize(Limits.MAX_JOBS).build();

    /** A requirement is stored again only by another process, or after its eviction. */
    private final Cache<RequirementKey, Boolean> storedRequirements = CacheBuilder.newBuilder()
            .maximumSize(4L * Limits.MAX_JOBS)
            .expireAfterAccess(Duration.ofHours(1))
            .build();

    /** The UUIDs of the jobs whose whole ledger directory is slow, so that copies of an entry would only use up the budget. */
    private final Cache<String, Boolean> slowLedgerJobs =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    /** A table that is created again, or gets another ledger path, lacks the objects of equal requirements. */
    private record RequirementKey(String locationsJson, JobRequirement requirement) {
        static RequirementKey of(JobState job, JobRequirement requirement) {
            return new RequirementKey(
                    job.getLayout().getWritePropertiesOrThrow(TableLocations.LAYOUT_KEY), requirement);
        }
    }

    private record Encoders(
            EpochManifestEncoder data,
            @Nullable EpochManifestEncoder deadLetters,
            Supplier<ParquetLayout> parquetLayout,
            int schemaId,
            List<ColumnHistory.Name> columns,
            SortedMap<Integer, String> columnTypes) {}

    public EpochWriter(MetadataUploader uploader, String catalogId) {
        this.catalogId = catalogId;
        this.uploader = uploader;
    }

    /**
     * Blocks until every object is stored. Each upload starts once its object is encoded, and {@code onEncoded} receives the
     * expected result while they run. If an object is stored at another location, those that name it are written again,
     * and {@code onEncoded} is called again. The result names only objects whose upload has succeeded.
     */
    public PreparedEpoch writeEpoch(CompletedEpoch epoch, Consumer<PreparedEpoch> onEncoded) {
        Encoders encoders =
                encodersByLayout.asMap().computeIfAbsent(epoch.job().getLayout(), EpochWriter::createEncoders);
        LedgerEntry.Builder entry = describeEpoch(epoch, encoders.data().getLocations());
        if (entry.getEpoch() == 1) {
            entry.setTable(epoch.job().getSpec().getTable()).setCatalogId(catalogId);
        }
        UploadBatch uploads = uploader.withProperties(epoch.job().getLayout()::getStoragePropertiesList)
                .openBatch(epoch.extraRequestCount() / countObjects(epoch));
        List<JobRequirement> requirements = listNewRequirements(epoch, encoders);
        requirements.forEach(requirement -> uploads.addObject(UploadItem.createFixed(
                requirement.getLocation(encoders.data().getLocations(), entry.getJob()), requirement.encodeJson())));
        List<StagedFile> dataFiles = new ArrayList<>(listFiles(epoch, Report::getFilesList));
        dataFiles.addAll(combiner.encodeFiles(epoch, encoders.parquetLayout(), uploads::addObject));
        encodeManifest(epoch, encoders.data(), dataFiles, uploads).ifPresent(entry::setData);
        if (encoders.deadLetters() != null) {
            encodeManifest(epoch, encoders.deadLetters(), listFiles(epoch, Report::getDeadLetterFilesList), uploads)
                    .ifPresent(entry::setDeadLetters);
        }
        String directory =
                StagedFileNames.getStagingLocation(epoch.job().getLayout().getDataLocation(), entry.getJobUuid());
        // At most three iterations: for the inline rows, the manifests and the entry.
        while (true) {
            LedgerEntry written = entry.build();
            EntryCopies copies = new EntryCopies(epoch, written);
            UploadItem original = copies.createItem();
            uploads.addObject(
                    slowLedgerJobs.getIfPresent(entry.getJobUuid()) == null
                            ? original
                            : UploadItem.createFixed(original.location(), original.content()));
            onEncoded.accept(copies.getPreparedEpoch(original.location()));
            Map<String, String> relocations = uploads.awaitUploads();
            if (copies.countItems() >= SLOW_LEDGER_ITEM_COUNT && !relocations.containsKey(original.location())) {
                slowLedgerJobs.put(entry.getJobUuid(), true);
            }
            if (relocateFiles(dataFiles, directory, relocations)) {
                encodeManifest(epoch, encoders.data(), dataFiles, uploads).ifPresent(entry::setData);
            }
            if (entry.hasData()) {
                relocateManifest(entry.getDataBuilder(), relocations);
            }
            if (entry.hasDeadLetters()) {
                relocateManifest(entry.getDeadLettersBuilder(), relocations);
            }
            if (entry.build().equals(written)) {
                requirements.forEach(
                        requirement -> storedRequirements.put(RequirementKey.of(epoch.job(), requirement), true));
                PreparedEpoch prepared =
                        copies.getPreparedEpoch(relocations.getOrDefault(original.location(), original.location()));
                if (relocations.containsKey(original.location())) {
                    onEncoded.accept(prepared);
                }
                return prepared;
            }
        }
    }

    /** Returns whether a file was renamed. */
    private static boolean relocateFiles(List<StagedFile> files, String directory, Map<String, String> relocations) {
        boolean hasRenamed = false;
        for (int index = 0; !relocations.isEmpty() && index < files.size(); index++) {
            String location = relocations.get(directory + files.get(index).getName());
            if (location != null) {
                files.set(
                        index,
                        files.get(index).toBuilder()
                                .setName(location.substring(directory.length()))
                                .build());
                hasRenamed = true;
            }
        }
        return hasRenamed;
    }

    private static void relocateManifest(EpochManifest.Builder manifest, Map<String, String> relocations) {
        String location = relocations.get(manifest.getManifest().getLocation());
        if (location != null) {
            manifest.getManifestBuilder().setLocation(location);
        }
    }

    /** Returns the requirements of {@code epoch} that this process has not stored. */
    private List<JobRequirement> listNewRequirements(CompletedEpoch epoch, Encoders encoders) {
        JobState job = epoch.job();
        String table = job.getSpec().getTable();
        List<JobRequirement> requirements = new ArrayList<>();
        // No backup of the table precedes its first schema.
        if (encoders.schemaId() != 0) {
            requirements.add(
                    new JobRequirement("", table, catalogId, encoders.columns(), encoders.columnTypes(), null));
        }
        KafkaSourceKeys.readAcceptedTruncations(job.getSpec().getSource()).forEach((name, offset) -> {
            int index = Iterables.indexOf(
                    job.getSlicesList(), slice -> slice.getName().equals(name));
            // An entry above the slice's offset has accepted nothing, and may be a mistake.
            if (index >= 0
                    && index < epoch.previous().getEndOffsetsCount()
                    && offset <= epoch.previous().getEndOffsets(index)) {
                requirements.add(new JobRequirement(
                        job.getUuid(),
                        table,
                        catalogId,
                        List.of(),
                        null,
                        new JobRequirement.Truncation(SliceKey.of(job.getSlices(index)), offset)));
            }
        });
        requirements.removeIf(
                requirement -> storedRequirements.getIfPresent(RequirementKey.of(job, requirement)) != null);
        return requirements;
    }

    /** Counts the files of inline rows, the manifests and the ledger entry. */
    private static long countObjects(CompletedEpoch epoch) {
        long partitionCount = epoch.reports().stream()
                .flatMap(report -> report.getInlineRowsList().stream())
                .map(InlineRows::getPartitionList)
                .distinct()
                .count();
        return partitionCount
                + (listFiles(epoch, Report::getDeadLetterFilesList).isEmpty() ? 2 : 3);
    }

    private static List<StagedFile> listFiles(CompletedEpoch epoch, Function<Report, List<StagedFile>> selectFiles) {
        return epoch.reports().stream().map(selectFiles).flatMap(List::stream).toList();
    }

    private static Optional<EpochManifest> encodeManifest(
            CompletedEpoch epoch, EpochManifestEncoder encoder, List<StagedFile> files, UploadBatch uploads) {
        String jobUuid = epoch.job().getUuid();
        long number = epoch.checkpoint().getEpoch();
        Optional<EncodedManifest> encoded = encoder.encodeManifest(jobUuid, number, files);
        encoded.ifPresent(manifest -> uploads.addObject(UploadItem.createRelocatable(
                manifest.description().getManifest().getLocation(),
                manifest.content().toByteArray(),
                () -> encoder.getLocations().createEpochManifestLocation(jobUuid, number))));
        return encoded.map(EncodedManifest::description);
    }

    private static LedgerEntry.Builder describeEpoch(CompletedEpoch epoch, TableLocations locations) {
        JobState job = epoch.job();
        Checkpoint checkpoint = epoch.checkpoint();
        StoreState previousState = epoch.previous().getEpoch() > 0
                ? Ledger.parseState(epoch.previous())
                : StoreState.newBuilder()
                        .setFormatVersion(StoredMessages.FORMAT_VERSION)
                        .setDirectory(locations.getLedgerDirectory(job.getUuid()))
                        .build();
        LedgerEntry.Builder entry = LedgerEntry.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setJob(job.getSpec().getName())
                .addAllRepeatsInputOf(job.getSpec().getRepeatsInputOfList())
                .setSourceType(job.getSpec().getSource().getType())
                .setMaxSnapshotsPerRequest(job.getSpec().getMaxSnapshotsPerRequest())
                .setJobUuid(job.getUuid())
                .setEpoch(checkpoint.getEpoch())
                .setPreviousDigest(epoch.previous().getDigest())
                .setPreviousState(previousState)
                .setClosedAtUnixMs(epoch.closedAtUnixMillis())
                .setClusterUuid(job.getRound().getClusterUuid())
                .setTerm(job.getRound().getTerm())
                .setRoundNumber(job.getRound().getNumber())
                .setTotalRowCount(checkpoint.getTotalRowCount())
                .setTotalDeadLetterCount(checkpoint.getTotalDeadLetterCount());
        if (checkpoint.hasSourceTimeMicros()) {
            entry.setSourceTimeMicros(checkpoint.getSourceTimeMicros());
        }
        entry.setTotalLateRowCount(checkpoint.getLateRows().getRowCount())
                .setTotalVeryLateRowCount(checkpoint.getLateRows().getVeryLateRowCount());
        if (checkpoint.hasCompleteness()) {
            entry.setCompleteness(toLedgerCompleteness(checkpoint.getCompleteness()));
        }
        epoch.reports().forEach(report -> entry.addOwners(toOwner(report, checkpoint)));
        for (Slice slice : job.getSlicesList()) {
            entry.addSlices(LedgerSlice.newBuilder()
                    .setName(slice.getName())
                    .setIdentity(slice.getIdentity())
                    .setStartOffset(slice.getStartOffset())
                    .setStartFingerprint(slice.getStartFingerprint())
                    .setFirstLinesHash(job.getFirstLinesHashesOrDefault(entry.getSlicesCount(), 0)));
        }
        return entry;
    }

    private static LedgerCompleteness.Builder toLedgerCompleteness(Completeness completeness) {
        LedgerCompleteness.Builder stored = LedgerCompleteness.newBuilder()
                .setInputDigest(completeness.getInputDigest())
                .setFirstCloseUnixMs(completeness.getFirstCloseUnixMs());
        return completeness.hasSavedThroughUnixMs()
                ? stored.setSavedThroughUnixMs(completeness.getSavedThroughUnixMs())
                : stored;
    }

    private static LedgerOwner toOwner(Report report, Checkpoint checkpoint) {
        LedgerOwner.Builder owner = LedgerOwner.newBuilder().setWriterId(report.getWriterId());
        for (SliceRange range : report.getRangesList()) {
            owner.addSlices(range.getSlice())
                    .addStartOffsets(range.getStartOffset())
                    .addRangeLengths(range.getEndOffset() - range.getStartOffset())
                    .addRecordCounts(range.getRecordCount());
            if (checkpoint.getEndFingerprintsCount() > 0) {
                owner.addEndFingerprints(checkpoint.getEndFingerprints(range.getSlice()));
            }
        }
        return owner.build();
    }

    private static Encoders createEncoders(TableLayout layout) {
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        EpochManifestEncoder data = new EpochManifestEncoder(
                readLocations(layout, TableLocations.LAYOUT_KEY),
                PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson()));
        Supplier<ParquetLayout> parquetLayout =
                Suppliers.memoize(() -> new ParquetLayout(schema, layout.getWritePropertiesMap()))::get;
        List<ColumnHistory.Name> columns = List.copyOf(ColumnHistory.listNames(schema));
        if (layout.getDeadLetterDataLocation().isEmpty()) {
            return new Encoders(
                    data, null, parquetLayout, schema.schemaId(), columns, JobRequirement.listColumnTypes(schema));
        }
        return new Encoders(
                data,
                new EpochManifestEncoder(
                        readLocations(layout, TableLocations.DEAD_LETTER_PROPERTY),
                        PartitionSpec.builderFor(DeadLetterTable.SCHEMA).build()),
                parquetLayout,
                schema.schemaId(),
                columns,
                JobRequirement.listColumnTypes(schema));
    }

    private static TableLocations readLocations(TableLayout layout, String key) {
        return TableLocations.parseJson(key, layout.getWritePropertiesOrThrow(key));
    }
}
