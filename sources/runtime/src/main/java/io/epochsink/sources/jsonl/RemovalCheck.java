package io.epochsink.sources.jsonl;

import com.google.common.io.Closeables;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.FileRemoval;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a file that has left its directory had only saved lines, and has the coordinators record that. Lines can
 * be appended between the last poll and the removal, so the proof is the size of a descriptor that stays open. See
 * journal/bug-removed-file-stops-job.md.
 */
final class RemovalCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RemovalCheck.class);
    private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);

    private final Path path;
    private final Writer writer;
    private final SliceWriter slice;
    private final FileFollower.Context context;

    private @Nullable FileChannel descriptor;
    /** The latest version that was read to its end. {@link #descriptor} is of its inode. */
    private @Nullable FileVersion readVersion;
    /** Whether {@link #readVersion} is the latest one that a poll has seen. */
    private boolean isReadToEnd;

    private boolean hasSeenFile;
    private @Nullable FileRemoval verifiedRemoval;
    private long nextRequestNanos = System.nanoTime();

    RemovalCheck(Path path, Writer writer, SliceWriter slice, FileFollower.Context context) {
        this.path = path;
        this.writer = writer;
        this.slice = slice;
        this.context = context;
    }

    /** Takes each version that a poll finds. A file that has returned can grow again, so its removal is withdrawn. */
    void recordPoll(FileVersion version) {
        hasSeenFile = true;
        verifiedRemoval = null;
        isReadToEnd &= version.equals(readVersion);
        requestRecord(FileRemoval.getDefaultInstance());
    }

    /** Takes that all content of {@code version} is appended. */
    void recordEnd(FileVersion version) throws IOException {
        if (isReadToEnd || !context.recordsRemovals().getAsBoolean()) {
            return;
        }
        if (readVersion == null || !Objects.equals(readVersion.key(), version.key())) {
            close();
            descriptor = context.files().descriptors.tryOpen(path, version);
        }
        readVersion = version;
        isReadToEnd = true;
    }

    /** Returns whether the file is still absent after a removal that this or an earlier owner has verified. */
    boolean isRemoved() {
        FileRemoval removal = verifiedRemoval;
        boolean isKnown = removal != null
                || (!hasSeenFile
                        && slice.getNextOffset() > 0
                        && getRecordedRemoval().getEndOffset() == slice.getNextOffset());
        if (!isKnown || path.toFile().exists()) {
            return false;
        }
        if (removal != null) {
            requestRecord(removal);
        }
        return true;
    }

    /** Returns whether the file has no name here, and no line that was not appended. */
    boolean isMissingWithoutRemainder() {
        try {
            return descriptor != null
                    && isReadToEnd
                    && descriptor.size() == Objects.requireNonNull(readVersion).size()
                    && Files.notExists(path, LinkOption.NOFOLLOW_LINKS);
        } catch (IOException e) {
            LOG.warn("Cannot read the size of the removed file {}", path, e);
            return false;
        }
    }

    /** Call it after {@link #isMissingWithoutRemainder}. If the file cannot be read, that returns false from now on. */
    void confirmIfSaved() {
        if (descriptor == null || slice.getSavedOffset() != slice.getNextOffset()) {
            return;
        }
        try (InputStream content = FileBytes.openContent(path, Channels.newInputStream(descriptor))) {
            List<Long> hashes = RemovedFiles.hashLines(content).asList();
            if (!hashes.isEmpty()) {
                verifiedRemoval = FileRemoval.newBuilder()
                        .setEndOffset(slice.getNextOffset())
                        .addAllLineHashes(hashes)
                        .build();
                LOG.info("File {} was removed after all of its lines were saved", path);
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the first lines of the removed file {}", path, e);
        } finally {
            close();
        }
    }

    void close() {
        if (descriptor != null) {
            Closeables.closeQuietly(Channels.newInputStream(descriptor));
            context.files().descriptors.releasePermit();
        }
        descriptor = null;
        readVersion = null;
        isReadToEnd = false;
    }

    private void requestRecord(FileRemoval removal) {
        if (!removal.equals(getRecordedRemoval()) && System.nanoTime() - nextRequestNanos >= 0) {
            nextRequestNanos = System.nanoTime() + REQUEST_INTERVAL.toNanos();
            writer.addListedSlices(AddSlices.newBuilder()
                    .putFileRemovals(slice.getName(), removal)
                    .build());
        }
    }

    private FileRemoval getRecordedRemoval() {
        List<Slice> slices = context.jobSlices().get();
        return slice.getSlice() < slices.size()
                ? slices.get(slice.getSlice()).getRemoval()
                : FileRemoval.getDefaultInstance();
    }
}
