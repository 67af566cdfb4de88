package io.epochsink.sources.jsonl;

import com.google.common.util.concurrent.RateLimiter;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.spi.GracePeriod;
import io.epochsink.sources.spi.PolledSlices;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one file as it grows, and checks before each batch that it is still the file that was read so far. The file
 * is opened by name for each batch, so a replacement is seen and an idle file holds no descriptor.
 */
final class FileFollower implements PolledSlices.SliceReader {
    /** What the followers of one job share. */
    record Context(
            Duration gracePeriod,
            LinePayloads payloads,
            GzipPermits gzipPermits,
            Supplier<List<Slice>> jobSlices,
            CopiedSlices copies,
            SourceFiles files,
            RateLimiter verificationLimiter) {}

    private static final Logger LOG = LoggerFactory.getLogger(FileFollower.class);

    private final Path path;
    private final Writer writer;
    private final SourceFiles files;
    private final SliceWriter slice;
    private final LinePayloads payloads;
    private final IdentityUpdater identityUpdater;
    private final CopyCheck copyCheck;
    private final ContentVerifier verifier;
    private final LoggedLinesCheck loggedLinesCheck;
    private final @Nullable GzipReader gzip;
    /** Verifying a gzip file takes many batches, during which an epoch would save the logged lines unverified. */
    private final boolean hasUnverifiableLines;

    private final GracePeriod unreadablePeriod;
    private final GracePeriod unfinishedLinePeriod;

    /** Null if the position must be loaded from the slice writer. */
    private @Nullable LineAppender appender;
    /** The version from which the current batch comes. A gzip file stays open between batches. */
    private @Nullable FileVersion openedVersion;
    /** The version that was read as far as possible. */
    private @Nullable FileVersion finishedVersion;
    /** Why {@link #finishedVersion} was not read to its end. */
    private @Nullable IOException finishedError;

    private @Nullable Object fileKey;
    /** Whether the file is another inode or has stopped the job, so that all of it is compared before a line is appended. */
    private boolean needsFullComparison;

    private boolean hasAcceptedLoggedLines;
    private boolean isPositionVerified;
    private long warnedOffset = -1;
    private volatile Optional<String> lastError = Optional.empty();
    private volatile Optional<String> copyError = Optional.empty();

    FileFollower(Path path, Writer writer, SliceWriter slice, Context context) {
        this.writer = writer;
        this.files = context.files;
        this.payloads = context.payloads;
        this.identityUpdater = new IdentityUpdater(path, writer, slice, context.jobSlices, files.indexCache);
        this.copyCheck = new CopyCheck(path, slice, context.copies);
        this.verifier = new ContentVerifier(path, context.verificationLimiter, context.gracePeriod);
        this.loggedLinesCheck = files.getLoggedLinesCheck(writer, path);
        this.gzip = GzipReader.isCompressed(slice.getName())
                ? new GzipReader(path, slice, payloads, context.gzipPermits, files.readMemory, identityUpdater)
                : null;
        this.hasUnverifiableLines = gzip != null && slice.getNextOffset() > slice.getSavedOffset();
        this.path = path;
        this.slice = slice;

        this.unreadablePeriod = new GracePeriod(context.gracePeriod);
        this.unfinishedLinePeriod = new GracePeriod(context.gracePeriod);
    }

    @Override
    public ReadResult readBatch() {
        return pollFile(/* appendsLines= */ true);
    }

    @Override
    public void checkSource() {
        pollFile(/* appendsLines= */ false);
    }

    @Override
    public void sampleEndOffset() {
        if (gzip != null) {
            gzip.closeIfContended();
            return;
        }
        try {
            Instant time = Instant.now();
            FileVersion version = FileVersion.readVersion(path);
            if (Objects.equals(version.key(), fileKey) && version.size() > slice.getNextOffset()) {
                slice.markEndOffset(time, version.size());
            }
        } catch (IOException e) {
            LOG.debug("Cannot read the size of {}; the next batch reports the cause", path, e);
        }
    }

    private ReadResult pollFile(boolean appendsLines) {
        if (hasUnverifiableLines) {
            writer.discardUnsavedRecords();
            return ReadResult.UNAVAILABLE;
        }
        try {
            ReadResult result = readIfChanged(appendsLines);
            if (result == ReadResult.CAUGHT_UP) {
                files.clearFailure(path);
            }
            unreadablePeriod.reset();
            lastError = Optional.empty();
            return result;
        } catch (SourceException e) {
            if (!files.hasFailed(path)
                    || identityUpdater.hasVerifiedPosition()
                    || slice.getNextOffset() == slice.getSavedOffset()) {
                files.recordFailure(path);
                throw e;
            }
            // An operator has resumed the job, so the writer's log is from before a repair of the file.
            LOG.warn("{}; reading it again from the saved offset {}", e.getMessage(), slice.getSavedOffset());
            writer.discardUnsavedRecords();
            return ReadResult.UNAVAILABLE;
        } catch (IOException e) {
            appender = null;
            if (gzip == null && finishedError == null) {
                // The verifier needs the position, which only the next batch loads.
                finishedVersion = null;
                verifier.cancelPass();
            }
            if (!(e instanceof NoSuchFileException) || !Files.isDirectory(path.resolveSibling("."))) {
                // An I/O error or an unmounted directory can pass without an operator.
                unreadablePeriod.reset();
            } else if (unreadablePeriod.recordFault()) {
                // A network file system can show a new file late, and an editor that saves by renaming hides it
                // briefly.
                throw new SourceException(
                        "File " + path + " was deleted or renamed, or is not mounted on every writer's machine");
            }
            lastError = Optional.of("Cannot read file " + path + ": " + (e.equals(finishedError) ? e.getMessage() : e));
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
        return lastError.or(() -> copyError);
    }

    private ReadResult readIfChanged(boolean appendsLines) throws IOException {
        Instant time = Instant.now();
        FileVersion version = FileVersion.readVersion(path);
        Optional<CopiedSlices.Copy> copy = copyCheck.findCopy(version);
        copyError = copy.map(found -> "File " + path + " is not read while it is a copy of "
                + found.original().getFileName() + ". Keep it, because it is a slice of the job");
        if (copy.isPresent()) {
            return skipCopy(copy.get(), time);
        }
        if (gzip == null && !hasAcceptedLoggedLines && loggedLinesCheck.needsDiscard(slice, version)) {
            writer.discardUnsavedRecords();
            return ReadResult.UNAVAILABLE;
        }
        hasAcceptedLoggedLines = true;
        loggedLinesCheck.recordPoll(version);
        if (version.size() == 0 && slice.getNextOffset() == 0) {
            // A repair has removed the only lines. Later content gets a new identity.
            appender = null;
            close();
            slice.markEndOffset(time, 0);
            return ReadResult.CAUGHT_UP;
        }
        if (!appendsLines && finishedError == null) {
            // The first batch of a gzip file compares nothing, and its unsaved lines are never kept.
            return gzip == null && !version.equals(finishedVersion)
                    ? appendBatch(version, time, /* appendsLines= */ false)
                    : ReadResult.MORE_AVAILABLE;
        }
        if (!version.equals(finishedVersion)) {
            ReadResult result = appendBatch(version, time, appendsLines);
            if (!version.equals(finishedVersion)) {
                return result == ReadResult.CAUGHT_UP ? ReadResult.MORE_AVAILABLE : result;
            }
        }
        if (finishedError != null) {
            identityUpdater.repeatRequest();
            throw finishedError;
        }
        if (gzip == null) {
            if (appender != null) {
                verifier.verifyBatchIfDue(appender.getPosition(), version);
            }
            warnOfUnfinishedLine(version.size());
        } else if (gzip.getContentLength() > slice.getNextOffset()) {
            if (unfinishedLinePeriod.recordFault()) {
                gzip.finishLastLine();
                finishedVersion = null;
            }
            return ReadResult.UNAVAILABLE;
        }
        slice.markEndOffset(time, slice.getNextOffset());
        return ReadResult.CAUGHT_UP;
    }

    private ReadResult skipCopy(CopiedSlices.Copy copy, Instant time) {
        if (slice.getNextOffset() > 0) {
            writer.discardUnsavedRecords();
            return ReadResult.UNAVAILABLE;
        }
        if (!copy.isPrefix()) {
            return ReadResult.UNAVAILABLE;
        }
        slice.markEndOffset(time, 0);
        return ReadResult.CAUGHT_UP;
    }

    private ReadResult appendBatch(FileVersion version, Instant time, boolean appendsLines) throws IOException {
        unfinishedLinePeriod.reset();
        finishedVersion = null;
        finishedError = null;
        if (gzip == null || !gzip.isOpen()) {
            if (openedVersion == null || !Objects.equals(openedVersion.key(), version.key())) {
                files.checkFile(path);
            }
            openedVersion = version;
        }
        try {
            ReadResult result = gzip != null ? gzip.appendBatch() : appendPlainBatch(version, time, appendsLines);
            finishedVersion = result == ReadResult.CAUGHT_UP ? openedVersion : null;
            return result;
        } catch (EOFException | IdentityUpdater.PendingIdentityException e) {
            finishedVersion = openedVersion;
            finishedError = e;
            throw e;
        }
    }

    private ReadResult appendPlainBatch(FileVersion version, Instant time, boolean appendsLines) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            if (appender == null || !Objects.equals(version.key(), fileKey)) {
                if (!Objects.equals(version.key(), fileKey)) {
                    needsFullComparison = fileKey != null || files.hasFailed(path);
                    verifier.cancelPass();
                }
                appender = new LineAppender(slice, FilePosition.loadPosition(path, file, slice), payloads);
                fileKey = version.key();
                isPositionVerified = false;
            }
            if (needsFullComparison && !verifier.verifyBatch(file, appender.getPosition(), version)) {
                return ReadResult.MORE_AVAILABLE;
            }
            needsFullComparison = false;
            if (!isPositionVerified) {
                identityUpdater.onPositionVerified(file);
                isPositionVerified = true;
            }
            if (!appendsLines) {
                appender.getPosition().checkUnchanged(file);
                return ReadResult.MORE_AVAILABLE;
            }
            if (version.size() > slice.getNextOffset()) {
                slice.markEndOffset(time, version.size());
            }
            ReadResult result = appender.appendBatch(file, files.readMemory);
            if (result == ReadResult.REFUSED) {
                appender = null;
            }
            return result;
        }
    }

    private void warnOfUnfinishedLine(long size) {
        long offset = slice.getNextOffset();
        if (size > offset && warnedOffset != offset && unfinishedLinePeriod.recordFault()) {
            warnedOffset = offset;
            LOG.warn(
                    "The last {} bytes of {} are not a complete JSON object; they are read when a newline follows",
                    size - offset,
                    path);
        }
    }
}
