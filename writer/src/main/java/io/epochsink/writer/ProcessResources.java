package io.epochsink.writer;

import io.epochsink.parquet.ZstdLibrary;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.runtime.ThreadEventLoop;
import io.epochsink.writer.log.FileLogDisk;
import io.epochsink.writer.log.LogSpiller;
import io.epochsink.writer.record.RecordDecoderFactory;
import io.epochsink.writer.session.SessionContext;
import io.epochsink.writer.staging.ParquetEpochStager;
import io.epochsink.writer.transport.GrpcTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The threads, sockets and files of a client in production. Their number does not depend on that of its writers. */
final class ProcessResources {
    private static final int MAX_LOG_THREAD_COUNT = 4;
    private static final Duration LEAVE_DELIVERY_TIMEOUT = Duration.ofSeconds(1);

    private ProcessResources() {}

    static WriterEnvironment open(WriterClientConfig config, RecordDecoderFactory decoders) throws IOException {
        config.coordinators().forEach(config.security()::checkAddress);
        ZstdLibrary.preloadLibrary();
        DataDirectory directory = DataDirectory.lock(config.dataDirectory());
        ParquetEpochStager stager;
        try {
            stager = ParquetEpochStager.create(config.storageProperties(), decoders);
        } catch (RuntimeException error) {
            directory.close();
            throw error;
        }

        ThreadEventLoop loop = new ThreadEventLoop("epochsink-session");
        GrpcTransport transport = new GrpcTransport(loop, config.security());
        // At least two, so that one writer's recovery or large epoch does not delay all others.
        int logThreadCount =
                Math.max(2, Math.min(MAX_LOG_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        ExecutorService logExecutor = createExecutor("epochsink-log", logThreadCount);
        ExecutorService diskLogExecutor = createExecutor("epochsink-disk-log", logThreadCount);
        ExecutorService callbackExecutor = createExecutor("epochsink-callback", 1);
        ExecutorService syncExecutor = createExecutor("epochsink-spill", LogSpiller.THREAD_COUNT);
        return new WriterEnvironment(
                new SessionContext(
                        loop,
                        transport,
                        stager,
                        logExecutor,
                        diskLogExecutor,
                        new SplittableRandom(),
                        new AtomicLong()),
                (jobName, writerId) -> new FileLogDisk(directory.getLogDirectory(jobName, writerId)),
                callbackExecutor,
                syncExecutor,
                () -> {
                    transport.close(LEAVE_DELIVERY_TIMEOUT);
                    loop.close();
                    stager.close();

                    logExecutor.shutdown();
                    diskLogExecutor.shutdown();
                    callbackExecutor.shutdown();
                    syncExecutor.shutdown();
                    directory.close();
                });
    }

    private static ExecutorService createExecutor(String threadName, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                DaemonThreads.createFactory(threadName),
                new ThreadPoolExecutor.DiscardPolicy());
    }
}
