package io.epochsink.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRequirements;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecord.SavedRange;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.JobRequirement;
import io.epochsink.table.ledger.JobRequirement.Truncation;
import io.epochsink.table.ledger.KafkaSourceKeys;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * Compares the {@link JobRequirement}s of a table with one of its versions, for one job.
 *
 * @param requirements the columns, and the truncations of this job's name
 * @param otherTruncations those of other names, in this job's topics
 * @param otherOffsets the highest offset that another job has in the table, for the slices of {@code otherTruncations}
 */
record StoredRequirements(
        List<JobRequirement> requirements,
        List<JobRequirement> otherTruncations,
        Map<SliceKey, Long> otherOffsets,
        String catalogId)
        implements JobRequirements {
    private static final int MAX_LISTED_COLUMN_COUNT = 20;
    private static final Set<String> NESTED_TYPES = Set.of("struct", "list", "map");

    /** A column of a requirement, and the id that it has in the table's current schema. */
    private record LiveColumn(String pathPrefix, int currentId) {}

    /** The type of a requirement's column with {@code fieldId}. */
    private record RequiredType(String path, int fieldId, String type) {}

    /** Blocks. {@code cache} has requirements by location. */
    static StoredRequirements readFrom(
            JobRecordStore store,
            LoadedTable table,
            JobSpec spec,
            String catalogId,
            Cache<String, JobRequirement> cache) {
        String job = spec.getName();
        ObjectStorage storage = store.storage();
        String directory = JobRequirement.getDirectory(table.getLocations());
        List<String> locations = Streams.stream(storage.listObjects(directory))
                .map(StoredObject::location)
                .filter(location ->
                        location.endsWith(".json") && mayApplyTo(spec, location.substring(directory.length())))
                .toList();
        Supplier<Map<String, JobRequirement>> derived =
                Suppliers.memoize(() -> deriveColumnRequirements(table, spec, catalogId))::get;
        Map<String, JobRequirement> requirementsByLocation = new ConcurrentSkipListMap<>();
        store.runInParallel(
                locations,
                location -> requirementsByLocation.put(location, getOrRead(cache, derived, storage, location)));
        List<JobRequirement> requirements = new ArrayList<>();
        List<JobRequirement> otherTruncations = new ArrayList<>();
        requirementsByLocation.forEach((location, stored) -> {
            boolean isOther = stored.truncation() != null && !location.startsWith(directory + job + "/");
            (isOther ? otherTruncations : requirements).add(stored);
        });
        otherTruncations.removeIf(stored -> !KafkaSourceKeys.hasTopicOf(
                spec.getSource(), requireNonNull(stored.truncation()).slice().name()));
        return new StoredRequirements(
                requirements, otherTruncations, readOtherOffsets(store, table, job, otherTruncations), catalogId);
    }

    /** {@code relativePath} is {@code JOB/SLICE/HASH.json} for a truncation, which concerns only the jobs of the slice's topic. */
    private static boolean mayApplyTo(JobSpec spec, String relativePath) {
        List<String> segments = Splitter.on('/').splitToList(relativePath);
        return segments.size() != 3 || KafkaSourceKeys.hasTopicOf(spec.getSource(), segments.get(1));
    }

    /** Returns, by location, the requirements of the schemas in the table's metadata. Their objects need not be read. */
    private static Map<String, JobRequirement> deriveColumnRequirements(
            LoadedTable table, JobSpec spec, String catalogId) {
        Map<String, JobRequirement> requirements = new HashMap<>();
        for (Schema schema : table.getMetadata().schemas()) {
            JobRequirement requirement = JobRequirement.createForSchema(spec.getTable(), catalogId, schema);
            requirements.put(requirement.getLocation(table.getLocations(), spec.getName()), requirement);
        }
        return requirements;
    }

    /**
     * A lost position counts as one that has passed its job's truncations, so that it stops no other job. A failed read is
     * ignored if the other positions have passed all {@code truncations}.
     */
    private static Map<SliceKey, Long> readOtherOffsets(
            JobRecordStore store, LoadedTable table, String job, List<JobRequirement> truncations) {
        Map<SliceKey, Long> offsets = new ConcurrentHashMap<>();
        Set<SliceKey> slices = truncations.stream()
                .map(stored -> requireNonNull(stored.truncation()).slice())
                .collect(Collectors.toSet());
        List<String> otherJobs = slices.isEmpty()
                ? List.of()
                : List.copyOf(Sets.difference(table.getWatermarks().keySet(), Set.of(job)));
        AtomicReference<RuntimeException> readFailure = new AtomicReference<>();
        store.runInParallel(otherJobs, other -> {
            Watermark watermark = table.findWatermark(other).orElseThrow();
            try {
                SavedPosition.of(store.readSavedPosition(other, watermark))
                        .selectSlices(slices)
                        .ranges()
                        .forEach(range -> offsets.merge(range.toKey(), range.endOffset(), Math::max));
            } catch (InvalidJobException lostEntry) {
                truncations.stream()
                        .filter(stored -> stored.jobUuid().equals(watermark.jobUuid()))
                        .forEach(stored ->
                                offsets.put(requireNonNull(stored.truncation()).slice(), Long.MAX_VALUE));
            } catch (RuntimeException failure) {
                readFailure.set(failure);
            }
        });
        RuntimeException failure = readFailure.get();
        if (failure != null
                && truncations.stream()
                        .map(stored -> requireNonNull(stored.truncation()))
                        .anyMatch(truncation -> offsets.getOrDefault(truncation.slice(), 0L) < truncation.offset())) {
            throw failure;
        }
        return offsets;
    }

    private static JobRequirement getOrRead(
            Cache<String, JobRequirement> cache,
            Supplier<Map<String, JobRequirement>> derived,
            ObjectStorage storage,
            String location) {
        try {
            return cache.get(
                    location,
                    () -> Objects.requireNonNullElseGet(
                            derived.get().get(location), () -> readObject(storage, location, JobRequirement.class)));
        } catch (ExecutionException | UncheckedExecutionException e) {
            throw new CompletionException(e.getCause());
        }
    }

    static <T> T readObject(ObjectStorage storage, String location, Class<T> type) {
        try {
            return JsonProperties.parseValue(location, new String(storage.getObject(location), UTF_8), type);
        } catch (InvalidJobException e) {
            // The response may have been truncated, so the error must cause a retry.
            throw new IllegalStateException("The object " + location + " is not JSON of a supported version", e);
        }
    }

    @Override
    public Optional<String> findError(TableView view, JobState job, JobPosition position) {
        if ((requirements.isEmpty() && otherTruncations.isEmpty()) || !(view instanceof LoadedTable table)) {
            return Optional.empty();
        }
        Predicate<String> isOwnCatalog = RecordedJobs.readOwnCatalogs(table, catalogId);
        Set<String> currentUuids =
                Set.copyOf(Collections2.transform(table.getWatermarks().values(), JobWatermark::jobUuid));
        // A job that is registered has lost its watermark to an operator, and not to a restore.
        Predicate<JobRequirement> isValid = stored -> job.getSpec().getTable().equals(stored.table())
                && isOwnCatalog.test(stored.catalogId())
                && (stored.truncation() == null
                        || currentUuids.contains(stored.jobUuid())
                        || !table.isRegistered(stored.jobUuid()));
        List<JobRequirement> own = requirements.stream().filter(isValid).toList();
        List<JobRequirement> others = otherTruncations.stream().filter(isValid).toList();
        return findColumnError(table, job, own)
                .or(() -> findTruncationError(job, position, own, Map.of()))
                .or(() -> findTruncationError(job, position, others, otherOffsets));
    }

    private static Optional<String> findColumnError(LoadedTable table, JobState job, List<JobRequirement> own) {
        ColumnHistory history = ColumnHistory.readFrom(table.getMetadata());
        Set<String> paths = new TreeSet<>();
        Schema schema = table.getMetadata().schema();
        ListMultimap<Integer, RequiredType> typesByLiveId = ArrayListMultimap.create();
        // Most names are in every requirement, and a search of the history takes linear time.
        Table<Integer, String, List<Integer>> idsByName = HashBasedTable.create();
        BiFunction<Integer, String, List<Integer>> listFieldIds = (parentId, name) ->
                idsByName.row(parentId).computeIfAbsent(name, unused -> history.listFieldIds(parentId, name));
        own.forEach(stored -> addLostColumns(stored, schema, listFieldIds, paths, typesByLiveId));
        if (job.getSpec().getUnknownFieldPolicy() != UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE) {
            // The other policies add a missing column, or make dead letters.
            paths.clear();
        }
        typesByLiveId.asMap().forEach((id, types) -> addLostTypes(schema.findField(id), types, paths));
        return paths.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Table %s lacks the columns %s%s, which it had when its jobs saved records, as after a restore of the catalog, so their values would be dropped or changed. Repeat the changes of the schema since the backup, and resume this job. A column that you add and drop again is not required"
                                .formatted(
                                        table.getName(),
                                        String.join(", ", Iterables.limit(paths, MAX_LISTED_COLUMN_COUNT)),
                                        paths.size() > MAX_LISTED_COLUMN_COUNT ? ", ..." : ""));
    }

    /** The history keeps the name of a column that was renamed or dropped, and loses it only in a restore. */
    private static void addLostColumns(
            JobRequirement requirement,
            Schema schema,
            BiFunction<Integer, String, List<Integer>> listFieldIds,
            Set<String> paths,
            ListMultimap<Integer, RequiredType> typesByLiveId) {
        Map<Integer, LiveColumn> liveColumnsById = new HashMap<>();
        liveColumnsById.put(ColumnHistory.ROOT_ID, new LiveColumn("", ColumnHistory.ROOT_ID));
        for (ColumnHistory.Name column : requirement.columns()) {
            LiveColumn parent = liveColumnsById.get(column.parentId());
            if (parent == null) {
                continue;
            }
            String path = parent.pathPrefix() + column.name();
            List<Integer> ids = listFieldIds.apply(parent.currentId(), column.name());
            Optional<Integer> liveId =
                    // Only a restore makes a column continue under another id.
                    (ids.contains(column.fieldId()) ? Stream.of(column.fieldId()) : ids.stream())
                            .filter(id -> schema.findField(id) != null)
                            .findFirst();
            if (liveId.isPresent()) {
                Optional.ofNullable(requirement.columnTypes())
                        .map(types -> types.get(column.fieldId()))
                        .ifPresent(type ->
                                typesByLiveId.put(liveId.get(), new RequiredType(path, column.fieldId(), type)));
                if (schema.findType(liveId.get()).isNestedType()) {
                    liveColumnsById.put(column.fieldId(), new LiveColumn(path + ".", liveId.get()));
                }
            } else if (ids.stream().allMatch(id -> id < column.fieldId())) {
                // A lower id is of an earlier column with this name.
                paths.add(path);
            }
        }
    }

    /** A restore can undo the replacement or the widening of a column. Only the last column that {@code live} stands for counts. */
    private static void addLostTypes(Types.NestedField live, Collection<RequiredType> types, Set<String> paths) {
        int lastId = types.stream().mapToInt(RequiredType::fieldId).max().orElseThrow();
        String liveType = JobRequirement.formatType(live.type());
        for (RequiredType required : types) {
            boolean isLost = live.fieldId() < lastId
                    ? !isPromotable(required.type(), liveType)
                    : live.fieldId() == lastId && isPromotable(liveType, required.type());
            if (isLost && required.fieldId() == lastId && !required.type().equals(liveType)) {
                paths.add(required.path() + " (" + required.type() + ")");
            }
        }
    }

    private static boolean isPromotable(String from, String to) {
        return !NESTED_TYPES.contains(from)
                && !NESTED_TYPES.contains(to)
                && TypeUtil.isPromotionAllowed(Types.fromPrimitiveString(from), Types.fromPrimitiveString(to));
    }

    /** The job would continue at {@code otherOffsets} if they are above its own. */
    private static Optional<String> findTruncationError(
            JobState job, JobPosition position, List<JobRequirement> stored, Map<SliceKey, Long> otherOffsets) {
        SourceSpec source = job.getSpec().getSource();
        Map<String, Long> entries = KafkaSourceKeys.readAcceptedTruncations(source);
        List<SavedRange> ranges = SavedPosition.of(position).ranges();
        Map<SliceKey, Long> savedOffsets = new HashMap<>(otherOffsets);
        ranges.forEach(range -> savedOffsets.merge(range.toKey(), range.endOffset(), Math::max));
        Map<String, Long> requiredEntries = new TreeMap<>();
        for (Truncation truncation : stored.stream()
                .map(JobRequirement::truncation)
                .filter(Objects::nonNull)
                .toList()) {
            String name = truncation.slice().name();
            long offset = savedOffsets.getOrDefault(truncation.slice(), 0L);
            long entry = entries.getOrDefault(name, Long.MAX_VALUE);
            // An adopted job may have advanced since the entry was set. In a new job's file, a lower one is outdated.
            boolean isAccepted = job.getAdopted() ? entry <= offset : entry == offset;
            if (offset < truncation.offset() && !isAccepted && KafkaSourceKeys.hasTopicOf(source, name)) {
                requiredEntries.put(name, offset);
            }
        }
        return requiredEntries.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "This job would read Kafka partitions again from below a truncation that a job of its table has accepted, as after a restore of the catalog. The records that the truncation removed cannot be read again, and those that were produced a second time would be saved twice. To continue, set accept_truncation: {%s} with job update, resume this job, and afterwards delete the duplicates"
                                .formatted(String.join(
                                        ", ",
                                        Iterables.transform(
                                                requiredEntries.entrySet(),
                                                required -> required.getKey() + ": " + required.getValue()))));
    }
}
