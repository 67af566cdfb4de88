package io.epochsink.writer.session;

import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.staging.EpochStager;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The ports that all sessions of a process share.
 *
 * @param logExecutor runs log operations, which may block on the disk
 * @param random used only on {@code loop}
 * @param workCount increases whenever any session of the process has read from its log or has staged an epoch
 */
public record SessionContext(
        EventLoop loop,
        Transport transport,
        EpochStager stager,
        Executor logExecutor,
        RandomGenerator random,
        AtomicLong workCount) {
    public SessionContext(
            EventLoop loop, Transport transport, EpochStager stager, Executor logExecutor, RandomGenerator random) {
        this(loop, transport, stager, logExecutor, random, new AtomicLong());
    }

    SessionContext withLoop(EventLoop otherLoop) {
        return new SessionContext(otherLoop, transport, stager, logExecutor, random, workCount);
    }
}
