package io.epochsink.sources;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.writer.PoolHost;
import io.epochsink.writer.Writer;
import io.epochsink.writer.WriterClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The writers and sources of one process. It owns the resources that it is given. */
final class WriterHost implements PoolHost {
    private final WriterClient client;
    private final SourceFactory factory;
    private final @Nullable HistoryFile history;
    private final Map<String, HostedJob> jobs = new ConcurrentHashMap<>();
    private final ThreadCpuClock cpuClock = new ThreadCpuClock();
    private final List<Writer> writers = new CopyOnWriteArrayList<>();
    private volatile boolean awaitsPlacement;

    WriterHost(WriterClient client, SourceFactory factory, @Nullable HistoryFile history) {
        this.client = client;
        this.factory = factory;
        this.history = history;
    }

    /** The writers wait for the job if it does not exist yet. */
    synchronized void startWriters(String jobName, String processName, int writerCount) {
        for (int index = 0; index < writerCount; index++) {
            startWriter(jobName, processName + "-" + index);
        }
    }

    /** Uses the time in which the process waits for coordinators, a round or a placement. */
    void warmUpWhileUnassigned(int maxRunCount) {
        for (int count = 0;
                count < maxRunCount
                        && writers.stream()
                                .allMatch(writer -> writer.getStatistics().roundCount() == 0);
                count++) {
            client.warmUp();
        }
    }

    void joinPool(Identity identity) {
        awaitsPlacement = true;
        client.joinPool(identity, this);
    }

    @Override
    public void onPlacement() {
        awaitsPlacement = false;
    }

    /** A standby has been refused, and counts as ready, so that a rolling restart continues past it. */
    Optional<String> findUnreadyReason() {
        if (awaitsPlacement) {
            return Optional.of("no coordinator has accepted this process into its pool");
        }
        long waitingCount = writers.stream()
                .map(Writer::getStatistics)
                .filter(writer -> writer.roundCount() == 0 && writer.refusalCount() == 0)
                .count();
        return waitingCount == 0
                ? Optional.empty()
                : Optional.of(waitingCount + " writers have had no answer from the coordinator of their job");
    }

    @Override
    @CanIgnoreReturnValue
    public Writer startWriter(String jobName, String writerId) {
        Writer writer = jobs.computeIfAbsent(jobName, name -> new HostedJob(name, factory, history))
                .startWriter(client, writerId);
        writers.add(writer);
        return writer;
    }

    @Override
    public void onWriterClosed(Writer writer) {
        writers.remove(writer);
        if (writers.stream().noneMatch(other -> other.getJobName().equals(writer.getJobName()))) {
            // Closing a source can block.
            HostedJob job = Objects.requireNonNull(jobs.remove(writer.getJobName()));
            DaemonThreads.createFactory("close-source").newThread(job::close).start();
        }
    }

    @Override
    public Duration getCpuTime() {
        return cpuClock.readCpuTime();
    }

    List<Writer> getWriters() {
        return writers;
    }

    /** Leaves every job after waiting up to {@code timeout} for the appended records to be saved. */
    synchronized void close(Duration timeout) throws IOException {
        client.close(timeout);
        jobs.values().forEach(HostedJob::close);
        factory.close();
        if (history != null) {
            history.close();
        }
    }
}
