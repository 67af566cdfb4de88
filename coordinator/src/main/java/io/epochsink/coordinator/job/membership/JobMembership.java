package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.v1.RefusalCode;
import java.time.Duration;
import java.util.function.Consumer;

/** The sessions of one job, and the facts about its writers that outlive a round. */
public final class JobMembership {
    public final Sessions sessions = new Sessions();
    public final SliceLoads sliceLoads = new SliceLoads();
    public final Exclusions exclusions;
    public final LagDetector lagDetector;
    public final MemberLimit memberLimit;
    public final StorageChecker storageChecker;
    private final JobContext context;

    public JobMembership(JobContext context, Consumer<WriterStream> onStorageMismatch) {
        this.context = context;
        exclusions = new Exclusions(context.loop);
        lagDetector = new LagDetector(context, sessions, exclusions);
        memberLimit = new MemberLimit(context);
        storageChecker = new StorageChecker(context, onStorageMismatch);
    }

    /** Refuses the session's latest Join. */
    public void refuseJoin(RegisteredWriter session, RefusalCode code, String reason, Duration retryDelay) {
        context.sendRefusal(
                session.stream,
                JobContext.createRefusal(session.writerId, code, reason, retryDelay)
                        .setJoinSequence(session.joinSequence));
    }
}
