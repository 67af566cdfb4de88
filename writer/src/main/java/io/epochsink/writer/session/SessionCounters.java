package io.epochsink.writer.session;

import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** One session's metrics. The event loop updates them, and any thread reads them. */
public final class SessionCounters {
    public final AtomicBoolean isMember = new AtomicBoolean();
    public final AtomicLong savedEpoch = new AtomicLong();
    public final AtomicLong savedRecordCount = new AtomicLong();
    public final AtomicLong deadLetterCount = new AtomicLong();
    public final AtomicLong stagedFileCount = new AtomicLong();
    public final AtomicLong stagedBytes = new AtomicLong();
    public final AtomicLong joinCount = new AtomicLong();
    public final AtomicLong roundCount = new AtomicLong();
    public final AtomicLong refusalCount = new AtomicLong();

    SessionCounters() {}

    void countReport(Report report) {
        countFiles(report.getFilesList());
        countFiles(report.getDeadLetterFilesList());
    }

    private void countFiles(List<StagedFile> files) {
        stagedFileCount.addAndGet(files.size());
        for (StagedFile file : files) {
            stagedBytes.addAndGet(file.getSizeBytes());
        }
    }

    void countSaved(long recordCount, long savedDeadLetterCount) {
        savedRecordCount.addAndGet(recordCount);
        deadLetterCount.addAndGet(savedDeadLetterCount);
    }
}
