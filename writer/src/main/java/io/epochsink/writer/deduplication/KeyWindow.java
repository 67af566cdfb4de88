package io.epochsink.writer.deduplication;

import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.Deduplication;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeySection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The keys of one slice, as a cache of its key files. One staging at a time changes it in place, after rewinding it to the {@link
 * KeyHistory} at which that staging starts. So a repeated or speculative staging never sees the keys of its own records.
 */
final class KeyWindow {
    /** A rewind to before these states loads the keys again. */
    private static final int MAX_MARK_COUNT = 4;

    /** The part of the keys that is in one file. */
    record Segment(KeyFileReference file, long endIndex) {}

    /** A state to which the window can be rewound. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Mark(KeyHistory history, long[] openTimes) {}

    private final DigestIndex digests;
    private final WindowClock clock;
    private final List<Segment> segments;
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long firstIndex;

    /** Later stagings have higher numbers. */
    private long stagingNumber;

    KeyWindow(KeyHistory history, DigestIndex digests, WindowClock clock, List<Segment> segments, long[] openTimes) {
        this.digests = digests;
        this.clock = clock;
        this.segments = new ArrayList<>(segments);
        firstIndex = history.getFirstIndex();
        marks.add(new Mark(history, openTimes));
        digests.rebuildBuckets();
    }

    static KeyWindow createEmpty() {
        return new KeyWindow(
                KeyHistory.getDefaultInstance(),
                new DigestIndex(0, 0),
                new WindowClock(0, List.of()),
                List.of(),
                new long[0]);
    }

    /** Includes one block for the fixed cost of a slice. */
    synchronized long countKeys() {
        return digests.getEndIndex() - firstIndex + DigestIndex.BLOCK_SIZE;
    }

    /** Rewinds to {@code start}, and excludes earlier stagings. Returns false if the window lacks that state. */
    synchronized boolean tryStartStaging(long number, KeyHistory start) {
        if (number < stagingNumber) {
            throw new StaleKeysException();
        }
        if (marks.stream().noneMatch(mark -> mark.history().equals(start))) {
            return false;
        }
        stagingNumber = number;
        while (!marks.getLast().history().equals(start)) {
            marks.removeLast();
        }
        firstIndex = start.getFirstIndex();
        digests.removeFrom(start.getEndIndex());
        clock.rewindTo(start.getEndIndex(), marks.getLast().openTimes());
        segments.subList(countSegmentsBefore(start.getEndIndex()), segments.size())
                .clear();
        return true;
    }

    synchronized boolean containsKey(long number, int[] digest) {
        checkStaging(number);
        return digests.containsDigest(digest, firstIndex);
    }

    synchronized void addKey(long number, int[] digest, long unixMillis, Deduplication settings) {
        checkStaging(number);
        boolean closesBlock = clock.addTime(digests.getEndIndex(), unixMillis);
        digests.appendDigest(digest);
        if (settings.hasWindowRecordCount()) {
            firstIndex = Math.max(firstIndex, digests.getEndIndex() - settings.getWindowRecordCount());
        } else if (closesBlock) {
            firstIndex = clock.advanceWindow(firstIndex, settings.getWindowMs());
        }
    }

    /** Returns the keys that the staging has added, if there are any. */
    synchronized Optional<KeySection> exportSection(long number, int slice) {
        checkStaging(number);
        long startIndex = marks.getLast().history().getEndIndex();
        if (digests.getEndIndex() == startIndex) {
            return Optional.empty();
        }
        KeySection.Builder section = KeySection.newBuilder()
                .setSlice(slice)
                .setStartIndex(startIndex)
                .setDigests(digests.exportDigests(startIndex))
                .addAllClosedBlocks(clock.listBlocksClosedFrom(startIndex));
        int liveCount = segments.size() - countSegmentsBefore(firstIndex);
        for (int distance = 1, step = 1; distance <= liveCount; distance += step) {
            section.addEarlierFiles(segments.get(segments.size() - distance).file());
            step = distance == 4 * step ? distance : step;
        }
        long previousMillis = 0;
        for (long unixMillis : clock.copyOpenTimes(digests.getEndIndex())) {
            section.addOpenTimeDeltas(unixMillis - previousMillis);
            previousMillis = unixMillis;
        }
        return Optional.of(section.build());
    }

    /** Returns the state after the staging, whose exported section is in {@code file}. */
    synchronized KeyHistory finishStaging(long number, KeyFileReference file) {
        checkStaging(number);
        segments.add(new Segment(file, digests.getEndIndex()));
        KeyHistory history = KeyHistory.newBuilder()
                .setLastFile(file)
                .setFirstEpoch(
                        segments.get(countSegmentsBefore(firstIndex)).file().getEpoch())
                .setFirstIndex(firstIndex)
                .setEndIndex(digests.getEndIndex())
                .build();
        marks.addLast(new Mark(history, clock.copyOpenTimes(digests.getEndIndex())));
        if (marks.size() > MAX_MARK_COUNT) {
            marks.removeFirst();
            long retainedIndex = marks.getFirst().history().getFirstIndex();
            digests.removeBefore(retainedIndex);
            clock.removeBefore(retainedIndex);
            segments.subList(0, countSegmentsBefore(retainedIndex)).clear();
        }
        return history;
    }

    /** Counts the segments whose keys are all below {@code index}. */
    private int countSegmentsBefore(long index) {
        int position = Collections.binarySearch(Lists.transform(segments, Segment::endIndex), index);
        return position >= 0 ? position + 1 : -position - 1;
    }

    private void checkStaging(long number) {
        if (number != stagingNumber) {
            throw new StaleKeysException();
        }
    }
}
