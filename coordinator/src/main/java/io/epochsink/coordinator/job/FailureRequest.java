package io.epochsink.coordinator.job;

import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Proposer;
import io.epochsink.protocol.v1.EndTerm;
import io.epochsink.protocol.v1.JobState;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's request to stop the job.
 *
 * <p>Writers receive a new schema only with a round, so a record that one calls bad may fit the table by now. The
 * request therefore takes effect only once the schema is known to be current. To discard it is safe, because a writer
 * repeats it in the next round if its cause remains.
 */
final class FailureRequest {
    private static final Logger LOG = LoggerFactory.getLogger(FailureRequest.class);
    /** Bounds the wait for the catalog, and then for the committer, which loads an idle table every few seconds. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The committer has by then recorded a new layout, unless it lets the job keep its schema. */
    private static final Duration LAYOUT_TIMEOUT = Duration.ofSeconds(3);

    final String reason;
    private final JobContext context;
    private final JobState alignedJob;
    private final long receivedNanos;
    private final Proposer proposer;
    private boolean confirmed;
    private boolean isSchemaOutdated;

    /** {@code alignedJob} is the job as it was at the alignment of the member's round. */
    FailureRequest(JobContext context, JobState alignedJob, String reason) {
        this.context = context;
        this.alignedJob = alignedJob;
        this.reason = reason;
        proposer = new Proposer(context.environment.log(), context.loop, context.alarm);
        receivedNanos = context.loop.getNanoTime();
        context.loop.whenComplete(
                context.environment.warehouse().hasSchemaChanged(alignedJob),
                changed -> {
                    confirmed = !changed;
                    isSchemaOutdated = changed;
                    context.alarm.wakeNow();
                },
                error -> {
                    LOG.warn("Job {}: cannot load the table's schema: {}", context.name, error.toString());
                    confirmed = true;
                    context.alarm.wakeNow();
                });
    }

    boolean isObsolete() {
        return !context.getJob()
                .getLayout()
                .getSchemaJson()
                .equals(alignedJob.getLayout().getSchemaJson());
    }

    /** A job keeps its schema after columns were added that its epochs do not need. A new term gets the table's. */
    void refreshSchema() {
        if (isSchemaOutdated && context.alarm.checkOrArmTimeout(receivedNanos, LAYOUT_TIMEOUT)) {
            proposer.proposeRecord(ClusterTransitions.newRecord()
                    .setEndTerm(
                            EndTerm.newBuilder().setTerm(alignedJob.getOwner().getTerm()))
                    .build());
        }
    }

    boolean isDue() {
        return confirmed || context.alarm.checkOrArmTimeout(receivedNanos, TIMEOUT);
    }
}
