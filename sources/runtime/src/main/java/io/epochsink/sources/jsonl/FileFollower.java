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
import java.util.Arrays;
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
    private static final int CHECKED_SUFFIX_BYTES = 256;

    private final Path path;
    private final SliceWriter slice;
    private final LineAppender appender;
    private final GracePeriod unreadablePeriod;
    private final GracePeriod unfinishedLinePeriod;

    /** The bytes before the appender's offset; null before the first batch. */
    private byte @Nullable [] readSuffix;
    /** The version that was read to its end. */
    private @Nullable FileVersion finishedVersion;

    private long warnedOffset = -1;

    FileFollower(Path path, SliceWriter slice, Duration gracePeriod) {
        this.path = path;
        this.slice = slice;
        this.appender = new LineAppender(slice);
        this.unreadablePeriod = new GracePeriod(gracePeriod);
        this.unfinishedLinePeriod = new GracePeriod(gracePeriod);
    }

    @Override
    public ReadResult readBatch() {
        try {
            ReadResult result = readIfChanged();
            unreadablePeriod.reset();
            return result;
        } catch (IOException e) {
            // A network file system can show a new file late, and an editor that saves by renaming hides it briefly.
            if (!unreadablePeriod.recordFault()) {
                return ReadResult.UNAVAILABLE;
            }
            throw new SourceException(
                    e instanceof NoSuchFileException
                            ? "File " + path + " was deleted or renamed, or is not mounted on every writer's machine"
                            : "Cannot read file " + path + ": " + e);
        }
    }

    private ReadResult readIfChanged() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        FileVersion version = new FileVersion(attributes.size(), attributes.lastModifiedTime(), attributes.fileKey());
        if (version.equals(finishedVersion)) {
            warnOfUnfinishedLine(version.size);
            return ReadResult.CAUGHT_UP;
        }
        unfinishedLinePeriod.reset();
        try (FileChannel file = FileChannel.open(path)) {
            checkUnchanged(file);
            readSuffix = null;
            ReadResult result = appender.appendBatch(file);
            readSuffix = readSuffix(file);
            finishedVersion = result == ReadResult.CAUGHT_UP ? version : null;
            return result;
        }
    }

    private void checkUnchanged(FileChannel file) throws IOException {
        long offset = appender.getOffset();
        long size = file.size();
        if (size < offset) {
            throw new SourceException(
                    "File " + path + " was truncated: it has " + size + " bytes, but " + offset + " were read");
        }
        if (!FileIdentity.hasIdentity(file, slice.getIdentity())) {
            throw new SourceException("File " + path + " was replaced: its first bytes have changed");
        }
        byte[] suffix = readSuffix(file);
        if (!(readSuffix == null ? endsAtRecordBoundary(suffix) : Arrays.equals(suffix, readSuffix))) {
            throw new SourceException("File " + path + " was replaced: the bytes before offset " + offset + " changed");
        }
    }

    private byte[] readSuffix(FileChannel file) throws IOException {
        int length = (int) Math.min(appender.getOffset(), CHECKED_SUFFIX_BYTES);
        return FileBytes.readRange(file, appender.getOffset() - length, length);
    }

    /** A saved offset follows a terminator, or an object that had none when it was read. */
    private static boolean endsAtRecordBoundary(byte[] suffix) {
        int end = suffix.length;
        while (end > 0 && Lines.isBlank(suffix, end - 1, end)) {
            end--;
        }
        return end == 0 || suffix[end - 1] == '}' || Lines.isTerminator(suffix[end - 1]);
    }

    private void warnOfUnfinishedLine(long size) {
        long offset = appender.getOffset();
        if (size > offset && warnedOffset != offset && unfinishedLinePeriod.recordFault()) {
            warnedOffset = offset;
            LOG.warn(
                    "The last {} bytes of {} are not a complete JSON object; they are read when a newline follows",
                    size - offset,
                    path);
        }
    }
}
