package io.epochsink.table.metadata;

import static io.epochsink.table.metadata.AvroFiles.NULL_BRANCH;
import static io.epochsink.table.metadata.AvroFiles.writePresence;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.PartitionSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Reads and writes the manifest lists of one table, and caches the latest ones. Iceberg's own writer is not public, and
 * is reachable only through commit code that deletes files after errors.
 */
public final class ManifestLists {
    /** Exceeds the lists of all requests that race on one base. */
    private static final int CACHE_SIZE = 32;

    private static final int MEAN_CHUNK_SIZE = 251;
    private static final org.apache.avro.Schema AVRO_SCHEMA = AvroSchemaUtil.convert(
            new Schema(
                    ManifestFile.PATH,
                    ManifestFile.LENGTH,
                    ManifestFile.SPEC_ID,
                    ManifestFile.MANIFEST_CONTENT.asRequired(),
                    ManifestFile.SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.SNAPSHOT_ID,
                    ManifestFile.ADDED_FILES_COUNT.asRequired(),
                    ManifestFile.EXISTING_FILES_COUNT.asRequired(),
                    ManifestFile.DELETED_FILES_COUNT.asRequired(),
                    ManifestFile.ADDED_ROWS_COUNT.asRequired(),
                    ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
                    ManifestFile.DELETED_ROWS_COUNT.asRequired(),
                    ManifestFile.PARTITION_SUMMARIES,
                    ManifestFile.KEY_METADATA),
            "manifest_file");

    private final ObjectStorage storage;
    private final boolean requiresAncestorLists;
    private final Cache<String, List<ManifestInfo>> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHE_SIZE)
            .build();

    /** By snapshot id, the {@link ManifestListHeader#epochsByJob} of the lists that this instance has encoded. */
    private final Cache<Long, Map<String, Long>> encodedEpochs = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHE_SIZE)
            .build();

    private final byte[] syncMarker = new byte[DataFileConstants.SYNC_SIZE];

    /** The compressed Avro blocks of the latest list, so that a commit does not encode a backlog of manifests again. */
    private volatile Map<List<ManifestInfo>, byte[]> blocksByChunk = Map.of();

    public ManifestLists(ObjectStorage storage) {
        this(storage, false);
    }

    private ManifestLists(ObjectStorage storage, boolean requiresAncestorLists) {
        this.storage = storage;
        this.requiresAncestorLists = requiresAncestorLists;
        ThreadLocalRandom.current().nextBytes(syncMarker);
    }

    /** Returns an instance whose {@link #findNetRowCount} throws for a missing or damaged list, so that no count omits one. */
    public static ManifestLists createStrictReader(ObjectStorage storage) {
        return new ManifestLists(storage, true);
    }

    /** Returns the manifests of the head of {@code main}, if it has one. See {@link SnapshotTotals} for the checks. */
    public List<ManifestInfo> readHead(String tableName, TableMetadata table) {
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot == null) {
            return List.of();
        }
        List<ManifestInfo> manifests = cache.getIfPresent(getCacheKey(snapshot));
        if (manifests == null) {
            manifests = new SnapshotTotals(storage, tableName, table).readHeadList(snapshot);
            cache.put(getCacheKey(snapshot), manifests);
        }
        return manifests;
    }

    /** Returns the rows that the snapshot's own manifests add, less those that they delete, unless its list is missing or damaged. */
    Optional<Long> findNetRowCount(Snapshot snapshot) {
        Optional<List<ManifestInfo>> list = requiresAncestorLists
                ? Optional.ofNullable(snapshot.manifestListLocation())
                        .map(location -> parseList(location, storage.getObject(location)))
                : findList(storage, snapshot);
        return list.map(manifests -> Manifests.sumDataManifests(
                manifests,
                manifest -> manifest.getSnapshotId() == snapshot.snapshotId()
                        ? manifest.getAddedRowCount() - manifest.getDeletedRowCount()
                        : 0));
    }

    ObjectStorage getStorage() {
        return storage;
    }

    /** Returns nothing if the snapshot's list is missing or damaged. */
    static Optional<List<ManifestInfo>> findList(ObjectStorage storage, Snapshot snapshot) {
        return Optional.ofNullable(snapshot.manifestListLocation())
                .flatMap(
                        location -> OptionalFiles.readFile(storage, location, content -> parseList(location, content)));
    }

    /** As {@link #readHead}, if the table had accepted {@code acceptedIds}. */
    public List<ManifestInfo> readAcceptedHead(String tableName, TableMetadata table, Set<Long> acceptedIds) {
        return table.currentSnapshot() == null
                ? List.of()
                : new SnapshotTotals(storage, tableName, table, acceptedIds).readHeadList(table.currentSnapshot());
    }

    /** Throws {@link DamagedFileException} if {@code content} is malformed. It cannot tell whether whole blocks are missing. */
    public static List<ManifestInfo> parseList(String location, byte[] content) {
        AvroFiles.checkLastBlock(location, content);
        try (CloseableIterable<ManifestFile> manifests = InternalData.read(
                        FileFormat.AVRO, new InMemoryInputFile(location, content))
                .setRootType(GenericManifestFile.class)
                .setCustomType(ManifestFile.PARTITION_SUMMARIES_ELEMENT_ID, GenericPartitionFieldSummary.class)
                .project(ManifestFile.schema())
                .build()) {
            List<ManifestInfo> result = new ArrayList<>();
            manifests.forEach(manifest -> result.add(Manifests.toInfo(manifest)));
            return List.copyOf(result);
        } catch (IOException | RuntimeException e) {
            throw new DamagedFileException(location, e);
        }
    }

    /** Returns the content of the snapshot's manifest list, which the caller stores. */
    public byte[] encodeList(Snapshot snapshot, List<ManifestInfo> manifests) {
        return encodeList(snapshot, manifests, Map.of());
    }

    /** As {@link #encodeList(Snapshot, List)}, with {@link ManifestListHeader#epochsByJob}. */
    public byte[] encodeList(Snapshot snapshot, List<ManifestInfo> manifests, Map<String, Long> epochsByJob) {
        Map<String, String> metadata = ManifestListHeader.formatHeader(snapshot, epochsByJob);
        cacheList(snapshot, manifests);
        encodedEpochs.put(snapshot.snapshotId(), epochsByJob);
        List<byte[]> parts = new ArrayList<>(List.of(encodeFile(metadata, List.of())));
        Map<List<ManifestInfo>, byte[]> previous = blocksByChunk;
        Map<List<ManifestInfo>, byte[]> current = new HashMap<>();
        for (List<ManifestInfo> chunk : splitIntoChunks(manifests)) {
            byte[] blocks = Objects.requireNonNullElseGet(previous.get(chunk), () -> encodeBlocks(chunk));
            current.put(chunk, blocks);
            parts.add(blocks);
        }
        blocksByChunk = current;
        return Bytes.concat(parts.toArray(byte[][]::new));
    }

    /** Stores the list of {@code snapshot} again, if it is missing and is among the latest that this instance has encoded. */
    public void restoreList(Snapshot snapshot) {
        Map<String, Long> epochsByJob = encodedEpochs.getIfPresent(snapshot.snapshotId());
        List<ManifestInfo> manifests = cache.getIfPresent(getCacheKey(snapshot));
        if (epochsByJob != null
                && manifests != null
                && storage.getObjectSize(snapshot.manifestListLocation()).isEmpty()) {
            storage.putObject(snapshot.manifestListLocation(), encodeList(snapshot, manifests, epochsByJob));
        }
    }

    /** Saves the read of a list that this process has written. */
    public void cacheList(Snapshot snapshot, List<ManifestInfo> manifests) {
        cache.put(getCacheKey(snapshot), manifests);
    }

    /** A list is verified against one snapshot, and another may name the same list. */
    private static String getCacheKey(Snapshot snapshot) {
        return snapshot.snapshotId() + " " + snapshot.manifestListLocation();
    }

    /** Boundaries depend on content, so adding or removing a manifest changes only the chunks next to it. */
    private static List<List<ManifestInfo>> splitIntoChunks(List<ManifestInfo> manifests) {
        List<List<ManifestInfo>> chunks = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= manifests.size(); end++) {
            if (end == manifests.size() || manifests.get(end - 1).getLocation().hashCode() % MEAN_CHUNK_SIZE == 0) {
                chunks.add(manifests.subList(start, end));
                start = end;
            }
        }
        return chunks;
    }

    private byte[] encodeBlocks(List<ManifestInfo> chunk) {
        return AvroFiles.encodeBlocks(syncMarker, chunk, ManifestLists::encodeEntry);
    }

    private byte[] encodeFile(Map<String, String> metadata, List<ManifestInfo> manifests) {
        return AvroFiles.encodeFile(
                AVRO_SCHEMA,
                CodecFactory.deflateCodec(Manifests.COMPRESSION_LEVEL),
                metadata,
                syncMarker,
                manifests,
                ManifestLists::encodeEntry);
    }

    private static void encodeEntry(ManifestInfo manifest, Encoder out) throws IOException {
        out.writeString(manifest.getLocation());
        out.writeLong(manifest.getSizeBytes());
        out.writeInt(manifest.getSpecId());
        out.writeInt((manifest.getHoldsDeleteFiles() ? ManifestContent.DELETES : ManifestContent.DATA).id());
        out.writeLong(manifest.getSequenceNumber());
        out.writeLong(manifest.getMinSequenceNumber());
        out.writeLong(manifest.getSnapshotId());
        out.writeInt(manifest.getAddedFileCount());
        out.writeInt(manifest.getExistingFileCount());
        out.writeInt(manifest.getDeletedFileCount());
        out.writeLong(manifest.getAddedRowCount());
        out.writeLong(manifest.getExistingRowCount());
        out.writeLong(manifest.getDeletedRowCount());
        if (writePresence(!manifest.getLacksPartitions(), out)) {
            out.writeArrayStart();
            out.setItemCount(manifest.getPartitionsCount());
            for (PartitionSummary summary : manifest.getPartitionsList()) {
                out.startItem();
                writeSummary(summary, out);
            }
            out.writeArrayEnd();
        }
        // No key metadata: an encrypted table is refused.
        out.writeIndex(NULL_BRANCH);
    }

    private static void writeSummary(PartitionSummary summary, Encoder out) throws IOException {
        out.writeBoolean(summary.getContainsNull());
        if (writePresence(summary.hasContainsNan(), out)) {
            out.writeBoolean(summary.getContainsNan());
        }
        if (writePresence(summary.hasLowerBound(), out)) {
            out.writeBytes(summary.getLowerBound().toByteArray());
        }
        if (writePresence(summary.hasUpperBound(), out)) {
            out.writeBytes(summary.getUpperBound().toByteArray());
        }
    }
}
