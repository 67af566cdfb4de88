package io.epochsink.replay;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.deadletter.DeadLetterLedger;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.ScanFileIO;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.NotFoundException;

/** The 64-bit hashes of the dead letters that writers have staged for one epoch. A position is a slice and an offset. */
final class StagedDeadLetters {
    private final long[] positionHashes;
    private final long[] contentHashes;

    /** Indexes of {@link #positionHashes}. */
    private final BitSet foundIndexes = new BitSet(0);

    private StagedDeadLetters(LongStream positionHashes, LongStream contentHashes) {
        this.positionHashes = positionHashes.sorted().toArray();
        this.contentHashes = contentHashes.sorted().toArray();
    }

    /** Reads those in {@code partition}. Returns nothing if the epoch's files were deleted after their publication. */
    static Optional<StagedDeadLetters> readEpoch(
            ObjectStorage storage, DeadLetterLedger.Epoch epoch, OffsetPartition partition) {
        LongStream.Builder positionHashes = LongStream.builder();
        LongStream.Builder contentHashes = LongStream.builder();
        try {
            Manifests.forEachDataFile(
                    epoch.manifest().getManifest(),
                    new ObjectStorageFileIO(storage),
                    // Dead letters are staged under spec 0, which the table may no longer have.
                    Map.of(0, PartitionSpec.unpartitioned()),
                    file -> DeadLetter.readFile(new ScanFileIO(storage).newInputFile(file.location()), letter -> {
                        if (partition.containsOffset(letter.slice(), letter.offset())) {
                            positionHashes.add(hashPosition(letter).hash().asLong());
                            contentHashes.add(hashContent(letter));
                        }
                    }));
        } catch (NotFoundException e) {
            return Optional.empty();
        }
        return Optional.of(new StagedDeadLetters(positionHashes.build(), contentHashes.build()));
    }

    /** Returns whether a staged dead letter has the position, the value and the reason of {@code letter}. */
    boolean containsContent(DeadLetter letter) {
        return Arrays.binarySearch(contentHashes, hashContent(letter)) >= 0;
    }

    boolean containsPosition(DeadLetter letter) {
        return findPositionIndex(letter) >= 0;
    }

    /** Takes a row of the dead-letter table, for {@link #isFoundAtPosition}. */
    void recordRow(DeadLetter row) {
        if (containsContent(row)) {
            foundIndexes.set(findPositionIndex(row));
        }
    }

    /** Returns whether {@link #recordRow} has received the staged dead letter that has the position of {@code letter}. */
    boolean isFoundAtPosition(DeadLetter letter) {
        return foundIndexes.get(findPositionIndex(letter));
    }

    private int findPositionIndex(DeadLetter letter) {
        return Arrays.binarySearch(positionHashes, hashPosition(letter).hash().asLong());
    }

    private static Hasher hashPosition(DeadLetter letter) {
        return Hashing.sha256()
                .newHasher()
                .putLong(letter.offset())
                .putInt(letter.slice().length())
                .putUnencodedChars(letter.slice());
    }

    private static long hashContent(DeadLetter letter) {
        return hashPosition(letter)
                .putInt(letter.value().remaining())
                .putBytes(letter.value().duplicate())
                .putUnencodedChars(letter.reason())
                .hash()
                .asLong();
    }
}
