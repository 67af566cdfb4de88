package io.epochsink.table.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.StoredObject;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.MaintenanceStore.CommitAttempt;
import io.epochsink.table.api.MaintenanceStore.FilePage;
import io.epochsink.table.api.MaintenanceStore.FileRange;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.TableLocations;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lists the files in a table's directories. Methods block. */
public record TableFiles(ObjectStorage storage, TableLocations locations) {
    /** Starts the name of the record that release 0.4.0 stored in the ledger of a deleted job. */
    public static final String DELETED_JOB_PREFIX = "deleted-";

    /** One LIST request of S3. */
    private static final int PAGE_SIZE = 1_000;

    private static final int MAX_LISTED_ATTEMPTS = 10_000;
    private static final Pattern LEDGER_OBJECT_NAME = Pattern.compile("/([0-9a-f-]{36})/[^/]+");
    private static final Pattern ATTEMPT_NAME = Pattern.compile("(\\d{1,19})-(\\d{1,9})-[^/]+\\.avro");

    /** Iceberg's Java library names the manifest list of each attempt {@code snap-SNAPSHOT_ID-ATTEMPT-UUID.avro}. */
    public List<CommitAttempt> listCommitAttempts() {
        String prefix = locations.metadata() + "/snap-";
        List<CommitAttempt> attempts = new ArrayList<>();
        Iterators.limit(storage.listObjects(prefix), MAX_LISTED_ATTEMPTS).forEachRemaining(list -> {
            Matcher name = ATTEMPT_NAME.matcher(list.location().substring(prefix.length()));
            Long snapshotId = name.matches() ? Longs.tryParse(name.group(1)) : null;
            if (snapshotId != null) {
                attempts.add(new CommitAttempt(snapshotId, Integer.parseInt(name.group(2)), list.modifiedAt()));
            }
        });
        return attempts;
    }

    public List<StoredFile> listMarkers() {
        return Streams.stream(storage.listObjects(locations.getMarkerDirectory()))
                .map(marker -> new StoredFile(
                        marker.location(), marker.modifiedAt(), locations.tableUuid(), new StoredFile.MarkerFile()))
                .toList();
    }

    public static List<StoredFile> listLedgerEntries(ObjectStorage storage, Watermark watermark) {
        Ledger ledger = Ledger.openAt(storage, watermark.ledgerLocation());
        String tableUuid = TableLocations.parseLedgerOwner(ledger.getDirectory());
        List<StoredFile> entries = new ArrayList<>();
        Iterators.limit(storage.listObjects(ledger.getDirectory()), PAGE_SIZE)
                .forEachRemaining(entry -> ledger.parseEpoch(entry.location())
                        .ifPresent(epoch -> entries.add(new StoredFile(
                                entry.location(),
                                entry.modifiedAt(),
                                tableUuid,
                                new StoredFile.EpochFile(watermark.jobUuid(), epoch)))));
        return entries;
    }

    /** Also covers the default directories of a table at {@code tableLocation}. */
    public Set<String> getPrefixes(String tableLocation) {
        Set<String> prefixes = getPrefixes(locations);
        prefixes.addAll(getPrefixes(locations.withDefaultDirectories(tableLocation)));
        prefixes.add(locations.getDeadLetterStagingLocations().getOwnDataDirectory());
        return prefixes;
    }

    /** The names of metadata files start with a digit. */
    public static Set<String> getPrefixes(TableLocations directories) {
        Set<String> prefixes =
                new TreeSet<>(List.of(directories.getOwnDataDirectory(), directories.getOwnMetadataDirectory()));
        IntStream.range(0, 10).forEach(digit -> prefixes.add(directories.metadata() + "/" + digit));
        return prefixes;
    }

    /** Returns the directory of each job's ledger by its UUID. Each takes one request, so UUIDs with different first digits are listed concurrently. */
    public Map<String, String> listLedgers() {
        List<String> digits =
                IntStream.range(0, 16).mapToObj(Integer::toHexString).toList();
        ExecutorService threads = ThreadPools.createElasticPool("list-ledgers", digits.size());
        try {
            Map<String, String> directories = new TreeMap<>();
            new Prefetcher<>(digits, digit -> 0, this::listLedgers, new Prefetcher.Window(digits.size(), 0), threads)
                    .takeAll()
                    .forEach(directories::putAll);
            return directories;
        } finally {
            threads.shutdownNow();
        }
    }

    private Map<String, String> listLedgers(String firstDigit) {
        Map<String, String> directories = new TreeMap<>();
        String root = locations.ledger() + "/";
        Iterator<StoredObject> objects = storage.listObjects(root + firstDigit);
        while (objects.hasNext()) {
            String location = objects.next().location();
            findLedgerOwner(location).ifPresent(uuid -> directories.put(uuid, locations.getLedgerDirectory(uuid)));
            int directoryEnd = location.indexOf('/', root.length());
            objects = storage.listObjects(
                    root + firstDigit,
                    Comparators.max(
                            location,
                            location.substring(0, directoryEnd < 0 ? location.length() : directoryEnd) + "/~"));
        }
        return directories;
    }

    private Optional<String> findLedgerOwner(String location) {
        if (!location.startsWith(locations.ledger())) {
            return Optional.empty();
        }
        Matcher name =
                LEDGER_OBJECT_NAME.matcher(location.substring(locations.ledger().length()));
        return name.matches() ? Optional.of(name.group(1)) : Optional.empty();
    }

    public FilePage listPage(FileRange range) {
        List<StoredObject> page = Lists.newArrayList(
                Iterators.limit(storage.listObjectsAndUploads(range.prefix(), range.startAfter()), PAGE_SIZE));
        return new FilePage(
                page.stream()
                        .flatMap(object -> describeFile(range, object).stream())
                        .toList(),
                page.size() < PAGE_SIZE
                        ? List.of()
                        : splitRemainder(range, page.get(page.size() - 1).location()));
    }

    /**
     * Our files are spread over subdirectories that are named by two hexadecimal digits. The rest of the directory that
     * filled a page is split by the first digit, and a part that fills a page again by the second.
     */
    private List<FileRange> splitRemainder(FileRange range, String lastLocation) {
        int digitsIndex = lastLocation.lastIndexOf('/') - 2;
        int splitIndex = Math.max(digitsIndex, range.prefix().length());
        if (TableLocations.parseFileName(lastLocation).isEmpty() || splitIndex > digitsIndex + 1) {
            return List.of(new FileRange(range.prefix(), lastLocation));
        }
        String parent = lastLocation.substring(0, splitIndex);
        List<FileRange> ranges = new ArrayList<>();
        for (int digit = Character.digit(lastLocation.charAt(splitIndex), 16); digit < 16; digit++) {
            String prefix = parent + Character.forDigit(digit, 16);
            ranges.add(new FileRange(prefix, lastLocation.startsWith(prefix) ? lastLocation : ""));
        }
        if (!parent.equals(range.prefix())) {
            ranges.add(new FileRange(range.prefix(), parent + "g"));
        }
        return ranges;
    }

    /** Omits a staged file without a table UUID in its location, whose owner only its manifest can prove. */
    private Optional<StoredFile> describeFile(FileRange range, StoredObject object) {
        String location = object.location();
        if (ObjectStorage.isTemporaryFile(location) && location.contains(locations.tableUuid())) {
            return Optional.of(new StoredFile(
                    location, object.modifiedAt(), locations.tableUuid(), new StoredFile.TemporaryFile()));
        }
        Optional<String> jobUuid = findLedgerOwner(location);
        if (jobUuid.isPresent()) {
            // After a restore to before a job's submission, its record is the only proof that the table lacks saved
            // rows.
            return location.startsWith(DELETED_JOB_PREFIX, location.lastIndexOf('/') + 1)
                    ? Optional.empty()
                    : Optional.of(new StoredFile(
                            location,
                            object.modifiedAt(),
                            locations.tableUuid(),
                            new StoredFile.LedgerFile(jobUuid.get())));
        }
        if (location.lastIndexOf('/') == range.prefix().length() - 2 && location.endsWith(".json")) {
            return StoredFile.MetadataFile.parseLocation(location)
                    .map(kind -> new StoredFile(location, object.modifiedAt(), "", kind));
        }
        return TableLocations.parseFileName(location)
                .filter(name -> !name.tableUuid().isEmpty() || location.endsWith(".avro"))
                .map(name -> new StoredFile(location, object.modifiedAt(), name.tableUuid(), name.kind()));
    }
}
