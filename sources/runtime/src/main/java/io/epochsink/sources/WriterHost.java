package io.epochsink.sources;

import io.epochsink.writer.Writer;
import io.epochsink.writer.WriterClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The writers and sources of one process. It owns the resources that it is given. */
final class WriterHost {
    private final WriterClient client;
    private final SourceFactory factory;
    private final @Nullable HistoryFile history;
    private final List<HostedJob> jobs = new ArrayList<>();
    private final List<Writer> writers = new CopyOnWriteArrayList<>();

    WriterHost(WriterClient client, SourceFactory factory, @Nullable HistoryFile history) {
        this.client = client;
        this.factory = factory;
        this.history = history;
    }

    /** The writers wait for the job if it does not exist yet. */
    synchronized void startWriters(String jobName, String processName, int writerCount) {
        HostedJob job = new HostedJob(jobName, factory, history);
        jobs.add(job);
        List<Writer> started = new ArrayList<>();
        for (int index = 0; index < writerCount; index++) {
            started.add(job.startWriter(client, processName + "-" + index));
        }
        writers.addAll(started);
    }

    List<Writer> getWriters() {
        return writers;
    }

    /** Leaves every job after waiting up to {@code timeout} for the appended records to be saved. */
    synchronized void close(Duration timeout) throws IOException {
        client.close(timeout);
        jobs.forEach(HostedJob::close);
        factory.close();
        if (history != null) {
            history.close();
        }
    }
}
