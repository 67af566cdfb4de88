package io.epochsink.coordinator.node;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.pool.PoolStream;
import io.epochsink.coordinator.state.VersionedFields;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.Releases;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Hello;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Welcome;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of one writer process's stream: the handshake, heartbeats and batching. Used on the event loop only. */
public final class NodeStream implements WriterStream, PoolStream {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStream.class);
    private static final int MAX_DESCRIPTION_LENGTH = 200;
    private static final int MAX_BATCH_BYTES = Limits.MAX_MESSAGE_BYTES / 4;
    private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(20);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int PAUSE_TICK_COUNT = 20;

    private final CoordinatorNode node;
    private final NodeEnvironment environment;
    private final WriterConnection connection;
    private final Set<String> watchedJobs = new HashSet<>();
    private final CoordinatorBatch.Builder outbox = CoordinatorBatch.newBuilder();
    private int outboxBytes;
    private String processId = "";
    private String description = "(before Hello)";
    private String pool = "";
    private int featureVersion;
    private boolean isJavaLibrary;
    private boolean closed;
    private final SilenceDetector silence = new SilenceDetector();
    private boolean sentSinceTick;
    private long lastBatchNanos;
    /** False for a process of a pool, whose loss the node that places writers must notice. */
    private boolean allowsPauses;

    private boolean receivedSincePause;
    private int remainingPauseTickCount;

    NodeStream(CoordinatorNode node, NodeEnvironment environment, WriterConnection connection) {
        this.node = node;
        this.environment = environment;
        this.connection = connection;
    }

    /** Takes the next batch from the writer process. */
    public void onBatch(WriterBatch batch) {
        recordBatch();
        receivedSincePause = true;
        remainingPauseTickCount = 0;
        try {
            for (WriterMessage message : batch.getMessagesList()) {
                if (!closed) {
                    onMessage(message);
                }
            }
        } catch (RuntimeException error) {
            LOG.error("Cannot handle a message from process {}", description, error);
            close("The node could not handle a message");
        }
    }

    /** Ends the process's sessions, because the transport has closed. It may be called more than once. */
    public void onClose() {
        if (!closed) {
            closed = true;
            node.removeStream(this);
        }
    }

    @Override
    public String getProcessId() {
        return processId;
    }

    @Override
    public String getDescription() {
        return description;
    }

    @Override
    public boolean needsPageVerification() {
        return !isJavaLibrary;
    }

    @Override
    public Set<String> getCredentialScope() {
        return connection.getCredentialScope();
    }

    @Override
    public boolean canWriteJob(String job) {
        return connection.canWriteJob(job) && findVersionError(job).isEmpty();
    }

    @Override
    public Optional<String> findVersionError(String job) {
        JobState state = node.getRouting().state().getJobsMap().get(job);
        List<String> fieldNames = state == null || featureVersion >= Limits.WRITER_FEATURE_VERSION
                ? List.of()
                : VersionedFields.listUnsupportedByWriter(state, featureVersion);
        return fieldNames.isEmpty()
                ? Optional.empty()
                : Optional.of("Writer process %s does not support %s; upgrade it"
                        .formatted(description, String.join(", ", fieldNames)));
    }

    @Override
    public void send(CoordinatorMessage message) {
        if (closed) {
            return;
        }
        if (outboxBytes + message.getSerializedSize() > MAX_BATCH_BYTES) {
            flushOutbox();
        }
        if (outbox.getMessagesCount() == 0) {
            environment.loop().execute(this::flushOutbox);
        }
        outbox.addMessages(message);
        outboxBytes += message.getSerializedSize();
    }

    boolean isHandshakeComplete() {
        return !processId.isEmpty();
    }

    boolean isWatching(String job) {
        return watchedJobs.contains(job);
    }

    /** A process of a pool watches a job only once the job is placed, which needs the stream to one of the pool's owners. */
    boolean offersWriters(JobSpec job) {
        return isWatching(job.getName()) || (!pool.isEmpty() && pool.equals(job.getPool()));
    }

    /** Called once per heartbeat interval. */
    void onTick() {
        silence.recordTick();
        if (remainingPauseTickCount > 0) {
            // An interval of a pause counts as one with a heartbeat.
            remainingPauseTickCount--;
            recordBatch();
            return;
        }
        if (silence.hasTimedOut(isHandshakeComplete())) {
            closeAsSilent();
            return;
        }
        if (isHandshakeComplete() && silence.isInLastInterval()) {
            scheduleTimeout();
        }
        if (!sentSinceTick) {
            sendHeartbeat();
        }
        sentSinceTick = false;
    }

    void close(String reason) {
        if (!closed) {
            flushOutbox();
            connection.close(reason);
            onClose();
        }
    }

    /** Refuses a message that no job coordinator has seen. */
    void sendRefusal(WriterMessage message, RefusalCode code, String reason) {
        Refusal.Builder refusal =
                Refusal.newBuilder().setCode(code).setReason(reason).setRetryDelayMs((int) RETRY_DELAY.toMillis());
        if (message.hasJoin()) {
            refusal.setWriterId(message.getJoin().getWriterId())
                    .setJoinSequence(message.getJoin().getSequence());
        } else if (message.hasReport()) {
            refusal.setWriterId(message.getReport().getWriterId())
                    .setRound(message.getReport().getRound());
        }
        send(CoordinatorMessage.newBuilder()
                .setJob(message.getJob())
                .setRefusal(refusal)
                .build());
    }

    /** Only the owners of a process's jobs need to notice its loss quickly (journal/heartbeats.md). */
    private void sendHeartbeat() {
        CoordinatorBatch.Builder heartbeat = CoordinatorBatch.newBuilder();
        if (allowsPauses && receivedSincePause && watchedJobs.stream().noneMatch(node::ownsJob)) {
            receivedSincePause = false;
            recordBatch();
            remainingPauseTickCount = PAUSE_TICK_COUNT;
            heartbeat.setPauseMs(PAUSE_TICK_COUNT
                    * (int) environment.settings().getHeartbeatInterval().toMillis());
        }
        connection.send(heartbeat.build());
    }

    private void recordBatch() {
        silence.recordBatch();
        lastBatchNanos = environment.loop().getNanoTime();
    }

    /** The next tick would be half an interval late on average. A late timer leaves it to that tick, because batches may be unread. */
    private void scheduleTimeout() {
        EventLoop loop = environment.loop();
        Duration timeout = environment.settings().sessionTimeout();
        loop.schedule(Comparators.max(Duration.ZERO, timeout.minus(loop.getElapsed(lastBatchNanos))), () -> {
            Duration delay = loop.getElapsed(lastBatchNanos).minus(timeout);
            if (!closed && !delay.isNegative() && delay.compareTo(MAX_TIMER_DELAY) <= 0) {
                closeAsSilent();
            }
        });
    }

    private void closeAsSilent() {
        node.getTimedOutProcessIds().add(processId);
        LOG.info("Process {} has been silent for the session timeout", description);
        environment.observer().onSessionTimeout();
        close("Nothing arrived within the session timeout of "
                + environment.settings().sessionTimeout().toMillis() + " ms");
    }

    private void onMessage(WriterMessage message) {
        if (!isHandshakeComplete()) {
            onHello(message);
        } else if (message.hasPoolOffer()) {
            allowsPauses = false;
            node.acceptPoolOffer(this, message.getPoolOffer())
                    .ifPresentOrElse(
                            reason -> refuseStream(RefusalCode.REFUSAL_CODE_INVALID_MESSAGE, reason),
                            () -> watchOfferedJobs(message.getPoolOffer()));
        } else if (!Limits.NAME.matcher(message.getJob()).matches()) {
            sendRefusal(message, RefusalCode.REFUSAL_CODE_INVALID_MESSAGE, "The job name must match " + Limits.NAME);
        } else if (!connection.authorizeJob(message.getJob())) {
            sendRefusal(
                    message,
                    RefusalCode.REFUSAL_CODE_PERMISSION_DENIED,
                    "The writer's credential does not cover job " + message.getJob());
        } else if (message.hasJoin() || message.hasAddSlices()) {
            findVersionError(message.getJob())
                    .ifPresentOrElse(
                            reason -> sendRefusal(message, RefusalCode.REFUSAL_CODE_UNSUPPORTED_VERSION, reason),
                            () -> node.routeMessage(this, message));
        } else if (!message.hasWatchJob()) {
            node.routeMessage(this, message);
        } else if (watchedJobs.size() >= Limits.MAX_JOBS) {
            sendRefusal(
                    message,
                    RefusalCode.REFUSAL_CODE_LIMIT_EXCEEDED,
                    "A stream can watch at most " + Limits.MAX_JOBS + " jobs");
        } else {
            watchedJobs.add(message.getJob());
            send(node.getRouting().createJobOwner(message.getJob()));
        }
    }

    /** A process of a pool outlives any number of jobs, so it watches exactly those that it runs. */
    private void watchOfferedJobs(PoolOffer offer) {
        pool = offer.getPool();
        List<String> jobs = offer.getSharesList().stream()
                .map(JobShare::getJob)
                .filter(this::canWriteJob)
                .toList();
        watchedJobs.retainAll(Set.copyOf(jobs));
        for (String job : jobs) {
            if (watchedJobs.add(job)) {
                send(node.getRouting().createJobOwner(job));
            }
        }
    }

    private void onHello(WriterMessage message) {
        Hello hello = message.getHello();
        isJavaLibrary = WriterLibraries.isJavaLibrary(hello, connection.getUserAgent());
        // It appears in log lines.
        description = CharMatcher.javaIsoControl()
                .removeFrom(Ascii.truncate(hello.getDescription(), MAX_DESCRIPTION_LENGTH, "..."));
        if (hello.getProcessId().isEmpty() || hello.getProcessId().length() > MAX_DESCRIPTION_LENGTH) {
            refuseStream(
                    RefusalCode.REFUSAL_CODE_INVALID_MESSAGE, "A stream must start with a Hello with a process_id");
        } else if (hello.getProtocolVersion() != Limits.PROTOCOL_VERSION) {
            refuseStream(
                    RefusalCode.REFUSAL_CODE_UNSUPPORTED_VERSION,
                    "The writer has protocol_version %d, and the node has %d"
                            .formatted(hello.getProtocolVersion(), Limits.PROTOCOL_VERSION));
        } else if (hello.getFeatureVersion() < Releases.MIN_VERSION && isJavaLibrary) {
            refuseStream(
                    RefusalCode.REFUSAL_CODE_UNSUPPORTED_VERSION,
                    Releases.describeOutdated("Writer process " + description));
        } else {
            processId = hello.getProcessId();
            allowsPauses = hello.getSupportsPauses();
            featureVersion = Math.max(0, hello.getFeatureVersion());
            if (node.getTimedOutProcessIds().remove(processId)) {
                silence.extendTimeout();
            }
            NodeSettings settings = environment.settings();
            send(CoordinatorMessage.newBuilder()
                    .setWelcome(Welcome.newBuilder()
                            .setNodeId(node.getNodeId())
                            .setHeartbeatIntervalMs(
                                    (int) settings.getHeartbeatInterval().toMillis())
                            .setSessionTimeoutMs((int) settings.sessionTimeout().toMillis()))
                    .build());
            send(node.getRouting().createDirectory());
        }
    }

    private void refuseStream(RefusalCode code, String reason) {
        sendRefusal(WriterMessage.getDefaultInstance(), code, reason);
        close(reason);
    }

    private void flushOutbox() {
        if (outbox.getMessagesCount() > 0 && !closed) {
            connection.send(outbox.build());
            sentSinceTick = true;
            remainingPauseTickCount = 0;
        }
        outbox.clear();
        outboxBytes = 0;
    }
}
