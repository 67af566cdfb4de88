package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.WarmUpJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a process that has just started out of rounds until it has warmed up, unless the job needs it. On a machine whose
 * processes all start at once, its first epoch would stall the job for many seconds. See journal/returning-processes.md.
 */
public final class ColdProcesses {
    private final JobContext context;
    private final Exclusions exclusions;
    private final Map<WriterStream, TableLayout> sentLayoutsByStream = new HashMap<>();

    ColdProcesses(JobContext context, Exclusions exclusions) {
        this.context = context;
        this.exclusions = exclusions;
    }

    /** Returns a test for the writers without which a round proceeds. {@code joined} have joined that round. */
    public Predicate<RegisteredWriter> createDeferralTest(List<RegisteredWriter> joined) {
        JobState job = context.getJob();
        Set<String> previousMembers = Set.copyOf(job.getMembersList());
        long continuingCount = joined.stream()
                .filter(session ->
                        previousMembers.contains(session.writerId) && !exclusions.isExcluded(session.writerId))
                .count();
        boolean canContinue = continuingCount >= Math.max(1, job.getSpec().getMinWriterCount());
        return session -> canContinue && session.isWarmingUp && !previousMembers.contains(session.writerId);
    }

    /** For a session that becomes or stays a standby. A member warms up from its Align. */
    void sendWarmUpIfDue(RegisteredWriter session) {
        JobState job = context.getJob();
        if (session.isWarmingUp
                && job.hasLayout()
                && !job.getLayout().equals(sentLayoutsByStream.put(session.stream, job.getLayout()))) {
            session.stream.send(context.newMessage()
                    .setWarmUpJob(WarmUpJob.newBuilder().setSpec(job.getSpec()).setLayout(job.getLayout()))
                    .build());
        }
    }

    void removeStream(WriterStream stream) {
        sentLayoutsByStream.remove(stream);
    }
}
