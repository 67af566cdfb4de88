package io.epochsink.table.rows;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.metadata.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.avro.PlannedDataReader;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.CloseableIterator;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.BinPacking;
import org.apache.iceberg.util.CharSequenceMap;
import org.apache.iceberg.util.StructLikeSet;
import org.jspecify.annotations.Nullable;

/** Finds the positions of the rows that delete files remove from data files. Thread-safe. */
public final class DeletedRows {
    /** The most keys in memory, unless one file has more. Further keys take further passes over the data file. */
    private static final long MAX_KEYS_PER_PASS = 100_000;

    /** The most heap for the keys of one pass. */
    public static final long MAX_KEY_BYTES = 100_000_000;

    private static final long BYTES_PER_KEY = 100;
    private static final long BYTES_PER_VALUE = 48;

    private static final Schema POSITION_SCHEMA =
            new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

    private record KeySet(@Nullable StructLikeSet keys) {}

    private final ObjectStorage storage;
    private final List<Schema> schemas;
    private final DeleteFiles deletes;

    /** By the locations of the delete file and of the data file. A position takes about one byte. */
    private final Map<String, CharSequenceMap<PositionDeleteIndex>> positionIndexes = new ConcurrentHashMap<>();

    /** Consecutive data files mostly have the same equality deletes. No memory is reserved for a set between two uses. Keys beyond {@link #MAX_KEY_BYTES} have no set. */
    private final Cache<List<DeleteFile>, KeySet> keySets =
            CacheBuilder.newBuilder().maximumSize(1).softValues().build();

    /** {@code schemas} are the table's current one, and those of {@link #listFormerSchemas}. */
    public DeletedRows(ObjectStorage storage, List<Schema> schemas, DeleteFiles deletes) {
        this.storage = storage;
        this.schemas = schemas;
        this.deletes = deletes;
    }

    /**
     * Returns the last schema of each dropped field, newest first. An equality delete still applies by a key column that was dropped.
     * There are none if a dropped field was ever required, because readers would refuse an output that lacks it.
     */
    public static List<Schema> listFormerSchemas(TableMetadata table) {
        Set<Integer> knownIds = new HashSet<>(table.schema().idToName().keySet());
        if (table.schemas().stream()
                .anyMatch(schema -> schema.idToName().keySet().stream()
                        .anyMatch(id ->
                                !knownIds.contains(id) && schema.findField(id).isRequired()))) {
            return List.of();
        }
        List<Schema> formerSchemas = new ArrayList<>();
        for (Schema schema : table.schemas().stream()
                .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
                .toList()) {
            if (knownIds.addAll(schema.idToName().keySet())) {
                formerSchemas.add(schema);
            }
        }
        return formerSchemas;
    }

    /** Returns whether {@link #findPositions} supports every delete file that applies to {@code file}. */
    public boolean canResolve(DataFile file) {
        return file.recordCount() <= Integer.MAX_VALUE
                && deletes.findDeletes(file).stream().allMatch(this::isSupported);
    }

    /** Returns the delete files that may name a row of {@code file}. It reads position deletes, and no data file. */
    public List<DeleteFile> findCandidates(DataFile file) {
        return deletes.findDeletes(file).stream()
                .filter(delete -> DeleteFiles.isEqualityDelete(delete)
                        || !isSupported(delete)
                        || findPositionIndex(delete, file).isPresent())
                .toList();
    }

    public BitSet findPositions(DataFile file) {
        BitSet positions = new BitSet();
        ListMultimap<Set<Integer>, DeleteFile> filesByKeyFields = ArrayListMultimap.create();
        for (DeleteFile delete : deletes.findDeletes(file)) {
            if (DeleteFiles.isEqualityDelete(delete)) {
                filesByKeyFields.put(Set.copyOf(delete.equalityFieldIds()), delete);
            } else {
                findPositionIndex(delete, file)
                        .ifPresent(index -> index.forEach(position -> {
                            if (position < file.recordCount()) {
                                positions.set((int) position);
                            }
                        }));
            }
        }
        filesByKeyFields.asMap().forEach((fieldIds, files) -> {
            Schema keySchema = TypeUtil.select(findSchema(fieldIds).orElseThrow(), fieldIds);
            for (List<DeleteFile> pass : new BinPacking.ListPacker<DeleteFile>(MAX_KEYS_PER_PASS, 1, false)
                    .pack(files, DeleteFile::recordCount)) {
                Consumer<StructLikeSet> matcher = keys -> addMatchingRows(file, keySchema, keys, positions);
                StructLikeSet cached = keySets.asMap()
                        .computeIfAbsent(pass, unused -> readKeySet(pass, keySchema))
                        .keys();
                matcher.accept(cached == null ? readKeys(pass, keySchema, matcher) : cached);
            }
        });
        return positions;
    }

    private boolean isSupported(DeleteFile delete) {
        return (delete.format() == FileFormat.PARQUET || delete.format() == FileFormat.AVRO)
                && (!DeleteFiles.isEqualityDelete(delete) || hasSupportedKeys(delete));
    }

    /** The outputs of a rewrite lack a dropped column, so a key with a null in it would delete their other rows too. */
    private boolean hasSupportedKeys(DeleteFile delete) {
        Map<Integer, Long> nullCounts = requireNonNullElse(delete.nullValueCounts(), Map.of());
        return findSchema(delete.equalityFieldIds()).isPresent()
                && delete.equalityFieldIds().stream()
                        .allMatch(id -> schemas.get(0).findField(id) != null || nullCounts.getOrDefault(id, 1L) == 0);
    }

    /** Returns a schema in which each of {@code fieldIds} has its latest type, so that it can read every file. */
    private Optional<Schema> findSchema(Collection<Integer> fieldIds) {
        return schemas.stream()
                .filter(schema -> fieldIds.stream()
                        .allMatch(id -> findLatestType(id)
                                .filter(type -> type.equals(schema.findType(id)))
                                .isPresent()))
                .findFirst();
    }

    private Optional<Type> findLatestType(int fieldId) {
        return schemas.stream()
                .flatMap(schema -> Stream.ofNullable(schema.findType(fieldId)))
                .findFirst();
    }

    private void addMatchingRows(DataFile file, Schema keySchema, StructLikeSet keys, BitSet positions) {
        try (RowReader rows = new RowReader(new StoredParquetFile(storage, file), keySchema)) {
            for (int position = 0; rows.hasNext(); position++) {
                if (keys.contains(rows.next())) {
                    positions.set(position);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file.location(), e);
        }
    }

    @SuppressWarnings("CollectionUndefinedEquality") // CharSequenceMap compares the characters of its keys.
    private Optional<PositionDeleteIndex> findPositionIndex(DeleteFile delete, DataFile file) {
        return Optional.ofNullable(positionIndexes
                .computeIfAbsent(
                        delete.location(),
                        unused -> readDeleteFile(delete, POSITION_SCHEMA, Deletes::toPositionIndexes))
                .get(file.location()));
    }

    private KeySet readKeySet(List<DeleteFile> files, Schema keySchema) {
        AtomicBoolean isSplit = new AtomicBoolean();
        StructLikeSet keys = readKeys(files, keySchema, batch -> isSplit.set(true));
        return new KeySet(isSplit.get() ? null : keys);
    }

    /** Passes each batch of {@link #MAX_KEY_BYTES} to {@code onFullBatch}, and returns the remaining keys. */
    private StructLikeSet readKeys(List<DeleteFile> files, Schema keySchema, Consumer<StructLikeSet> onFullBatch) {
        AtomicLong keyBytes = new AtomicLong();
        StructLikeSet keys = StructLikeSet.create(keySchema.asStruct());
        for (DeleteFile delete : files) {
            var unused = readDeleteFile(delete, keySchema, rows -> {
                for (StructLike key : rows) {
                    if (keys.add(key) && keyBytes.addAndGet(estimateHeapBytes(key)) > MAX_KEY_BYTES) {
                        onFullBatch.accept(keys);
                        keys.clear();
                        keyBytes.set(0);
                    }
                }
                return keys;
            });
        }
        return keys;
    }

    private static long estimateHeapBytes(@Nullable Object value) {
        if (value instanceof StructLike struct) {
            long byteCount = BYTES_PER_KEY;
            for (int index = 0; index < struct.size(); index++) {
                byteCount += estimateHeapBytes(struct.get(index, Object.class));
            }
            return byteCount;
        }
        if (value instanceof CharSequence text) {
            return BYTES_PER_VALUE + text.length();
        }
        return BYTES_PER_VALUE + (value instanceof ByteBuffer buffer ? buffer.remaining() : 0);
    }

    /** {@code reader} consumes all rows. A truncated Avro file ends early without an error, so they are counted. */
    private <T> T readDeleteFile(
            DeleteFile delete, Schema projection, Function<CloseableIterable<StructLike>, T> reader) {
        try (CloseableIterator<StructLike> rows = openDeleteFile(delete, projection)) {
            AtomicLong rowCount = new AtomicLong();
            T result = reader.apply(CloseableIterable.withNoopClose(
                    (Iterable<StructLike>) () -> Iterators.transform(rows, row -> {
                        rowCount.incrementAndGet();
                        return row;
                    })));
            if (rowCount.get() != delete.recordCount()) {
                throw new DamagedFileException(
                        delete.location(), "it has %s rows, expected %d".formatted(rowCount, delete.recordCount()));
            }
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + delete.location(), e);
        }
    }

    private CloseableIterator<StructLike> openDeleteFile(DeleteFile delete, Schema projection) {
        if (delete.format() == FileFormat.PARQUET) {
            return new RowReader(new StoredParquetFile(storage, delete), projection);
        }
        // Iceberg 1.12's InternalReader expects a length before a fixed value. A wrapper is mutable, so each row gets
        // its own.
        return CloseableIterator.transform(
                Avro.read(new ObjectStorageFileIO(storage).newInputFile(delete.location(), delete.fileSizeInBytes()))
                        .project(projection)
                        .createResolvingReader(PlannedDataReader::create)
                        .<StructLike>build()
                        .iterator(),
                row -> new InternalRecordWrapper(projection.asStruct()).wrap(row));
    }
}
