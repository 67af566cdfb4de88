package io.epochsink.coordinator.node;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.SetProcessCount;
import io.epochsink.protocol.v1.TakeJob;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a job whose writers cannot reach its owner, but reach this node. Raft's liveness detection uses another port.
 *
 * <p>An owner that cannot align a round records how many of the job's processes it reaches. A node that reaches more takes
 * the job, so each move raises that count, and a job without writers stays. Rebalancing does not return a job to a node
 * that has such a record, which the node removes once it reaches more processes or aligns a round.
 */
final class WriterAccessMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(WriterAccessMonitor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** For how many checks a record must be due without a change. A process reconnects to each node within about a second. */
    private static final int MIN_CHECK_COUNT = 5;

    private record Candidate(LogRecord record, int checkCount) {}

    private final String nodeId;
    private final String incarnation;
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Alarm alarm;
    private final ToIntFunction<JobSpec> processCounter;
    private ClusterState state = ClusterTransitions.INITIAL_STATE;
    private Map<String, Candidate> candidatesByJob = Map.of();
    private boolean isScheduled;

    /** {@code processCounter} returns the number of a job's writer processes that have a stream to this node. */
    WriterAccessMonitor(
            String nodeId, String incarnation, NodeEnvironment environment, ToIntFunction<JobSpec> processCounter) {
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.environment = environment;
        this.processCounter = processCounter;
        loop = environment.loop();
        alarm = new Alarm(loop, this::checkJobs);
    }

    void onClusterState(ClusterState next) {
        state = next;
        scheduleCheck();
    }

    void close() {
        alarm.close();
    }

    private void scheduleCheck() {
        if (!isScheduled && state.getNodesCount() > 1) {
            isScheduled = true;
            alarm.wakeAt(loop.getNanoTime() + CHECK_INTERVAL.toNanos());
        }
    }

    private void checkJobs() {
        isScheduled = false;
        scheduleCheck();
        Map<String, Candidate> previous = candidatesByJob;
        candidatesByJob = new HashMap<>();
        if (!ClusterTransitions.isLive(state, nodeId, incarnation)) {
            return;
        }
        for (JobState job : Jobs.listJobs(state)) {
            String name = job.getSpec().getName();
            decideRecord(job).ifPresent(record -> {
                Candidate last = previous.get(name);
                int checkCount = last != null && last.record().equals(record) ? last.checkCount() + 1 : 1;
                candidatesByJob.put(name, new Candidate(record, checkCount));
                boolean isRemoval = record.hasSetProcessCount()
                        && !record.getSetProcessCount().hasProcessCount();
                if (checkCount >= MIN_CHECK_COUNT || isRemoval) {
                    appendRecord(record);
                }
            });
        }
    }

    private Optional<LogRecord> decideRecord(JobState job) {
        boolean isOwner = job.getOwner().getNodeId().equals(nodeId);
        boolean isWaiting = ClusterTransitions.needsWriterAccess(state, job);
        if (!isWaiting && !job.containsProcessCounts(nodeId)) {
            return Optional.empty();
        }
        String name = job.getSpec().getName();
        int processCount = processCounter.applyAsInt(job.getSpec());
        int recordedCount = job.getProcessCountsOrDefault(nodeId, -1);
        SetProcessCount.Builder update =
                SetProcessCount.newBuilder().setJob(name).setNodeId(nodeId).setIncarnation(incarnation);
        LogRecord.Builder record = ClusterTransitions.newRecord();
        if (recordedCount >= 0 && (processCount > recordedCount || (isOwner && !isWaiting))) {
            return Optional.of(record.setSetProcessCount(update).build());
        }
        if (isOwner) {
            return processCount == recordedCount
                    ? Optional.empty()
                    : Optional.of(record.setSetProcessCount(update.setProcessCount(processCount))
                            .build());
        }
        if (!ClusterTransitions.canTakeJob(state, job, nodeId, processCount)) {
            return Optional.empty();
        }
        return Optional.of(record.setTakeJob(TakeJob.newBuilder()
                        .setJob(name)
                        .setTerm(job.getOwner().getTerm())
                        .setNodeId(nodeId)
                        .setIncarnation(incarnation)
                        .setProcessCount(processCount))
                .build());
    }

    /** The next check repeats a record that has had no effect. */
    private void appendRecord(LogRecord record) {
        loop.whenComplete(
                environment.log().append(record),
                result -> {
                    if (record.hasTakeJob() && result.getRejection().isEmpty()) {
                        LOG.warn(
                                "Node {} takes job {}, whose owner reaches fewer than its {} writer processes",
                                nodeId,
                                record.getTakeJob().getJob(),
                                record.getTakeJob().getProcessCount());
                    }
                },
                error -> LOG.debug("Cannot append {}: {}", record.getBodyCase(), error.toString()));
    }
}
