package io.epochsink.simulation.store;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.LostReferences;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.SnapshotInfo.Origin;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableVersion.Reference;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a simulated table's metadata. Only a copy that the catalog has not yet published is modified. */
public final class TableState implements TableView {
    public static final String MAIN = "main";
    public static final String DEAD_LETTER_SUFFIX = "_dead_letters";
    public static final String STAGING_DIRECTORY_SUFFIX = "-staged-dead-letters";
    /** With the value {@link #DEAD_LETTER_SUFFIX}, dead letters are staged in their table, as by release 0.4.0. */
    public static final String STAGING_SUFFIX_PROPERTY = "simulation.staging-suffix";

    static final String DATA_PATH_PROPERTY = "write.data.path";
    static final String MOVED_DIRECTORY_SUFFIX = "-moved";

    /** The acceptance in the snapshot {@code snapshotId} has recorded that {@code main} lacks, or may lack, this epoch. */
    public record LostEpoch(long snapshotId, String jobUuid, long epoch, long rowCount) {}

    final String name;
    /** By id, in the order of their sequence numbers. */
    final Map<Long, Snapshot> snapshots = new LinkedHashMap<>();

    final SortedMap<String, Reference> references = new TreeMap<>();
    /** {@link Watermark#lastEpochOnMain} is not stored, but derived from the head. */
    final SortedMap<String, Watermark> watermarks = new TreeMap<>();

    final SortedMap<String, String> properties;
    /** Ends with the location of this version. */
    final List<String> metadataLog = new ArrayList<>();

    /** Has an entry for each job whose source time was edited. Simulated records have no event time. */
    final Map<String, JobSourceTime> sourceTimes = new TreeMap<>();

    /** By schema id, the name of the column that it adds. Any other change has no entry. */
    final Map<Integer, String> addedColumns = new TreeMap<>();

    final List<LostEpoch> lostEpochs = new ArrayList<>();

    RequestLog requestLog = RequestLog.EMPTY;
    LostReferences lostReferences = LostReferences.EMPTY;
    long versionNumber;
    long lastSequenceNumber;
    long firstCommitUnixMillis;
    int schemaId;
    private final Supplier<TableVersion> version = Suppliers.memoize(this::describeVersion)::get;

    TableState(String name, Map<String, String> properties) {
        this.name = name;
        this.properties = new TreeMap<>(properties);
    }

    TableState createSuccessor() {
        TableState next = new TableState(name, properties);
        next.snapshots.putAll(snapshots);
        next.references.putAll(references);
        next.watermarks.putAll(watermarks);
        next.metadataLog.addAll(metadataLog);
        next.versionNumber = versionNumber + 1;
        next.lastSequenceNumber = lastSequenceNumber;
        next.firstCommitUnixMillis = firstCommitUnixMillis;
        next.schemaId = schemaId;
        next.addedColumns.putAll(addedColumns);
        next.lostEpochs.addAll(lostEpochs);
        next.requestLog = requestLog;
        next.lostReferences = lostReferences;
        next.sourceTimes.putAll(sourceTimes);
        return next;
    }

    public long getVersionNumber() {
        return versionNumber;
    }

    public Map<Long, Snapshot> getSnapshots() {
        return Collections.unmodifiableMap(snapshots);
    }

    /** Returns the snapshot of the tag or branch {@code reference}. */
    public Optional<Snapshot> findSnapshot(String reference) {
        return Optional.ofNullable(references.get(reference)).map(found -> snapshots.get(found.snapshotId()));
    }

    @Override
    public long getHeadSnapshotId() {
        Reference main = references.get(MAIN);
        return main == null ? -1 : main.snapshotId();
    }

    @Override
    public boolean isOlderThan(TableView other) {
        return versionNumber < ((TableState) other).versionNumber;
    }

    @Override
    public Optional<Watermark> findWatermark(String job) {
        return Optional.ofNullable(version.get().watermarks().get(job));
    }

    @Override
    public boolean hasEpochSince(String job, String otherJob) {
        long otherSequenceNumber = findSequenceNumberOfLastEpoch(otherJob);
        return findSequenceNumberOfLastEpoch(job) >= otherSequenceNumber
                && otherSequenceNumber > getVersion().rollbackSequenceNumber();
    }

    /** Returns 0 if {@code main} lacks the epoch of the job's watermark. */
    private long findSequenceNumberOfLastEpoch(String job) {
        long epoch = findWatermark(job).map(Watermark::epoch).orElse(0L);
        return findSnapshot(MAIN).stream()
                .flatMap(Snapshot::streamAncestors)
                .takeWhile(snapshot -> epoch > 0 && snapshot.lastEpochs().getOrDefault(job, 0L) == epoch)
                .mapToLong(Snapshot::sequenceNumber)
                .min()
                .orElse(0);
    }

    @Override
    public boolean isAcceptedAsLost(String jobUuid, long epoch) {
        return streamLostEpochs(jobUuid).anyMatch(lost -> lost.epoch() == epoch);
    }

    @Override
    public long countLostRows(String jobUuid, long epoch) {
        return streamLostEpochs(jobUuid)
                .filter(lost -> lost.epoch() > epoch)
                .mapToLong(LostEpoch::rowCount)
                .sum();
    }

    /** Also returns the epochs of acceptances that were rolled back themselves. */
    public List<LostEpoch> getLostEpochs() {
        return Collections.unmodifiableList(lostEpochs);
    }

    private Stream<LostEpoch> streamLostEpochs(String jobUuid) {
        return lostEpochs.stream()
                .filter(lost -> lost.jobUuid().equals(jobUuid)
                        && findSnapshot(MAIN).stream()
                                .flatMap(Snapshot::streamAncestors)
                                .anyMatch(ancestor -> ancestor.id() == lost.snapshotId()));
    }

    @Override
    public int getSchemaId() {
        return schemaId;
    }

    /** Returns nothing unless the schema with this id only adds a column. */
    public Optional<String> findAddedColumn(int id) {
        return Optional.ofNullable(addedColumns.get(id));
    }

    @Override
    public Optional<Set<String>> findAddedNames(String schemaJson) {
        List<Integer> ids = IntStream.rangeClosed(Integer.parseInt(schemaJson) + 1, schemaId)
                .boxed()
                .toList();
        return !ids.isEmpty() && addedColumns.keySet().containsAll(ids)
                ? Optional.of(
                        Set.copyOf(Maps.filterKeys(addedColumns, ids::contains).values()))
                : Optional.empty();
    }

    @Override
    public RequestLog getRequestLog() {
        return requestLog;
    }

    @Override
    public Optional<JobSourceTime> findSourceTime(String job) {
        return findWatermark(job)
                .map(watermark -> sourceTimes.getOrDefault(job, new JobSourceTime(Optional.empty(), false, 0, false)));
    }

    @Override
    public TableLayout getLayout(JobSpec spec) {
        return TableLayout.newBuilder()
                .setTableUuid(name)
                .setSchemaJson(Integer.toString(schemaId))
                .setDataLocation(getVersion().locations())
                .setSourceTimeGeneration(findSourceTime(spec.getName())
                        .map(JobSourceTime::generation)
                        .orElse(0L))
                .setDeadLetterDataLocation(
                        spec.getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER
                                ? name + properties.getOrDefault(STAGING_SUFFIX_PROPERTY, STAGING_DIRECTORY_SUFFIX)
                                : "")
                .build();
    }

    @Override
    public Optional<TableVersion> findVersion() {
        return Optional.of(version.get());
    }

    void addSnapshot(Snapshot snapshot) {
        snapshots.put(snapshot.id(), snapshot);
        lastSequenceNumber = snapshot.sequenceNumber();
    }

    /** As in Iceberg, the references to these snapshots are removed with them. */
    void removeSnapshots(Collection<Long> ids) {
        ids.forEach(snapshots::remove);
        references.values().removeIf(reference -> !snapshots.containsKey(reference.snapshotId()));
    }

    static Reference createReference(Snapshot snapshot, boolean isTag) {
        return new Reference(snapshot.id(), isTag, null, null, null);
    }

    /** Returns a branch at {@code snapshot} with the retention of {@code previous}. */
    static Reference moveBranch(@Nullable Reference previous, Snapshot snapshot) {
        return new Reference(snapshot.id(), false, previous == null ? null : previous.minSnapshotCount(), null, null);
    }

    private TableVersion describeVersion() {
        Optional<Snapshot> head = findSnapshot(MAIN);
        Map<String, Long> epochsOnMain = head.map(Snapshot::lastEpochs).orElse(Map.of());
        Map<String, Watermark> located = new TreeMap<>(watermarks);
        located.replaceAll((job, stored) -> new Watermark(
                stored.jobUuid(),
                stored.epoch(),
                stored.digest(),
                stored.ledgerLocation(),
                epochsOnMain.getOrDefault(job, 0L),
                stored.deadLetterCount()));
        return new TableVersion(
                name,
                new SequenceNumber(lastSequenceNumber),
                getHeadSnapshotId(),
                describeSnapshots(head.orElse(null)),
                references,
                properties,
                located,
                Map.of(),
                metadataLog,
                firstCommitUnixMillis,
                properties.getOrDefault(DATA_PATH_PROPERTY, name));
    }

    private Map<Long, SnapshotInfo> describeSnapshots(@Nullable Snapshot head) {
        List<SnapshotInfo> newestFirst = new ArrayList<>();
        Snapshot ancestor = head;
        for (Snapshot snapshot : Lists.reverse(List.copyOf(snapshots.values()))) {
            while (ancestor != null && ancestor.sequenceNumber() > snapshot.sequenceNumber()) {
                ancestor = ancestor.parent();
            }
            boolean isOnMain = ancestor != null && ancestor.id() == snapshot.id();
            newestFirst.add(new SnapshotInfo(
                    snapshot.id(),
                    snapshot.parent() == null ? -1 : snapshot.parent().id(),
                    new SequenceNumber(snapshot.sequenceNumber()),
                    snapshot.timestampMillis(),
                    snapshot.origin() == Origin.OWN && !isOnMain ? Origin.ROLLED_BACK : snapshot.origin(),
                    snapshot.manifestList(),
                    Map.of(),
                    false));
        }
        return Maps.uniqueIndex(Lists.reverse(newestFirst), SnapshotInfo::id);
    }
}
