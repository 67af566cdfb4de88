package io.epochsink.sources.jsonl;

import io.epochsink.sources.spi.GracePeriod;
import io.epochsink.sources.spi.PolledSlices;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.SliceWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one file as it grows, and checks before each batch that it is still the file that was read so far. The file
 * is opened by name for each batch, so a replacement is seen and an idle file holds no descriptor.
 */
final class FileFollower implements PolledSlices.SliceReader {
    private record FileVersion(
            long size, FileTime modifiedTime, @Nullable Object key) {}

    private static final Logger LOG = LoggerFactory.getLogger(FileFollower.class);

    private final Path path;
    private final SliceWriter slice;
    private final LinePayloads payloads;
    private final @Nullable GzipReader gzip;

    private final GracePeriod unreadablePeriod;
    private final GracePeriod unfinishedLinePeriod;

    /** Null if the position must be loaded from the slice writer. */
    private @Nullable LineAppender appender;
    /** The version that was read to its end. */
    private @Nullable FileVersion finishedVersion;

    private @Nullable Object fileKey;
    private long warnedOffset = -1;
    private volatile Optional<String> lastError = Optional.empty();

    FileFollower(Path path, SliceWriter slice, Duration gracePeriod, LinePayloads payloads, Semaphore gzipPermits) {
        this.payloads = payloads;
        this.gzip =
                GzipReader.isCompressed(slice.getName()) ? new GzipReader(path, slice, payloads, gzipPermits) : null;
        this.path = path;
        this.slice = slice;

        this.unreadablePeriod = new GracePeriod(gracePeriod);
        this.unfinishedLinePeriod = new GracePeriod(gracePeriod);
    }

    @Override
    public ReadResult readBatch() {
        try {
            ReadResult result = readIfChanged();
            unreadablePeriod.reset();
            lastError = Optional.empty();
            return result;
        } catch (IOException e) {
            appender = null;
            if (!(e instanceof NoSuchFileException) || !Files.isDirectory(path.resolveSibling("."))) {
                // An I/O error or an unmounted directory can pass without an operator.
                unreadablePeriod.reset();
            } else if (unreadablePeriod.recordFault()) {
                // A network file system can show a new file late, and an editor that saves by renaming hides it
                // briefly.
                throw new SourceException(
                        "File " + path + " was deleted or renamed, or is not mounted on every writer's machine");
            }
            lastError = Optional.of("Cannot read file " + path + ": " + e);
            return ReadResult.UNAVAILABLE;
        }
    }

    @Override
    public void close() {
        if (gzip != null) {
            gzip.closeStream();
        }
    }

    @Override
    public Optional<String> findError() {
        return lastError;
    }

    private ReadResult readIfChanged() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        FileVersion version = new FileVersion(attributes.size(), attributes.lastModifiedTime(), attributes.fileKey());
        if (version.equals(finishedVersion)) {
            warnOfUnfinishedLine(version.size);
            return ReadResult.CAUGHT_UP;
        }
        unfinishedLinePeriod.reset();
        ReadResult result = gzip != null ? gzip.appendBatch() : appendPlainBatch(version);
        finishedVersion = result == ReadResult.CAUGHT_UP ? version : null;
        return result;
    }

    private ReadResult appendPlainBatch(FileVersion version) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            if (appender == null || !Objects.equals(version.key, fileKey)) {
                appender = new LineAppender(slice, FilePosition.loadPosition(path, file, slice), payloads);
                fileKey = version.key;
            }
            ReadResult result = appender.appendBatch(file);
            if (result == ReadResult.REFUSED) {
                appender = null;
            }
            return result;
        }
    }

    private void warnOfUnfinishedLine(long size) {
        long offset = slice.getNextOffset();
        if (gzip == null && size > offset && warnedOffset != offset && unfinishedLinePeriod.recordFault()) {
            warnedOffset = offset;
            LOG.warn(
                    "The last {} bytes of {} are not a complete JSON object; they are read when a newline follows",
                    size - offset,
                    path);
        }
    }
}
