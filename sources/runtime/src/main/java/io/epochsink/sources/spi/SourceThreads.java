package io.epochsink.sources.spi;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the threads that read sources. */
public final class SourceThreads {
    private static final Logger LOG = LoggerFactory.getLogger(SourceThreads.class);

    private SourceThreads() {}

    /**
     * Returns a daemon thread whose death by an {@link Error} ends the process. Otherwise its writers would keep their
     * slices and report empty epochs for ever.
     */
    public static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((unused, error) -> {
            LOG.error("Source thread {} has failed; exiting so that its slices move", name, error);
            Runtime.getRuntime().halt(1);
        });
        return thread;
    }
}
