package io.epochsink.writer.session;

import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.staging.EpochStager;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The ports that all sessions of a process share.
 *
 * @param logExecutor runs log operations, which may block on the disk
 * @param random used only on {@code loop}
 */
public record SessionContext(
        EventLoop loop, Transport transport, EpochStager stager, Executor logExecutor, RandomGenerator random) {}
