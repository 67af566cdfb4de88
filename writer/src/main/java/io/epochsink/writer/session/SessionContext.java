package io.epochsink.writer.session;

import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.staging.EpochStager;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The ports that all sessions of a process share.
 *
 * @param logExecutor runs the operations of logs that are entirely in memory
 * @param diskLogExecutor runs those of the other logs, and recovery, so that a hung read delays no healthy job's cut
 * @param random used only on {@code loop}
 * @param workCount increases whenever any session of the process has read from its log or has staged an epoch
 */
public record SessionContext(
        EventLoop loop,
        Transport transport,
        EpochStager stager,
        Executor logExecutor,
        Executor diskLogExecutor,
        RandomGenerator random,
        AtomicLong workCount) {
    public SessionContext(
            EventLoop loop, Transport transport, EpochStager stager, Executor logExecutor, RandomGenerator random) {
        this(loop, transport, stager, logExecutor, logExecutor, random, new AtomicLong());
    }

    Executor selectLogExecutor(boolean mayReadDisk) {
        return mayReadDisk ? diskLogExecutor : logExecutor;
    }

    SessionContext withLoop(EventLoop otherLoop) {
        return new SessionContext(otherLoop, transport, stager, logExecutor, diskLogExecutor, random, workCount);
    }
}
