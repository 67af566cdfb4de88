package io.epochsink.table.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.LedgerEntry;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTrimmingTest {
    @Test
    void keepsTheFilesOfIdleSlicesAndOfEveryRetainedEpoch(@TempDir Path root) {
        try (ObjectStorage storage = ObjectStorage.create(Map.of())) {
            Ledger ledger = new Ledger(storage, root + "/");
            String keyDirectory = root + "/" + KeyFileNames.DIRECTORY;
            EntryReference head = EntryReference.getDefaultInstance();
            for (long epoch = 1; epoch <= 10; epoch++) {
                // Slice 0 has rows only in the epochs 2 and 3. The window of slice 1 has the last three epochs.
                byte[] content = Ledger.encodeEntry(LedgerEntry.newBuilder()
                        .setFormatVersion(1)
                        .setEpoch(epoch)
                        .setPreviousDigest(head.getDigest())
                        .setKeyDirectory(keyDirectory)
                        .addKeyHistories(
                                epoch < 2 ? KeyHistory.getDefaultInstance() : createHistory(2, Math.min(epoch, 3)))
                        .addKeyHistories(createHistory(Math.max(1, epoch - 2), epoch))
                        .build());
                head = Ledger.createReference(epoch, Ledger.computeDigest(content));
                storage.putObject(ledger.getEntryLocation(head), content);
                storage.putObject(
                        keyDirectory
                                + KeyFileNames.formatName(
                                        createHistory(epoch, epoch).getLastFile()),
                        new byte[1]);
            }

            ledger.trimKeyFiles(head, 8);

            assertThat(Streams.stream(storage.listObjects(keyDirectory))
                            .map(file ->
                                    KeyFileNames.parseEpoch(file.location()).orElseThrow()))
                    .containsExactly(2L, 3L, 6L, 7L, 8L, 9L, 10L);
            assertThat(ledger.listEpochsAbove(8)).containsExactly(10L, 9L);
        }
    }

    private static KeyHistory createHistory(long firstEpoch, long lastEpoch) {
        return KeyHistory.newBuilder()
                .setFirstEpoch(firstEpoch)
                .setLastFile(KeyFileReference.newBuilder().setEpoch(lastEpoch))
                .build();
    }
}
