package io.epochsink.sources.spi;

import com.google.common.base.Utf8;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds a source's new slices to its job. Only the process of a round's first member looks for them. */
public final class SliceDiscovery {
    /** Lists one topic or directory. It is never called concurrently. */
    public interface Scanner {
        /** Looks for the slices that {@code jobSlices} lack. An exception stops the job. */
        Scan scanSlices(List<Slice> jobSlices);

        /** Is called before each scan, and may send facts about the job's known slices through {@code writer}. */
        default void reportKnownSlices(Writer writer, Assignment assignment) {}
    }

    /**
     * The result of one scan.
     *
     * @param filePrefixes by slice name; see {@link AddSlices}
     * @param decompressedPrefixes likewise
     * @param linkTargets likewise
     * @param firstLinesHashes likewise
     * @param emptyInputs the names of the inputs that have no record of their own, and become slices once they have one
     * @param isComplete false if the scan failed, or left out input that may become a slice
     */
    public record Scan(
            List<Slice> newSlices,
            Map<String, ByteString> filePrefixes,
            Map<String, ByteString> decompressedPrefixes,
            Map<String, String> linkTargets,
            Map<String, Long> firstLinesHashes,
            Set<String> emptyInputs,
            boolean isComplete) {
        public static final Scan FAILED = new Scan(List.of(), Map.of(), false);

        public Scan(List<Slice> newSlices, Map<String, ByteString> filePrefixes, boolean isComplete) {
            this(newSlices, filePrefixes, Map.of(), Map.of(), Map.of(), Set.of(), isComplete);
        }
    }

    /** Limits the prefixes and link targets of one message, with their names. A scan needs none after the one that exceeds it. */
    public static final int MAX_FILE_DATA_BYTES = 4 << 20;

    private static final int MAX_PENDING_LISTING_COUNT = 8;

    private record Member(Writer writer, Assignment assignment) {}

    /** The source had only {@code slices} at {@code time}. See {@link Writer#markSlicesListed(Assignment, Instant, Instant)}. */
    private record Listing(Instant time, Instant timeWithoutEmptyInput, List<Slice> slices) {}

    private final List<? extends Scanner> scanners;
    private final LatestRound latestRound = new LatestRound();
    private final EmptyInputs emptyInputs = new EmptyInputs();
    /** Those with slices that the job lacks, oldest first. Without them, a source that always has a new slice never advances. */
    private final Deque<Listing> pendingListings = new ArrayDeque<>();

    private volatile @Nullable Member firstMember;
    private volatile boolean isClosed;

    public SliceDiscovery(List<? extends Scanner> scanners) {
        this.scanners = scanners;
    }

    public void onAssigned(Writer writer, Assignment assignment) {
        if (!latestRound.tryAdvance(assignment.round())) {
            return;
        }
        Member previous = firstMember;
        if (assignment.memberIndex() == 0) {
            takeListing(assignment.jobSlices())
                    .ifPresent(listing ->
                            writer.markSlicesListed(assignment, listing.time, listing.timeWithoutEmptyInput));
            firstMember = new Member(writer, assignment);
        } else if (previous != null && !previous.assignment.round().equals(assignment.round())) {
            firstMember = null;
        }
    }

    /** Discards the result or failure of a running scan, which may have used options that an update has replaced. */
    public void close() {
        isClosed = true;
    }

    /** Returns whether {@code writer} is the one for which this process looks for slices. */
    public boolean isDiscovering(Writer writer) {
        Member member = firstMember;
        return member != null && member.writer.equals(writer);
    }

    /** Adds the slices that the scanners find, or else tells the writer that the job has them all. */
    public void discoverSlices() {
        discoverSlices(Instant.now());
    }

    /** Like {@link #discoverSlices()}, for scanners that also use what was requested at {@code time}. */
    public void discoverSlices(Instant time) {
        Member member = firstMember;
        if (member == null || !member.writer.getStatistics().isMember()) {
            return;
        }
        try {
            scanSource(member, time);
        } catch (RuntimeException e) {
            if (!isClosed) {
                JobFailures.failJob(member.writer, e);
            }
        }
    }

    private void scanSource(Member member, Instant time) {
        long startNanos = System.nanoTime();
        scanners.forEach(scanner -> scanner.reportKnownSlices(member.writer, member.assignment));
        List<Slice> jobSlices = member.assignment.jobSlices();
        List<Scan> scans =
                scanners.stream().map(scanner -> scanner.scanSlices(jobSlices)).toList();
        List<Slice> newSlices =
                scans.stream().flatMap(scan -> scan.newSlices.stream()).toList();
        boolean isComplete = scans.stream().allMatch(Scan::isComplete);
        Instant timeWithoutEmptyInput = !isComplete
                ? Instant.EPOCH
                : emptyInputs.recordListing(
                        scans.stream()
                                .flatMap(scan -> scan.emptyInputs.stream())
                                .collect(Collectors.toSet()),
                        time,
                        startNanos,
                        System.nanoTime(),
                        Duration.ofMillis(
                                Integer.toUnsignedLong(member.assignment.spec().getIdleSliceTimeoutMs())));
        if (newSlices.isEmpty()) {
            if (isComplete) {
                member.writer.markSlicesListed(member.assignment, time, timeWithoutEmptyInput);
            }
            return;
        }
        List<Slice> allSlices =
                Stream.concat(jobSlices.stream(), newSlices.stream()).toList();
        SliceLists.findExceededLimit(allSlices).ifPresent(reason -> {
            throw new SourceException(reason);
        });
        if (isComplete) {
            addPendingListing(new Listing(time, timeWithoutEmptyInput, allSlices));
        }
        // A later round may have slices with which the scanners have not compared their results.
        if (!isClosed && member.equals(firstMember)) {
            member.writer.addListedSlices(createMessage(scans, member.assignment));
        }
    }

    /** The files that do not fit are left to the next round, since another job's file is recognized by its prefix. */
    private static AddSlices createMessage(List<Scan> scans, Assignment assignment) {
        AddSlices.Builder message = AddSlices.newBuilder()
                .setKnownSliceCount(assignment.jobSlices().size())
                .setSource(assignment.spec().getSource());
        long fileDataBytes = 0;
        for (Scan scan : scans) {
            for (Slice slice : scan.newSlices) {
                ByteString prefix = scan.filePrefixes.get(slice.getName());
                ByteString decompressed = scan.decompressedPrefixes.getOrDefault(slice.getName(), ByteString.EMPTY);
                String target = scan.linkTargets.getOrDefault(slice.getName(), "");
                if (prefix != null) {
                    fileDataBytes += prefix.size()
                            + decompressed.size()
                            + Utf8.encodedLength(target)
                            + 4L * slice.getNameBytes().size();
                    if (fileDataBytes > MAX_FILE_DATA_BYTES) {
                        return message.build();
                    }
                    message.putFilePrefixes(slice.getName(), prefix);
                }
                if (!decompressed.isEmpty()) {
                    message.putDecompressedPrefixes(slice.getName(), decompressed);
                }
                if (!target.isEmpty()) {
                    message.putLinkTargets(slice.getName(), target);
                }
                Long hash = scan.firstLinesHashes.get(slice.getName());
                if (hash != null) {
                    message.putFirstLinesHashes(slice.getName(), hash);
                }
                message.addSlices(slice);
            }
        }
        return message.build();
    }

    private synchronized void addPendingListing(Listing listing) {
        if (pendingListings.size() == MAX_PENDING_LISTING_COUNT) {
            pendingListings.removeLast();
        }
        pendingListings.addLast(listing);
    }

    /** Removes the pending listings that {@code jobSlices} cover, and returns the latest. */
    private synchronized Optional<Listing> takeListing(List<Slice> jobSlices) {
        Set<Slice> knownSlices = new HashSet<>(jobSlices);
        Optional<Listing> latest =
                Streams.findLast(pendingListings.stream().filter(listing -> knownSlices.containsAll(listing.slices)));
        latest.ifPresent(taken -> pendingListings.removeIf(listing -> !listing.time.isAfter(taken.time)));
        return latest;
    }
}
