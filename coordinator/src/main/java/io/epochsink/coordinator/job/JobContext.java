package io.epochsink.coordinator.job;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;

/** What the phases of one job coordinator share, and what outlives a round. */
final class JobContext {
    final String name;
    final JobEnvironment environment;
    final EventLoop loop;
    final Alarm alarm;
    final Sessions sessions = new Sessions();
    final SliceLoads sliceLoads = new SliceLoads();
    final Exclusions exclusions;
    final LagDetector lagDetector;
    final ReportMemory.Account reportMemory;
    final MemberLimit memberLimit;
    final CloseSchedule schedule;
    final JobHistory history;
    final StorageChecker storageChecker;
    private final Proposer proposer;

    /** The latest replicated state. */
    JobState job;

    boolean tableShared;

    Consumer<PreparedEpoch> onEpochEncoded = epoch -> {};

    JobContext(
            JobEnvironment environment, JobState job, Runnable advanceState, Consumer<WriterStream> onStorageMismatch) {
        this.environment = environment;
        this.job = job;
        name = job.getSpec().getName();
        loop = environment.loop();
        alarm = new Alarm(loop, advanceState);
        exclusions = new Exclusions(loop);
        lagDetector = new LagDetector(this);
        reportMemory = environment.reportMemory().openAccount();
        memberLimit = new MemberLimit(this);
        storageChecker = new StorageChecker(this, onStorageMismatch);
        schedule = new CloseSchedule(loop, job.getSpec());
        history = new JobHistory(name, loop, environment.observer());
        proposer = new Proposer(environment.log(), loop, alarm);
    }

    void propose(RoundId round, CoordinatorRecord.Builder record) {
        proposer.propose(ClusterTransitions.newRecord()
                .setCoordinatorRecord(record.setJob(name).setRound(round))
                .build());
    }

    CoordinatorMessage.Builder newMessage() {
        return CoordinatorMessage.newBuilder().setJob(name);
    }

    void sendRefusal(WriterStream stream, Refusal.Builder refusal) {
        history.recordRefusal(refusal.build());
        stream.send(newMessage().setRefusal(refusal).build());
    }

    /** Refuses the session's latest Join. */
    void refuseJoin(RegisteredWriter session, RefusalCode code, String reason, Duration retryDelay) {
        sendRefusal(
                session.stream,
                createRefusal(session.writerId, code, reason, retryDelay).setJoinSequence(session.joinSequence));
    }

    static Refusal.Builder createRefusal(String writerId, RefusalCode code, String reason, Duration retryDelay) {
        return Refusal.newBuilder()
                .setWriterId(Limits.NAME.matcher(writerId).matches() ? writerId : "(invalid)")
                .setCode(code)
                .setReason(reason)
                .setRetryDelayMs((int) retryDelay.toMillis());
    }
}
