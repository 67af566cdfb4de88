package io.epochsink.runtime;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ThreadFactory;

/** Creates the threads of executors, which must not keep a process alive. */
public final class DaemonThreads {
    private DaemonThreads() {}

    /** The threads are named {@code name-0}, {@code name-1} and so on. */
    public static ThreadFactory createFactory(String name) {
        return new ThreadFactoryBuilder()
                .setNameFormat(name + "-%d")
                .setDaemon(true)
                .build();
    }
}
