package io.epochsink.simulation.store;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.StoredFile.EpochFile;
import io.epochsink.table.api.StoredFile.Kind;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored files of all tables. The first directory of a table's file is the table's name, which is also its UUID. */
public final class ObjectStore {
    public static final String LEDGER_ROOT = "ledger/";

    /** A record, as a row of a file. */
    public record Row(int slice, long offset) {
        public static final List<String> EXTRA_KEYS = List.of("a", "b", "c");

        /** Returns the key that the record has beyond the table's first columns. */
        public Optional<String> findExtraKey() {
            return offset % 7 == 3 ? Optional.of(EXTRA_KEYS.get(slice % EXTRA_KEYS.size())) : Optional.empty();
        }
    }

    private record StagedRows(List<Row> rows) {}

    public final SimulatedRecords records = new SimulatedRecords();

    private final Scheduler scheduler;
    private final Map<String, Object> contents = new HashMap<>();
    private final NavigableMap<String, StoredFile> listedFiles = new TreeMap<>();
    /** The staged files that no request holds yet. Only these are damaged permanently, because no check can follow a sent request. */
    private final Set<String> unrequestedFiles = new LinkedHashSet<>();

    /** A request can be built from draft reports, before their files are stored. */
    private final Set<String> requestedFiles = new HashSet<>();

    private final Set<String> truncatedFiles = new HashSet<>();
    /** Every ledger entry that was ever written, by digest. */
    private final Map<ByteString, LedgerRecord> ledger = new HashMap<>();

    /** Every manifest that was ever written, by location. */
    private final Map<String, Manifest> manifests = new HashMap<>();

    private final Map<String, Long> ledgerFloorsByDirectory = new HashMap<>();
    private final SortedSetMultimap<String, String> recordedPrefixesByTable = TreeMultimap.create();
    private boolean isRefusingPrefixRecords;
    private long nextId = 1;

    public ObjectStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Stores a staged file, whose location is {@code TABLE/epochsink/JOB_UUID/PREFIX/EPOCH-...}. */
    public void putFile(String location, List<Row> rows) {
        List<String> parts = Splitter.on('/').splitToList(location);
        long epoch = Long.parseLong(parts.get(4), 0, parts.get(4).indexOf('-'), 10);
        Kind kind = parts.get(0).endsWith(TableState.STAGING_DIRECTORY_SUFFIX)
                ? new StoredFile.StagedDeadLetterFile(parts.get(2), epoch)
                : new EpochFile(parts.get(2), epoch);
        putObject(location, getOwner(parts.get(0)), kind, new StagedRows(rows));
        if (!requestedFiles.contains(location)) {
            unrequestedFiles.add(location);
        }
    }

    public Optional<List<Row>> findFile(String location) {
        return hasObject(location)
                ? Optional.of(readObject(location, StagedRows.class).rows())
                : Optional.empty();
    }

    public boolean hasObject(String location) {
        return contents.containsKey(location);
    }

    /** Returns the product's files whose locations start with {@code prefix} and sort after {@code startAfter}. */
    public Stream<StoredFile> listFiles(String prefix, String startAfter) {
        return listedFiles
                .subMap(startAfter.isEmpty() ? prefix : startAfter, false, prefix + Character.MAX_VALUE, false)
                .entrySet()
                .stream()
                .map(Map.Entry::getValue);
    }

    /** Returns nothing for another client's file. */
    public Optional<StoredFile> describeFile(String location) {
        return Optional.ofNullable(listedFiles.get(location));
    }

    /** Acts like an orphan cleanup by another program. */
    public void deleteUnrequestedFiles(Duration minAge) {
        Instant cutoff = getTime().minus(minAge);
        unrequestedFiles.stream()
                .filter(location ->
                        describeFile(location).orElseThrow().modifiedAt().isBefore(cutoff))
                .toList()
                .forEach(this::deleteObject);
    }

    /** Sets whether reads of {@code location} fail, as the product's verified reads of a truncated object do. */
    public void setTruncated(String location, boolean isTruncated) {
        if (isTruncated) {
            truncatedFiles.add(location);
        } else {
            truncatedFiles.remove(location);
        }
    }

    public CompletedEpoch getLedgerEntry(ByteString digest) {
        return getLedgerRecord(digest).epoch();
    }

    /** Returns the entry even if it was deleted. */
    public LedgerRecord getLedgerRecord(ByteString digest) {
        return Objects.requireNonNull(ledger.get(digest), "No ledger entry has this digest");
    }

    /** Returns the entries after {@code excludedEpoch} of the chain that ends at {@code digest}, newest first. */
    public List<LedgerRecord> listLedgerChain(ByteString digest, long excludedEpoch) {
        return Stream.iterate(
                        ledger.get(digest),
                        entry -> entry != null && entry.getEpochNumber() > excludedEpoch,
                        entry -> ledger.get(entry.epoch().previous().getDigest()))
                .toList();
    }

    /** Returns the locations of the epoch's data files and dead-letter files. */
    public static List<String> listFileLocations(CompletedEpoch epoch) {
        return Stream.concat(listStagedFiles(epoch, false).stream(), listStagedFiles(epoch, true).stream())
                .toList();
    }

    /** Returns the first epoch whose entry must exist in the ledger that holds {@code entryLocation}. */
    public long getLedgerFloor(String entryLocation) {
        return ledgerFloorsByDirectory.getOrDefault(getDirectory(entryLocation), 1L);
    }

    void raiseLedgerFloor(String entryLocation, long firstEpoch) {
        ledgerFloorsByDirectory.merge(getDirectory(entryLocation), firstEpoch, Math::max);
    }

    public void setRefusingPrefixRecords(boolean isRefusing) {
        isRefusingPrefixRecords = isRefusing;
    }

    Set<String> recordPrefixes(String table, Set<String> prefixes) {
        if (isRefusingPrefixRecords) {
            throw new UncheckedIOException(new IOException("simulated storage error"));
        }
        recordedPrefixesByTable.putAll(table, prefixes);
        return new TreeSet<>(recordedPrefixesByTable.get(table));
    }

    private static String getOwner(String dataLocation) {
        return dataLocation
                .replace(TableState.MOVED_DIRECTORY_SUFFIX, "")
                .replace(TableState.STAGING_DIRECTORY_SUFFIX, "");
    }

    static String getDirectory(String location) {
        return location.substring(0, location.lastIndexOf('/') + 1);
    }

    static String getLedgerDirectory(String table, String jobUuid) {
        return LEDGER_ROOT + table + "/" + jobUuid + "/";
    }

    /** Returns the time of the storage's and the catalog's clock. */
    Instant getTime() {
        return Instant.ofEpochMilli(SimulatedProcess.START_UNIX_MILLIS + scheduler.getNowNanos() / 1_000_000);
    }

    long createId() {
        return nextId++;
    }

    String createLocation(String table, String type) {
        return table + "/" + type + "-" + createId();
    }

    /** {@code kind} is null for another client's file. */
    void putObject(String location, String table, @Nullable Kind kind, Object content) {
        contents.put(location, content);
        if (kind != null) {
            listedFiles.put(location, new StoredFile(location, getTime(), table, kind));
        }
    }

    Manifest putManifest(String table, @Nullable Kind kind, int level, List<ContentFile> files) {
        Manifest manifest = new Manifest(createLocation(table, "manifest"), level, files);
        putObject(manifest.getLocation(), table, kind, manifest);
        manifests.put(manifest.getLocation(), manifest);
        return manifest;
    }

    /** Returns the manifest even if it was deleted, because a request names a manifest without reading it. */
    Manifest getManifest(ManifestInfo info) {
        return Objects.requireNonNull(manifests.get(info.getLocation()), info.getLocation())
                .withInfo(info);
    }

    /** Stores the files of a replayed batch of one row, and returns the location of its manifest. */
    public String putReplayBatch(String table, long lease) {
        Kind kind = new StoredFile.RewriteFile(lease);
        return putManifest(table, kind, 0, List.of(putContentFile(table, kind, List.of(createId()), "")))
                .getLocation();
    }

    ContentFile putContentFile(String table, @Nullable Kind kind, List<Long> rowIds, String deletesFrom) {
        ContentFile file = new ContentFile(createLocation(table, "data"), rowIds, deletesFrom);
        putObject(file.location(), table, kind, file);
        return file;
    }

    /** Throws {@link UncheckedIOException} if the object is missing or truncated. */
    <T> T readObject(String location, Class<T> type) {
        Object content = contents.get(location);
        if (content == null || truncatedFiles.contains(location)) {
            scheduler.countBranch(content == null ? "missing object read" : "truncated object read");
            throw new UncheckedIOException(new IOException("Object " + location + " is missing or truncated"));
        }
        return type.cast(content);
    }

    public void deleteObject(String location) {
        contents.remove(location);
        listedFiles.remove(location);
        unrequestedFiles.remove(location);
    }

    PreparedEpoch writeEpoch(CompletedEpoch epoch) {
        String name = "entry-" + ledger.size();
        Checkpoint checkpoint = epoch.checkpoint().toBuilder()
                .setDigest(ByteString.copyFromUtf8(name))
                .build();
        String table = epoch.job().getSpec().getTable();
        LedgerRecord entry = new LedgerRecord(
                getLedgerDirectory(table, epoch.job().getUuid())
                        + Strings.padStart(Long.toString(checkpoint.getEpoch()), 6, '0') + "-" + name,
                new CompletedEpoch(
                        epoch.job(), epoch.previous(), checkpoint, epoch.closedAtUnixMillis(), epoch.reports()),
                writeManifest(epoch, false),
                writeManifest(epoch, true));
        ledger.put(checkpoint.getDigest(), entry);
        putObject(entry.location(), table, describeEpoch(epoch), entry);
        return epoch.toPreparedEpoch().setCheckpoint(checkpoint).build();
    }

    void markRequested(String location) {
        requestedFiles.add(location);
        unrequestedFiles.remove(location);
    }

    private Optional<Manifest> writeManifest(CompletedEpoch epoch, boolean deadLetters) {
        List<ContentFile> files = listStagedFiles(epoch, deadLetters).stream()
                .map(location -> new ContentFile(
                        location,
                        findFile(location).orElse(List.of()).stream()
                                .map(row -> createId())
                                .toList()))
                .toList();
        return files.isEmpty()
                ? Optional.empty()
                : Optional.of(putManifest(
                        getOwner(getDataLocation(epoch, deadLetters)),
                        deadLetters
                                ? new StoredFile.StagedDeadLetterFile(
                                        epoch.job().getUuid(),
                                        epoch.checkpoint().getEpoch())
                                : describeEpoch(epoch),
                        0,
                        files));
    }

    private static EpochFile describeEpoch(CompletedEpoch epoch) {
        return new EpochFile(epoch.job().getUuid(), epoch.checkpoint().getEpoch());
    }

    private static String getDataLocation(CompletedEpoch epoch, boolean deadLetters) {
        TableLayout layout = epoch.job().getLayout();
        return deadLetters ? layout.getDeadLetterDataLocation() : layout.getDataLocation();
    }

    private static List<String> listStagedFiles(CompletedEpoch epoch, boolean deadLetters) {
        String directory = StagedFileNames.getStagingLocation(
                getDataLocation(epoch, deadLetters), epoch.job().getUuid());
        return epoch.reports().stream()
                .flatMap(report -> (deadLetters ? report.getDeadLetterFilesList() : report.getFilesList()).stream())
                .map(file -> directory + file.getName())
                .toList();
    }
}
