package io.epochsink.harness.util;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Daemon threads, so that a failed run cannot keep the JVM alive. */
public final class Threads {
    private Threads() {}

    private static void startThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }

    /** Runs {@code call} on a thread of its own. */
    public static <T> CompletableFuture<T> startCall(String name, Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, command -> startThread(name, command));
    }

    /** Runs {@code task} on a thread of its own. The future carries its failure. */
    public static CompletableFuture<Void> startTask(String name, Runnable task) {
        return CompletableFuture.runAsync(task, command -> startThread(name, command));
    }
}
