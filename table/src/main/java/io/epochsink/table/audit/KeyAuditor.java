package io.epochsink.table.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.KeyFile;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeySection;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.LedgerEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Checks the deduplication windows of one ledger entry: their key files are intact and complete, and no key of a window has two rows.
 * It shares no logic with the writers.
 */
final class KeyAuditor {
    private final ObjectStorage storage;
    private final LedgerEntry entry;
    private final Map<Integer, TreeMap<Long, ByteString>> digestsBySlice = new HashMap<>();

    KeyAuditor(ObjectStorage storage, LedgerEntry entry) {
        this.storage = storage;
        this.entry = entry;
    }

    /** Throws {@link DiscrepancyException} for the first problem. */
    void auditKeys(Executor executor) {
        Set<KeyFileReference> visited = new HashSet<>();
        List<KeyFileReference> pending = entry.getKeyHistoriesList().stream()
                .filter(KeyHistory::hasLastFile)
                .map(KeyHistory::getLastFile)
                .toList();
        while (!pending.isEmpty()) {
            Map<KeyFileReference, CompletableFuture<KeyFile>> reads = new LinkedHashMap<>();
            for (KeyFileReference file : pending) {
                if (visited.add(file)) {
                    reads.put(file, CompletableFuture.supplyAsync(() -> readFile(file), executor));
                }
            }
            pending = reads.entrySet().stream()
                    .flatMap(read -> addFile(read.getKey(), awaitFile(read.getValue())).stream())
                    .toList();
        }
        for (int slice = 0; slice < entry.getKeyHistoriesCount(); slice++) {
            checkWindow(slice);
        }
    }

    /** Returns the earlier files of the windows. */
    private List<KeyFileReference> addFile(KeyFileReference reference, KeyFile file) {
        List<KeyFileReference> earlierFiles = new ArrayList<>();
        for (KeySection section : file.getSectionsList()) {
            if (isInWindow(section.getSlice(), reference)) {
                digestsBySlice
                        .computeIfAbsent(section.getSlice(), slice -> new TreeMap<>())
                        .put(section.getStartIndex(), section.getDigests());
                section.getEarlierFilesList().stream()
                        .filter(earlier -> isInWindow(section.getSlice(), earlier))
                        .forEach(earlierFiles::add);
            }
        }
        return earlierFiles;
    }

    private boolean isInWindow(int slice, KeyFileReference file) {
        return slice < entry.getKeyHistoriesCount()
                && entry.getKeyHistories(slice).hasLastFile()
                && file.getEpoch() >= entry.getKeyHistories(slice).getFirstEpoch();
    }

    private void checkWindow(int slice) {
        KeyHistory history = entry.getKeyHistories(slice);
        Set<UUID> keys = new HashSet<>();
        digestsBySlice.getOrDefault(slice, new TreeMap<>()).forEach((startIndex, digests) -> {
            ByteBuffer bytes = digests.asReadOnlyByteBuffer();
            for (long index = startIndex; bytes.hasRemaining(); index++) {
                UUID key = new UUID(bytes.getLong(), bytes.getLong());
                if (index >= history.getFirstIndex() && !keys.add(key)) {
                    throw createDiscrepancy("two rows in the deduplication window of slice " + slice + " have one key");
                }
            }
        });
        if (keys.size() != history.getEndIndex() - history.getFirstIndex()) {
            throw createDiscrepancy("the key files of slice %d have %d keys of its window, expected %d"
                    .formatted(slice, keys.size(), history.getEndIndex() - history.getFirstIndex()));
        }
    }

    private KeyFile readFile(KeyFileReference file) {
        String location = entry.getKeyDirectory() + KeyFileNames.formatName(file);
        try {
            byte[] content = storage.getObject(location);
            if (KeyFileNames.computeChecksum(content) != file.getChecksum()) {
                throw createDiscrepancy("key file " + location + " does not match its checksum");
            }
            return KeyFile.parseFrom(content);
        } catch (NotFoundException | InvalidProtocolBufferException e) {
            throw createDiscrepancy("key file " + location + " is missing or invalid");
        }
    }

    private static KeyFile awaitFile(CompletableFuture<KeyFile> read) {
        try {
            return read.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private DiscrepancyException createDiscrepancy(String problem) {
        return new DiscrepancyException("job %s, epoch %d: %s".formatted(entry.getJob(), entry.getEpoch(), problem));
    }
}
