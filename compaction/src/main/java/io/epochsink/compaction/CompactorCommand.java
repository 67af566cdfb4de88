package io.epochsink.compaction;

import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.protocol.security.AddressConverter;
import io.epochsink.protocol.security.SecurityOptions;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.storage.ObjectStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code compactor} command. */
@Command(
        name = "compactor",
        sortOptions = false,
        description =
                "Compact small files on behalf of the coordinators. It has no state, and can be killed at any time.")
public final class CompactorCommand implements Callable<Integer> {
    private static final int MAX_THREADS = 128;
    /** A task waits for storage about half of its time, and longer if storage is busy; see journal/compactor-utilization.md. */
    private static final int THREADS_PER_CORE = 3;
    /** With less, the memory budget would keep a thread's merge or its rewrite into a final file waiting. */
    private static final long HEAP_BYTES_PER_THREAD = 500 << 20;

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Coordinator nodes; the others are discovered.")
    private List<String> coordinators = new ArrayList<>();

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Concurrent merges of new small files; as many rewrites into final files run beside them"
                    + " (default: 3 for each core, and at most one per 500 MiB of heap).")
    private int threadCount = computeDefaultThreadCount();

    @Mixin
    private CatalogOptions catalog = new CatalogOptions();

    @Mixin
    private SecurityOptions security = new SecurityOptions();

    @Override
    @SuppressWarnings("try") // The worker runs on its own threads.
    public Integer call() throws InterruptedException {
        if (threadCount < 1 || threadCount > MAX_THREADS) {
            throw new IllegalArgumentException(
                    "--threads must be from 1 to " + MAX_THREADS + ", but is " + threadCount);
        }
        try (ObjectStorage storage = ObjectStorage.create(catalog.loadProperties());
                LocalRewriteExecutor executor = new LocalRewriteExecutor(storage, threadCount);
                CompactionWorker worker = CompactionWorker.start(coordinators, security.load(), executor)) {
            Thread.currentThread().join();
        }
        return ExitCode.OK;
    }

    private static int computeDefaultThreadCount() {
        Runtime runtime = Runtime.getRuntime();
        int maxThreadCountForHeap = (int) Math.min(MAX_THREADS, runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
        return Math.max(1, Math.min(maxThreadCountForHeap, THREADS_PER_CORE * runtime.availableProcessors()));
    }
}
