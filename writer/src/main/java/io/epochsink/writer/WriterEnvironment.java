package io.epochsink.writer;

import io.epochsink.writer.log.LogDisk;
import io.epochsink.writer.session.SessionContext;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Everything through which a client reaches the world. Applications use {@link WriterClient#open}; a test or a
 * simulation supplies its own ports to {@link WriterClient#create}, and may use its event loop as every executor.
 *
 * @param session the event loop, the network, the stager, and the executor of log operations
 * @param disks returns the log directory of a job name and a writer id
 * @param callbackExecutor runs listeners and completes futures, one task at a time and never on the calling thread
 * @param syncExecutor writes, deletes and syncs the files of logs, never on the calling thread
 * @param releaseResources runs last when the client is closed
 */
public record WriterEnvironment(
        SessionContext session,
        BiFunction<String, String, LogDisk> disks,
        Executor callbackExecutor,
        Executor syncExecutor,
        Runnable releaseResources) {}
