package io.epochsink.writer.deduplication;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Deduplication;
import io.epochsink.protocol.v1.KeyFile;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeySection;
import io.epochsink.protocol.v1.KeyUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication of one staging of one epoch. It is thread-safe, provided that one thread at a time has a slice. Methods throw
 * {@link StaleKeysException} once a later staging has taken a slice.
 */
public final class EpochKeys {
    /** Reads a key file, and retries until it has the bytes that {@code file} names. */
    public interface FileReader {
        CompletableFuture<byte[]> readFile(KeyFileReference file);
    }

    /** {@code content} must be stored under {@code name} before {@code updates} are reported. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record EncodedKeys(String name, byte[] content, List<KeyUpdate> updates) {}

    /** The keys of one slice. A digest has four ints. */
    public final class SliceKeys {
        private final KeyWindow window;
        private final KeyHistory start;
        private final Deduplication settings;

        private SliceKeys(KeyWindow window, KeyHistory start, Deduplication settings) {
            this.window = window;
            this.start = start;
            this.settings = settings;
        }

        public boolean containsKey(int[] digest) {
            return window.containsKey(number, digest);
        }

        /** Is called once the record is a row of the epoch. */
        public void addKey(int[] digest, long sourceUnixMillis) {
            window.addKey(number, digest, sourceUnixMillis, settings);
        }
    }

    private final KeyWindows cache;
    private final long number;
    private final Map<Integer, SliceKeys> keysBySlice = new TreeMap<>();

    EpochKeys(KeyWindows cache, long number) {
        this.cache = cache;
        this.number = number;
    }

    /** Loads the keys of {@link KeyPositions#slicesWithRecords} that are not in memory. */
    public synchronized CompletableFuture<Void> loadKeys(Align align, KeyPositions positions, FileReader reader) {
        Map<Integer, KeyHistory> missing = new TreeMap<>();
        for (int slice : positions.slicesWithRecords()) {
            if (findKeys(align, positions, slice) == null) {
                missing.put(slice, positions.getHistory(slice));
            }
        }
        if (missing.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        cache.enforceLimit(
                align,
                listWindows(),
                missing.values().stream()
                        .mapToLong(history -> history.getEndIndex() - history.getFirstIndex())
                        .sum());
        return new KeyLoader(missing, reader)
                .loadWindows()
                .thenAccept(windows -> addWindows(align, positions, windows));
    }

    public synchronized SliceKeys getKeys(Align align, KeyPositions positions, int slice) {
        SliceKeys keys = findKeys(align, positions, slice);
        if (keys == null) {
            throw new StaleKeysException();
        }
        return keys;
    }

    /** Ends the staging. Returns nothing if it has added no key. */
    public synchronized Optional<EncodedKeys> encodeKeys(Align align, long epoch) {
        KeyFile.Builder file = KeyFile.newBuilder().setFormatVersion(KeyFileNames.FORMAT_VERSION);
        keysBySlice.forEach(
                (slice, keys) -> keys.window.exportSection(number, slice).ifPresent(file::addSections));
        if (file.getSectionsCount() == 0) {
            return Optional.empty();
        }
        cache.enforceLimit(align, listWindows(), 0);
        byte[] content = file.build().toByteArray();
        KeyFileReference reference = KeyFileReference.newBuilder()
                .setEpoch(epoch)
                .setChecksum(KeyFileNames.computeChecksum(content))
                .build();
        List<KeyUpdate> updates = new ArrayList<>();
        for (KeySection section : file.getSectionsList()) {
            SliceKeys keys = Objects.requireNonNull(keysBySlice.get(section.getSlice()));
            updates.add(KeyUpdate.newBuilder()
                    .setSlice(section.getSlice())
                    .setPrevious(keys.start)
                    .setCurrent(keys.window.finishStaging(number, reference))
                    .build());
        }
        return Optional.of(new EncodedKeys(KeyFileNames.formatName(reference), content, updates));
    }

    private synchronized void addWindows(Align align, KeyPositions positions, Map<Integer, KeyWindow> windows) {
        windows.forEach((slice, window) -> addWindow(align, slice, window, positions.getHistory(slice)));
    }

    private void addWindow(Align align, int slice, KeyWindow window, KeyHistory start) {
        checkState(window.tryStartStaging(number, start), "The new window of slice %s lacks its start", slice);
        cache.putWindow(align, slice, window);
        keysBySlice.put(slice, new SliceKeys(window, start, align.getSpec().getDeduplication()));
    }

    private @Nullable SliceKeys findKeys(Align align, KeyPositions positions, int slice) {
        KeyHistory start = positions.getHistory(slice);
        SliceKeys started = keysBySlice.get(slice);
        if (started != null) {
            checkState(started.start.equals(start), "The parts of an epoch start at different keys of slice %s", slice);
            return started;
        }
        KeyWindow window = cache.findWindow(align, slice);
        if (window != null && window.tryStartStaging(number, start)) {
            keysBySlice.put(slice, new SliceKeys(window, start, align.getSpec().getDeduplication()));
        } else if (start.getEndIndex() == 0) {
            addWindow(align, slice, KeyWindow.createEmpty(), start);
        }
        return keysBySlice.get(slice);
    }

    private List<KeyWindow> listWindows() {
        return keysBySlice.values().stream().map(keys -> keys.window).toList();
    }
}
