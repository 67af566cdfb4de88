package io.epochsink.writer.deduplication;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.BlockTimes;
import io.epochsink.protocol.v1.KeyFile;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeySection;
import io.epochsink.writer.record.JobFailureException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Builds the windows of several slices from their key files, reading each file once. A report is accepted whole, so every section of
 * a file that one slice's history reaches is committed.
 */
final class KeyLoader {
    private final Map<Integer, PartialWindow> windowsBySlice = new TreeMap<>();
    private final Set<KeyFileReference> requestedFiles = new HashSet<>();
    private final EpochKeys.FileReader reader;

    KeyLoader(Map<Integer, KeyHistory> histories, EpochKeys.FileReader reader) {
        this.reader = reader;
        histories.forEach((slice, history) -> windowsBySlice.put(slice, new PartialWindow(slice, history)));
    }

    CompletableFuture<Map<Integer, KeyWindow>> loadWindows() {
        return readFiles(windowsBySlice.values().stream()
                        .map(window -> window.history.getLastFile())
                        .toList())
                .thenApply(ignored -> new TreeMap<>(Maps.transformValues(windowsBySlice, PartialWindow::buildWindow)));
    }

    private CompletableFuture<Void> readFiles(List<KeyFileReference> files) {
        List<KeyFileReference> newFiles = new ArrayList<>(files);
        synchronized (this) {
            newFiles.removeIf(file -> !requestedFiles.add(file));
        }
        return CompletableFuture.allOf(newFiles.stream()
                .map(file -> reader.readFile(file).thenCompose(content -> readFiles(addFile(file, content))))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the further files that the sections need. */
    private List<KeyFileReference> addFile(KeyFileReference file, byte[] content) {
        List<KeyFileReference> earlierFiles = new ArrayList<>();
        for (KeySection section : parseFile(file, content).getSectionsList()) {
            PartialWindow window = windowsBySlice.get(section.getSlice());
            if (window != null && window.coversFile(file)) {
                window.addSection(file, section);
                section.getEarlierFilesList().stream()
                        .filter(window::coversFile)
                        .forEach(earlierFiles::add);
            }
        }
        return earlierFiles;
    }

    private static KeyFile parseFile(KeyFileReference file, byte[] content) {
        KeyFile parsed;
        try {
            parsed = KeyFile.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new JobFailureException("Cannot parse key file " + KeyFileNames.formatName(file) + ": " + e);
        }
        if (parsed.getFormatVersion() != KeyFileNames.FORMAT_VERSION) {
            throw new JobFailureException("Key file %s has format_version %d, but this release reads only %d"
                    .formatted(KeyFileNames.formatName(file), parsed.getFormatVersion(), KeyFileNames.FORMAT_VERSION));
        }
        return parsed;
    }

    private static final class PartialWindow {
        private record Part(KeyWindow.Segment segment, List<BlockTimes> closedBlocks) {}

        final KeyHistory history;

        private final int slice;
        private final DigestIndex digests;
        private final Map<Long, Part> partsByStartIndex = new TreeMap<>();
        private long[] openTimes = new long[0];

        PartialWindow(int slice, KeyHistory history) {
            this.slice = slice;
            this.history = history;
            digests = new DigestIndex(history.getFirstIndex(), history.getEndIndex());
        }

        boolean coversFile(KeyFileReference file) {
            return file.getEpoch() >= history.getFirstEpoch()
                    && file.getEpoch() <= history.getLastFile().getEpoch();
        }

        synchronized void addSection(KeyFileReference file, KeySection section) {
            long endIndex = section.getStartIndex() + section.getDigests().size() / KeyFileNames.DIGEST_BYTES;
            digests.importDigests(section.getStartIndex(), section.getDigests());
            partsByStartIndex.put(
                    section.getStartIndex(),
                    new Part(new KeyWindow.Segment(file, endIndex), section.getClosedBlocksList()));
            if (file.equals(history.getLastFile())) {
                openTimes = Longs.toArray(section.getOpenTimeDeltasList());
                for (int index = 1; index < openTimes.length; index++) {
                    openTimes[index] += openTimes[index - 1];
                }
            }
        }

        synchronized KeyWindow buildWindow() {
            long startIndex = partsByStartIndex.keySet().stream().reduce(history.getFirstIndex(), Math::min);
            long nextIndex = startIndex;
            List<KeyWindow.Segment> segments = new ArrayList<>();
            List<BlockTimes> closedBlocks = new ArrayList<>();
            for (Part part = partsByStartIndex.remove(nextIndex);
                    part != null;
                    part = partsByStartIndex.remove(nextIndex)) {
                segments.add(part.segment());
                closedBlocks.addAll(part.closedBlocks());
                nextIndex = part.segment().endIndex();
            }
            if (nextIndex != history.getEndIndex() || !partsByStartIndex.isEmpty()) {
                throw new JobFailureException("The key files of slice %d end at index %d, expected %d"
                        .formatted(slice, nextIndex, history.getEndIndex()));
            }
            return new KeyWindow(history, digests, new WindowClock(startIndex, closedBlocks), segments, openTimes);
        }
    }
}
