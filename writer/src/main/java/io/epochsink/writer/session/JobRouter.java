package io.epochsink.writer.session;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobOwner;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.StagingStep;
import io.epochsink.protocol.v1.WatchJob;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the owner of one job, and passes that owner's messages to the process's sessions of the job. */
final class JobRouter {
    private static final Logger LOG = LoggerFactory.getLogger(JobRouter.class);

    private record Route(long term, NodeConnection connection) {}

    private final SessionContext context;
    private final String jobName;
    private final Collection<NodeConnection> connections;
    private final Map<String, WriterSession> sessions = new LinkedHashMap<>();
    // By the address of the open stream on which each was received.
    private final Map<String, JobOwner> owners = new TreeMap<>();
    private final Backoff restartBackoff;
    private final HeldSlices heldSlices = new HeldSlices();
    private final JobWarmUp warmUp;
    private final UploadRecovery uploadRecovery;
    private @Nullable Route route;
    // Of the last Align. They outlive their round, because their reported epochs can be saved until the next Align.
    private final List<StagingGroup> groups = new ArrayList<>();
    // Completes when the applications of the removed sessions have been told that their slices are revoked.
    private CompletableFuture<Void> removedSessionRevocations = CompletableFuture.completedFuture(null);
    // Whether an upload has exceeded its expected time since the last report, in any round.
    private boolean isUploadOverdue;
    // The reason of the owner's latest answer to a Join, if that was an exclusion.
    private @Nullable String exclusionReason;

    JobRouter(SessionContext context, String jobName, Collection<NodeConnection> connections) {
        this.context = context;
        this.jobName = jobName;
        this.connections = connections;
        Runnable repeatJoins = () -> sessions.values().forEach(WriterSession::repeatOutdatedJoin);
        warmUp = new JobWarmUp(context, repeatJoins);
        uploadRecovery = new UploadRecovery(context, () -> !sessions.isEmpty(), repeatJoins);
        restartBackoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2), context.random());
    }

    void watchJob(NodeConnection connection) {
        if (sessions.isEmpty()) {
            return;
        }
        connection.send(WriterMessage.newBuilder()
                .setJob(jobName)
                .setWatchJob(WatchJob.getDefaultInstance())
                .build());
    }

    void addSession(WriterSession session, long firstSequence) {
        sessions.put(session.getWriterId(), session);
        if (sessions.size() == 1) {
            // A node may have stopped announcing the owner while the process had no writer of the job.
            connections.forEach(this::watchJob);
        }
        session.start(firstSequence, heldSlices::getDigest, () -> warmUp.isComplete() && !uploadRecovery.isProbing());
        if (route != null) {
            session.onOwnerConnected(route.connection());
        }
    }

    void removeSession(WriterSession session) {
        if (sessions.remove(session.getWriterId(), session)) {
            session.leaveJob();
            removedSessionRevocations =
                    CompletableFuture.allOf(removedSessionRevocations, session.revokeSlicesUnlessMember());
        }
    }

    /** Returns whether the job has no session here, and no revocation that a later one would have to wait for. */
    boolean isUnused() {
        return sessions.isEmpty() && removedSessionRevocations.isDone();
    }

    /** Returns why this process does not serve the job, if it does not. */
    Optional<String> findError() {
        return sessions.values().stream()
                .flatMap(session -> session.findError().stream())
                .findFirst()
                .or(() -> Optional.of("an upload is overdue").filter(error -> isUploadOverdue))
                .or(this::findExclusion);
    }

    /** The exclusion of some writers is no error of a process that still has members. */
    private Optional<String> findExclusion() {
        return Optional.ofNullable(exclusionReason)
                .filter(reason -> sessions.values().stream()
                        .noneMatch(session -> session.getCounters().isMember.get()));
    }

    boolean hasOnlySourceErrors() {
        return findError().isPresent()
                && !isUploadOverdue
                && findExclusion().isEmpty()
                && sessions.values().stream().noneMatch(WriterSession::hasLogOrStagingError);
    }

    /** Makes every session give up its round, whatever state it is in, and join again after a delay. */
    void restartSessions() {
        route = null;
        groups.forEach(StagingGroup::stop);
        groups.clear();
        sessions.values().forEach(WriterSession::onOwnerLost);
        context.loop().schedule(restartBackoff.nextDelay(), this::updateRoute);
    }

    void onConnectionClosed(NodeConnection connection) {
        owners.remove(connection.getAddress());
        updateRoute();
    }

    void onMessage(NodeConnection connection, CoordinatorMessage message) {
        if (message.hasJobOwner()) {
            acceptJobOwner(connection, message.getJobOwner());
        } else if (isRoutedTo(connection)) {
            dispatchOwnerMessage(connection, message);
        } else if (message.hasRefusal() && message.getRefusal().getWriterId().isEmpty()) {
            notifyRefusal(message.getRefusal());
        }
    }

    /** Tells the applications of a refusal that changes no session. */
    void notifyRefusal(Refusal refusal) {
        sessions.values().forEach(session -> session.notifyRefusal(refusal));
    }

    private void acceptJobOwner(NodeConnection sender, JobOwner owner) {
        boolean isFirst = owners.isEmpty();
        owners.put(sender.getAddress(), owner);
        if (isFirst && owner.getTerm() == 0) {
            LOG.info("Job {} is not submitted or has no owner; waiting", jobName);
        }
        if (!updateRoute() && isRoutedTo(sender)) {
            sessions.values().forEach(session -> session.onOwnerConfirmed(owner.getTerm()));
        }
    }

    private void dispatchOwnerMessage(NodeConnection connection, CoordinatorMessage message) {
        warmUp.scheduleTimeout();
        switch (message.getBodyCase()) {
            case WARM_UP_JOB -> {
                uploadRecovery.setLayout(message.getWarmUpJob().getLayout());
                warmUp.startWarmUp(Align.newBuilder()
                        .setSpec(message.getWarmUpJob().getSpec())
                        .setLayout(message.getWarmUpJob().getLayout())
                        .build());
            }
            case ROUND_OPENED ->
                sessions.values()
                        .forEach(session ->
                                session.onRoundOpened(message.getRoundOpened().getRound()));
            case PROGRESS -> {
                groups.forEach(group -> group.onProgress(message.getProgress()));
                sessions.values().forEach(WriterSession::checkListenerQueue);
            }
            case ALIGN ->
                heldSlices
                        .completeAlign(message.getAlign())
                        .ifPresentOrElse(
                                align -> acceptAlign(connection, align), () -> rejectAlign(message.getAlign()));
            case REFUSAL -> {
                Refusal refusal = message.getRefusal();
                if (refusal.getJoinSequence() != 0 || refusal.getCode() == RefusalCode.REFUSAL_CODE_EXCLUDED) {
                    exclusionReason =
                            refusal.getCode() == RefusalCode.REFUSAL_CODE_EXCLUDED ? refusal.getReason() : null;
                }
                if (refusal.getCode() == RefusalCode.REFUSAL_CODE_EXCLUDED) {
                    uploadRecovery.onExclusion();
                }
                WriterSession session = sessions.get(refusal.getWriterId());
                if (session != null) {
                    session.onRefusal(refusal);
                } else if (refusal.getWriterId().isEmpty()) {
                    sessions.values().forEach(each -> each.onRefusal(refusal));
                }
            }
            default -> LOG.debug("Ignoring {} for job {}", message.getBodyCase(), jobName);
        }
    }

    /** The held list has changed since the Joins that {@code align} answers. The next Joins name the current one. */
    private void rejectAlign(Align align) {
        for (WriterAssignment assignment : align.getAssignmentsList()) {
            WriterSession session = sessions.get(assignment.getWriterId());
            if (session != null) {
                session.rejectAssignment(assignment);
            }
        }
    }

    /**
     * Forms the round's staging groups. No assignment is announced before all revocations of the job's writers in this
     * process, so an application never sees a slice's old owner act after its new one, however slow a log is.
     */
    private void acceptAlign(NodeConnection connection, Align align) {
        Map<GroupMember, WriterSession> members = new LinkedHashMap<>();
        for (WriterAssignment assignment : align.getAssignmentsList()) {
            WriterSession session = sessions.get(assignment.getWriterId());
            if (session != null) {
                session.acceptAlign(align, assignment).ifPresent(member -> members.put(member, session));
            }
        }
        if (members.isEmpty()) {
            return;
        }
        exclusionReason = null;
        uploadRecovery.setAlign(align);
        groups.stream().filter(group -> !group.isRunningIn(align.getRound())).forEach(StagingGroup::stop);
        boolean isTakeover =
                align.getResumeEpoch() > 1 && !align.getSpec().getPool().isEmpty();
        GroupCutter.History initialHistory = isTakeover ? GroupCutter.History.TAKEOVER : GroupCutter.History.NONE;
        GroupCutter.History history =
                groups.isEmpty() ? initialHistory : groups.get(0).getHistory();
        groups.removeIf(group -> !group.isRunningIn(align.getRound()));
        CompletableFuture<Void> revocations = CompletableFuture.allOf(
                removedSessionRevocations,
                StagingGroup.combineFutures(sessions.values().stream().map(WriterSession::revokeSlicesUnlessMember)),
                StagingGroup.combineFutures(members.keySet().stream().map(member -> member.rewind)));
        int groupSize = align.getIsGroup() ? align.getAssignmentsCount() : 1;
        for (List<GroupMember> groupMembers : Iterables.partition(members.keySet(), groupSize)) {
            StagingGroup group =
                    new StagingGroup(context, align, groupMembers, message -> sendGroupMessage(connection, message));
            groupMembers.forEach(
                    member -> Objects.requireNonNull(members.get(member)).setGroup(group));
            groups.add(group);
            // A missing writer has left or will send another Join, and either ends the round.
            if (groupMembers.size() == groupSize) {
                group.start(revocations, history);
            } else {
                group.stop();
            }
        }
        warmUp.startWarmUp(align);
    }

    private void sendGroupMessage(NodeConnection connection, WriterMessage.Builder message) {
        if (message.hasReport()) {
            isUploadOverdue = false;
        } else if (message.getStagingStatus().getStep() == StagingStep.STAGING_STEP_UPLOADING) {
            StagingStatus status = message.getStagingStatus();
            isUploadOverdue = !status.getIsThrottled() && (isUploadOverdue || !status.getIsAdvancing());
        }
        uploadRecovery.setUploadOverdue(isUploadOverdue);
        connection.send(message.setJob(jobName).build());
    }

    private boolean isRoutedTo(NodeConnection connection) {
        return route != null && route.connection() == connection;
    }

    /** Returns whether the route changed. */
    private boolean updateRoute() {
        Route selected = owners.values().stream()
                .filter(owner -> owner.getTerm() > 0)
                .max(Comparator.comparingLong(JobOwner::getTerm))
                .flatMap(owner -> findConnection(owner).map(connection -> new Route(owner.getTerm(), connection)))
                .orElse(null);
        if (Objects.equals(selected, route)) {
            return false;
        }
        route = selected;
        sessions.values().forEach(WriterSession::onOwnerLost);
        if (selected != null) {
            LOG.info(
                    "Job {} is owned by {} in term {}",
                    jobName,
                    selected.connection().getAddress(),
                    selected.term());
            sessions.values().forEach(session -> session.onOwnerConnected(selected.connection()));
        }
        return true;
    }

    /** Finds a stream to the owner. A seed may be another address of that node; the stream in use is preferred. */
    private Optional<NodeConnection> findConnection(JobOwner owner) {
        return connections.stream()
                .filter(connection -> connection.isOpenTo(owner.getNodeId())
                        || (connection.isOpen() && connection.getAddress().equals(owner.getAddress())))
                .max(Comparator.comparing(this::isRoutedTo));
    }
}
