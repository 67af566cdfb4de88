package io.epochsink.writer;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.IdentityChange;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.Secrets;
import io.epochsink.writer.log.LogStatistics;
import io.epochsink.writer.log.WriterLog;
import io.epochsink.writer.session.SessionCounters;
import io.epochsink.writer.session.SessionHost;
import io.epochsink.writer.session.WriterSession;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes an application's calls to the writer's session on the event loop. */
final class DefaultWriter implements Writer {
    private final WriterEnvironment environment;
    private final EventLoop loop;
    private final SessionHost host;
    private final WriterSession session;
    private final WriterLog log;
    /** False on a pool, where another process gets the writer's slices. */
    private final boolean keepsLog;
    /** Gets whether every record is known to be saved. */
    private final Consumer<Boolean> onClosed;
    // Whether the appended records were saved before the timeout of a close.
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private @Nullable CompletableFuture<Boolean> closed;
    private boolean hasSourceError;

    DefaultWriter(
            WriterEnvironment environment,
            SessionHost host,
            WriterSession session,
            WriterLog log,
            boolean keepsLog,
            Consumer<Boolean> onClosed) {
        this.environment = environment;
        this.host = host;
        this.session = session;
        this.log = log;
        this.keepsLog = keepsLog;
        this.onClosed = onClosed;
        loop = environment.session().loop();
    }

    @Override
    public String getJobName() {
        return session.getJobName();
    }

    @Override
    public String getWriterId() {
        return session.getWriterId();
    }

    @Override
    public void addSlices(List<Slice> slices) {
        addSlices(slices, Map.of());
    }

    @Override
    public void addSlices(List<Slice> slices, Map<String, ByteString> filePrefixes) {
        addListedSlices(AddSlices.newBuilder()
                .addAllSlices(slices)
                .putAllFilePrefixes(filePrefixes)
                .build());
    }

    @Override
    public void addListedSlices(AddSlices listing) {
        // A list past the limits may not even fit a message.
        SliceLists.findExceededLimit(listing.getSlicesList())
                .ifPresentOrElse(this::failJob, () -> loop.execute(() -> session.addSlices(listing.toBuilder())));
    }

    @Override
    public void markSlicesListed(Assignment assignment, Instant time) {
        markSlicesListed(assignment, time, time);
    }

    @Override
    public void markSlicesListed(Assignment assignment, Instant time, Instant timeWithoutEmptyInput) {
        long unixMillis = time.toEpochMilli();
        long withoutEmptyInputUnixMillis = timeWithoutEmptyInput.toEpochMilli();
        loop.execute(() -> session.markSlicesListed(assignment.round(), unixMillis, withoutEmptyInputUnixMillis));
    }

    @Override
    public void changeIdentity(SliceWriter slice, String identity) {
        IdentityChange.Builder change = IdentityChange.newBuilder()
                .setSliceName(slice.getName())
                .setExpectedIdentity(slice.getIdentity())
                .setIdentity(identity);
        loop.execute(() -> session.addSlices(AddSlices.newBuilder().addIdentityChanges(change)));
    }

    @Override
    public void discardUnsavedRecords() {
        loop.execute(session::discardUnsavedRecords);
    }

    @Override
    public void failJob(String reason) {
        loop.execute(() -> session.failJob(Secrets.redactText(reason)));
    }

    @Override
    public synchronized void setSourceError(String message) {
        // A source clears the error of each writer every second.
        if (hasSourceError || !message.isEmpty()) {
            hasSourceError = !message.isEmpty();
            loop.execute(() -> session.setSourceError(Secrets.redactText(message)));
        }
    }

    @Override
    public WriterStatistics getStatistics() {
        LogStatistics logStatistics = log.getStatistics();
        SessionCounters counters = session.getCounters();
        return new WriterStatistics(
                counters.isMember.get(),
                logStatistics.sliceCount(),
                counters.savedEpoch.get(),
                logStatistics.bytes(),
                logStatistics.maxBytes(),
                logStatistics.appendedRecordCount(),
                logStatistics.appendedBytes(),
                logStatistics.fullCount(),
                counters.savedRecordCount.get(),
                counters.deadLetterCount.get(),
                counters.stagedFileCount.get(),
                counters.stagedBytes.get(),
                counters.joinCount.get(),
                counters.roundCount.get(),
                counters.refusalCount.get());
    }

    @Override
    public CompletableFuture<Boolean> close(Duration timeout) {
        synchronized (this) {
            if (closed != null) {
                return closed.copy();
            }
        }
        return drainLog(timeout).thenComposeAsync(ignored -> leaveJob(), loop);
    }

    /** Stops appends, and returns a future that completes when they are saved, or after {@code timeout}. */
    CompletableFuture<Boolean> drainLog(Duration timeout) {
        CompletableFuture<Boolean> saved = log.stopAppends();
        loop.whenComplete(saved, drained::complete, drained::completeExceptionally);
        loop.schedule(timeout, () -> drained.complete(saved.getNow(false)));
        return drained;
    }

    /** Leaves the job and closes the log, once. It runs on the event loop, after {@link #drainLog}. */
    synchronized CompletableFuture<Boolean> leaveJob() {
        if (closed == null) {
            host.removeSession(session);
            closed = session.closeLog(keepsLog)
                    .thenApplyAsync(
                            ignored -> {
                                onClosed.accept(!drained.isCompletedExceptionally() && drained.join());
                                return drained.join();
                            },
                            environment.callbackExecutor());
        }
        return closed;
    }
}
