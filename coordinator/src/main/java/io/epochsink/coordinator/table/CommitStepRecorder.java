package io.epochsink.coordinator.table;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CommitSteps;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.CommitIntent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Records when each prepared epoch passes the steps of its commit. No decision depends on the times. */
final class CommitStepRecorder {
    private record SentEpoch(long closedUnixMillis, CommitSteps steps, boolean isApplied) {}

    private final EventLoop loop;
    private final Map<ByteString, SentEpoch> epochsByDigest = new HashMap<>();

    CommitStepRecorder(EventLoop loop) {
        this.loop = loop;
    }

    void retainPreparedEpochs(List<JobState> jobs) {
        epochsByDigest
                .keySet()
                .retainAll(jobs.stream()
                        .flatMap(job -> job.getPreparedList().stream())
                        .map(epoch -> epoch.getCheckpoint().getDigest())
                        .collect(Collectors.toSet()));
    }

    /** Takes a call that is sent now. The build of its request ended at {@code storedNanos}, with an upload of {@code uploadDuration}. */
    void recordCall(List<CommitIntent> intents, long startNanos, long storedNanos, Duration uploadDuration) {
        for (CommitIntent intent : intents) {
            if (intent instanceof CommitIntent.Epochs epochs) {
                epochs.jobs().stream()
                        .flatMap(job -> job.epochs().stream())
                        .forEach(epoch -> epochsByDigest.computeIfAbsent(
                                epoch.getCheckpoint().getDigest(),
                                unused -> createSentEpoch(epoch, startNanos, storedNanos, uploadDuration)));
            }
        }
    }

    /** Returns the steps of an epoch that a view has, if this committer sent it. A repeated call has the same result. */
    Optional<CommitSteps> recordApplied(Checkpoint checkpoint) {
        return Optional.ofNullable(epochsByDigest.computeIfPresent(
                        checkpoint.getDigest(),
                        (digest, sent) -> sent.isApplied()
                                ? sent
                                : new SentEpoch(
                                        sent.closedUnixMillis(),
                                        sent.steps().toBuilder()
                                                .setSeenAppliedMs(loop.getUnixMillis() - sent.closedUnixMillis())
                                                .build(),
                                        true)))
                .map(SentEpoch::steps);
    }

    private SentEpoch createSentEpoch(PreparedEpoch epoch, long startNanos, long storedNanos, Duration uploadDuration) {
        long sentMillis = loop.getUnixMillis() - epoch.getClosedAtUnixMs();
        Duration sinceStored = loop.getElapsed(storedNanos);
        return new SentEpoch(
                epoch.getClosedAtUnixMs(),
                CommitSteps.newBuilder()
                        .setRequestStartedMs(
                                sentMillis - loop.getElapsed(startNanos).toMillis())
                        .setRequestBuiltMs(
                                sentMillis - sinceStored.plus(uploadDuration).toMillis())
                        .setListStoredMs(sentMillis - sinceStored.toMillis())
                        .setCallSentMs(sentMillis)
                        .build(),
                false);
    }
}
