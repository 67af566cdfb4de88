package io.epochsink.table.history;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.LogSegment;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * The objects of one table's commit log. Methods block.
 *
 * <p>Each name starts with the time of its segment, which rises along the log. The name of a segment is {@code
 * TIME-PREVIOUS_TIME-DIGEST.segment}, so a listing suffices to trim the log.
 *
 * @param location without a trailing slash
 */
public record LogDirectory(ObjectStorage storage, String location) {
    private static final Pattern NAME = Pattern.compile("/(\\d{15})-(?:(\\d{15})-[0-9a-f]{64}\\.segment|[^/]+)$");

    public static LogDirectory open(ObjectStorage storage, TableMetadata table) {
        return new LogDirectory(storage, TableLocations.readFrom(table).ledger() + "/commit-log");
    }

    /** Returns the time in the name of an object of the log, in Unix milliseconds; 0 for any other location. */
    public static long parseTime(String objectLocation) {
        Matcher name = NAME.matcher(objectLocation);
        return name.find() ? Long.parseLong(name.group(1)) : 0;
    }

    /** Throws {@link DamagedFileException} unless the content has the digest in {@code segmentLocation}. */
    public LogSegment readSegment(String segmentLocation) {
        byte[] content = storage.getObject(segmentLocation);
        if (!segmentLocation.endsWith(computeSuffix(content))) {
            throw new DamagedFileException(segmentLocation, content, "it does not match the digest in its name");
        }
        return StoredMessages.parseMessage(
                segmentLocation, ByteString.copyFrom(content), LogSegment.parser(), LogSegment::getFormatVersion);
    }

    /** Throws {@link DamagedFileException} if the list lacks files that {@code snapshot} counts. */
    public List<ManifestInfo> readManifests(LogSnapshot snapshot) {
        String list = snapshot.getManifestList();
        List<ManifestInfo> manifests = ManifestLists.parseList(list, storage.getObject(list));
        long fileCount =
                manifests.stream().mapToLong(ManifestCounts::countLiveFiles).sum();
        long expectedCount = Long.parseLong(snapshot.getSummaryOrThrow(SnapshotSummary.TOTAL_DATA_FILES_PROP))
                + Long.parseLong(snapshot.getSummaryOrThrow(SnapshotSummary.TOTAL_DELETE_FILES_PROP));
        if (fileCount != expectedCount) {
            throw new DamagedFileException(list, "it has %d files, expected %d".formatted(fileCount, expectedCount));
        }
        return manifests;
    }

    /** Also returns segments that a deposed committer stored, which are not part of the log. */
    public List<String> listSegments() {
        return listObjects().stream().filter(name -> name.endsWith(".segment")).toList();
    }

    /** Returns the start of the locations of all objects of a segment. */
    String getPrefix(long segmentMillis) {
        return getSegmentDirectory() + formatTime(segmentMillis) + "-";
    }

    /** Returns the segment's location. */
    String writeSegment(long segmentMillis, LogSegment segment) {
        byte[] content = segment.toByteArray();
        String segmentLocation = getPrefix(segmentMillis)
                + formatTime(parseTime(segment.getPreviousLocation()))
                + computeSuffix(content);
        storage.putObject(segmentLocation, content);
        return segmentLocation;
    }

    /** Keeps the objects of {@code head}, of each segment from {@code cutoffMillis} on, and of its predecessor. */
    int trimSegments(LogHead head, long cutoffMillis) {
        List<String> locations = listObjects();
        long floorMillis = Math.min(parseTime(head.location()), cutoffMillis);
        for (String object : locations) {
            Matcher name = NAME.matcher(object);
            if (name.find() && name.group(2) != null && parseTime(object) >= cutoffMillis) {
                long previousMillis = Long.parseLong(name.group(2));
                floorMillis = previousMillis == 0 ? floorMillis : Math.min(floorMillis, previousMillis);
            }
        }
        long firstRetainedMillis = floorMillis;
        List<String> expired = locations.stream()
                .filter(object -> parseTime(object) > 0 && parseTime(object) < firstRetainedMillis)
                .toList();
        storage.deleteObjects(expired);
        return expired.size();
    }

    private List<String> listObjects() {
        return Streams.stream(storage.listObjectsAndUploads(getSegmentDirectory(), ""))
                .map(StoredObject::location)
                .toList();
    }

    private String getSegmentDirectory() {
        return location + "/segments/";
    }

    private static String formatTime(long unixMillis) {
        return String.format(Locale.ROOT, "%015d", unixMillis);
    }

    private static String computeSuffix(byte[] content) {
        return "-" + Hashing.sha256().hashBytes(content) + ".segment";
    }
}
