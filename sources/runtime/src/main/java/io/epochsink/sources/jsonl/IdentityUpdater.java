package io.epochsink.sources.jsonl;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a slice a new identity if its file's first bytes have changed but the lines that were read have not. That follows
 * the repair of a line that was not saved, or the compression of a longer version of a gzip file.
 */
final class IdentityUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(IdentityUpdater.class);

    private final Path path;
    private final Writer writer;
    private final SliceWriter slice;
    private final Supplier<List<Slice>> jobSlices;
    private final IndexCache indexCache;
    private boolean hasVerifiedPosition;
    private Optional<String> requestedIdentity = Optional.empty();

    IdentityUpdater(
            Path path, Writer writer, SliceWriter slice, Supplier<List<Slice>> jobSlices, IndexCache indexCache) {
        this.indexCache = indexCache;
        this.path = path;
        this.writer = writer;
        this.slice = slice;
        this.jobSlices = jobSlices;
    }

    /** The slice cannot be read before a round has assigned it with its new identity. */
    static final class PendingIdentityException extends IOException {
        private static final long serialVersionUID = 1L;

        PendingIdentityException() {
            super("its first bytes have changed, and the coordinators have not recorded that yet");
        }
    }

    boolean hasVerifiedPosition() {
        return hasVerifiedPosition;
    }

    /** Takes a {@code file} that has the slice's content before its next offset. It returns only if the identity matches too. */
    void onPositionVerified(FileChannel file) throws IOException {
        hasVerifiedPosition = true;
        requestedIdentity = Optional.empty();
        if (!FileIdentity.hasIdentity(file, slice.getIdentity())) {
            checkDistinct();
            LOG.warn(
                    "File {} has changed, but not before offset {}; reading continues there",
                    path,
                    slice.getNextOffset());
            requestedIdentity = FileIdentity.computeIdentity(file);
            repeatRequest();
            throw new PendingIdentityException();
        }
    }

    void repeatRequest() {
        requestedIdentity.ifPresent(identity -> writer.changeIdentity(slice, identity));
    }

    private void checkDistinct() throws IOException {
        List<Slice> slices = jobSlices.get();
        Optional<Path> original;
        try (IndexCache.Lease lease = indexCache.leaseIndex(this, slices.size())) {
            for (Slice other : slices) {
                if (!other.getName().equals(slice.getName())) {
                    lease.index.addIfDistinct(path.resolveSibling(other.getName()));
                }
            }
            original = lease.index.addIfDistinct(path);
        }
        if (original.isPresent()) {
            throw new SourceException("File " + path + " was replaced by a copy of "
                    + original.get().getFileName());
        }
    }
}
