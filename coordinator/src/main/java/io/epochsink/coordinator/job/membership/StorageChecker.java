package io.epochsink.coordinator.job.membership;

import static java.util.Objects.requireNonNull;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that each writer process stages its files in the object store that this node reads.
 *
 * <p>A process with another endpoint, or another mount under the same path, uploads without error. So the first file
 * that a stream reports in each directory is looked up, in parallel with the epoch's manifest upload. The process is
 * refused if that file is missing or has another size.
 */
public final class StorageChecker {
    private static final Logger LOG = LoggerFactory.getLogger(StorageChecker.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    /** Each readmission of a misconfigured process costs the job an epoch. A corrected process has a new stream. */
    private static final ExponentialBackoff REFUSAL_BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(8), Duration.ofMinutes(4));

    private record Check(WriterStream stream, TableLayout layout, String location, long expectedBytes) {}

    private static final class StreamState {
        final Set<String> checkedDirectories = new HashSet<>();

        int failureCount;
        long refusalEndNanos;
        String refusalReason = "";
    }

    private final JobContext context;
    private final Map<WriterStream, StreamState> streams = new LinkedHashMap<>();

    private final Set<Check> pendingChecks = new HashSet<>();
    private final Consumer<WriterStream> onFailure;
    private String lastError = "";

    /** {@code onFailure} must remove the sessions of the stream that it receives. */
    StorageChecker(JobContext context, Consumer<WriterStream> onFailure) {
        this.onFailure = onFailure;
        this.context = context;
    }

    /** Takes an accepted report of the round that was aligned with {@code alignedJob}. */
    public void checkReport(WriterStream stream, JobState alignedJob, Report report) {
        TableLayout layout = alignedJob.getLayout();
        checkFirstFile(stream, alignedJob, layout.getDataLocation(), report.getFilesList());
        checkFirstFile(stream, alignedJob, layout.getDeadLetterDataLocation(), report.getDeadLetterFilesList());
    }

    /** An epoch must not be prepared while this is true. A check that fails ends the round instead. */
    public boolean hasPendingCheck() {
        return !pendingChecks.isEmpty();
    }

    public boolean isRefused(WriterStream stream) {
        StreamState state = streams.get(stream);
        return state != null && state.failureCount > 0 && state.refusalEndNanos - context.loop.getNanoTime() > 0;
    }

    /** Returns the refusal for a writer of {@code stream}, which must be refused. */
    public Refusal.Builder createRefusal(WriterStream stream, String writerId) {
        StreamState state = requireNonNull(streams.get(stream));
        return JobContext.createRefusal(
                writerId,
                RefusalCode.REFUSAL_CODE_EXCLUDED,
                state.refusalReason,
                Duration.ofNanos(state.refusalEndNanos - context.loop.getNanoTime()));
    }

    /** Returns, for the job's status, why a check cannot end or why a process is refused. */
    public Optional<String> findError() {
        if (hasPendingCheck() && !lastError.isEmpty()) {
            return Optional.of(lastError);
        }
        return streams.entrySet().stream()
                .filter(entry -> isRefused(entry.getKey()))
                .map(entry -> entry.getValue().refusalReason)
                .findFirst();
    }

    public void removeStream(WriterStream stream) {
        streams.remove(stream);
        pendingChecks.removeIf(check -> check.stream() == stream);
    }

    /** Stops the retries of pending checks. */
    public void close() {
        pendingChecks.clear();
    }

    private void checkFirstFile(WriterStream stream, JobState job, String dataLocation, List<StagedFile> files) {
        StreamState state = streams.computeIfAbsent(stream, key -> new StreamState());
        if (!files.isEmpty() && state.checkedDirectories.add(dataLocation)) {
            StagedFile file = files.get(0);
            Check check = new Check(
                    stream,
                    job.getLayout(),
                    StagedFileNames.getStagingLocation(dataLocation, job.getUuid()) + file.getName(),
                    file.getSizeBytes());
            pendingChecks.add(check);
            startCheck(check);
        }
    }

    private void startCheck(Check check) {
        if (pendingChecks.contains(check)) {
            context.loop.whenComplete(
                    context.environment.warehouse().readFileSize(check.layout(), check.location()),
                    sizeBytes -> finishCheck(check, sizeBytes),
                    error -> {
                        lastError = "Cannot read the size of " + check.location() + " from object storage: "
                                + error.getMessage();
                        context.loop.schedule(RETRY_DELAY, () -> startCheck(check));
                    });
        }
    }

    private void finishCheck(Check check, OptionalLong sizeBytes) {
        lastError = "";
        if (pendingChecks.remove(check) && !sizeBytes.equals(OptionalLong.of(check.expectedBytes()))) {
            StreamState state = requireNonNull(streams.get(check.stream()));
            state.checkedDirectories.clear();
            state.refusalEndNanos = context.loop.getNanoTime()
                    + REFUSAL_BACKOFF.getDelay(state.failureCount++).toNanos();
            state.refusalReason =
                    ("Process %s is refused: it staged %d bytes at %s, but in the coordinator's object storage that file %s."
                                    + " Check that both have the same storage endpoint")
                            .formatted(
                                    check.stream().getDescription(),
                                    check.expectedBytes(),
                                    check.location(),
                                    sizeBytes.isPresent()
                                            ? "has " + sizeBytes.getAsLong() + " bytes"
                                            : "does not exist");
            LOG.warn("Job {}: {}", context.name, state.refusalReason);
            onFailure.accept(check.stream());
        }
        context.alarm.wakeNow();
    }
}
