package io.epochsink.harness.util;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/** Daemon threads, so that a failed run cannot keep the JVM alive. */
public final class Threads {
    private Threads() {}

    public static ThreadFactory createFactory(String name) {
        return new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat(name + "-%d")
                .build();
    }

    public static Thread startThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Runs {@code task} on a thread of its own. The future carries its failure. */
    public static CompletableFuture<Void> startTask(String name, Runnable task) {
        return CompletableFuture.runAsync(task, command -> startThread(name, command));
    }
}
