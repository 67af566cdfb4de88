package io.epochsink.sources.jsonl;

import com.google.common.util.concurrent.RateLimiter;
import io.epochsink.sources.options.FileFingerprintLayout;
import io.epochsink.sources.spi.SourceException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Compares all that was read of an uncompressed file with its present content, in passes of many batches. A mismatch is a
 * {@link SourceException}. See journal/bug-edit-in-the-middle-of-a-file.md.
 */
final class ContentVerifier {
    /** Limits the background passes of all files of one job in one process. */
    static final int MAX_BYTES_PER_SECOND = 32 << 20;
    /** The pause after a pass keeps the average rate of one growing file below this. */
    private static final int MEAN_BYTES_PER_SECOND = 1 << 20;

    private static final int BATCH_BYTES = 1 << 20;

    /** {@code fingerprint} is the full one that {@code position} had at {@code endOffset}. */
    private record Pass(
            FileVersion version,
            FilePosition position,
            long endOffset,
            long fingerprint,
            boolean hasBlockSum,
            SuffixChecksum checksum) {}

    private final Path path;
    private final RateLimiter rateLimiter;
    private final Duration minPause;
    private @Nullable Pass currentPass;
    private @Nullable FileVersion verifiedVersion;
    private long nextPassNanos = System.nanoTime();

    ContentVerifier(Path path, RateLimiter rateLimiter, Duration minPause) {
        this.path = path;
        this.rateLimiter = rateLimiter;
        this.minPause = minPause;
    }

    void cancelPass() {
        currentPass = null;
    }

    /** Verifies one batch if a pass is running or due, and the rate limit allows it. */
    void verifyBatchIfDue(FilePosition position, FileVersion version) throws IOException {
        if (verifiedVersion == null && position.getOffset() < FilePosition.MIN_SUMMED_OFFSET) {
            // FilePosition.loadPosition has just compared all of it.
            finishPass(version, position.getOffset());
        }
        boolean isDue =
                currentPass != null || (!version.equals(verifiedVersion) && System.nanoTime() - nextPassNanos >= 0);
        if (isDue && rateLimiter.tryAcquire((int) Math.min(BATCH_BYTES, position.getOffset() + 1))) {
            try (FileChannel file = FileChannel.open(path)) {
                verifyBatch(file, position, version);
            }
        }
    }

    /** Starts or continues a pass, and returns whether it has ended with a match. */
    boolean verifyBatch(FileChannel file, FilePosition position, FileVersion version) throws IOException {
        Pass pass = currentPass != null
                ? currentPass
                : new Pass(
                        version,
                        position,
                        position.getOffset(),
                        position.getFullFingerprint(),
                        position.hasBlockSum(),
                        SuffixChecksum.readChecksum(file, 0, FilePosition.SAVED_BLOCK_BYTES));
        currentPass = null;
        SuffixChecksum checksum = pass.checksum;
        if (!checksum.addRange(file, Math.min(pass.endOffset, checksum.getOffset() + BATCH_BYTES))) {
            throw new IOException("it was truncated during a read");
        }
        if (checksum.getOffset() < pass.endOffset) {
            currentPass = pass;
            return false;
        }
        if (!pass.hasBlockSum) {
            // The offset was saved without a sum, so the present content is the reference from now on.
            pass.position.setEarlierBlockSum(checksum.getBlockSum()
                    - FileFingerprintLayout.findBlockSum(pass.fingerprint).orElseThrow());
        } else if (pass.fingerprint
                != FileFingerprintLayout.addBlockSum(checksum.getFingerprint(), checksum.getBlockSum())) {
            throw FilePosition.createReplacementError(path, pass.endOffset);
        }
        finishPass(pass.version, pass.endOffset);
        return true;
    }

    private void finishPass(FileVersion version, long byteCount) {
        verifiedVersion = version;
        nextPassNanos = System.nanoTime()
                + minPause.plusSeconds(byteCount / MEAN_BYTES_PER_SECOND).toNanos();
    }
}
