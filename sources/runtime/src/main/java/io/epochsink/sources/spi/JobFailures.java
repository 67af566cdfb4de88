package io.epochsink.sources.spi;

import io.epochsink.writer.Writer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a source's error into the failure of its job, so that no slice stops being read unnoticed. */
public final class JobFailures {
    private static final Logger LOG = LoggerFactory.getLogger(JobFailures.class);

    private JobFailures() {}

    public static void failJob(Writer writer, RuntimeException error) {
        if (error instanceof SourceException) {
            LOG.error("Stopping job {}: {}", writer.getJobName(), error.getMessage());
            writer.failJob(String.valueOf(error.getMessage()));
        } else {
            LOG.error("Stopping job {}: its source failed", writer.getJobName(), error);
            writer.failJob("The source of writer " + writer.getWriterId() + " failed: " + error);
        }
    }
}
