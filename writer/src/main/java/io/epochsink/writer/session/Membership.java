package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.Rewind;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A writer's part in one round. */
final class Membership implements GroupMember.Session {
    /** The parts of the {@link WriterSession} that outlive a round. */
    record Owner(
            String writerId,
            SessionListener listener,
            LogWorker logWorker,
            SessionCounters counters,
            Backoff failureBackoff,
            BiConsumer<RoundId, Throwable> failureHandler) {}

    private enum State {
        REWINDING,
        /** The listener has been given this round's slices. */
        ASSIGNED,
        /** The writer has left the round. Its reported epochs can still be saved. */
        ENDED
    }

    final RoundId round;
    final GroupMember member;
    final String jobUuid;

    private final Owner owner;
    private final long sourceTimeGeneration;
    private final String eventTimeColumn;
    private final boolean hasJobSlices;
    private final SourceSpec source;
    /** The first epoch after the last update of the source, or 0. The generation can change a round after the spec. */
    private final long sourceChangeEpoch;

    private State state = State.REWINDING;
    private @Nullable StagingGroup group;
    private long savedEpoch;
    private String sourceError = "";
    private volatile ReadMonitor readMonitor = new ReadMonitor(List.of());
    /** Why staging has failed, in this round or an earlier one, since records were last reported. */
    private String stagingError;

    private boolean hasAnnouncedAssignment;

    /** Starts to rewind the log. */
    Membership(Owner owner, Align align, WriterAssignment assignment, @Nullable Membership previous) {
        this.owner = owner;
        round = align.getRound();
        jobUuid = align.getJobUuid();
        hasJobSlices = align.getSlicesCount() + align.getSpec().getFixedSliceCount() > 0;
        sourceTimeGeneration = align.getLayout().getSourceTimeGeneration();
        eventTimeColumn = align.getSpec().getEventTimeColumn();
        source = align.getSpec().getSource();
        if (previous == null || !previous.isContinuedBy(align)) {
            sourceChangeEpoch = 0;
        } else {
            sourceChangeEpoch = previous.source.equals(source) && previous.eventTimeColumn.equals(eventTimeColumn)
                    ? previous.sourceChangeEpoch
                    : align.getResumeEpoch();
        }
        hasAnnouncedAssignment = previous != null && previous.hasAnnouncedAssignment;
        stagingError = previous == null ? "" : previous.stagingError;
        if (previous != null && !align.getSpec().getPool().isEmpty()) {
            // A pool evicts after an uninterrupted error. Its sources set their error periodically, so it cannot stay.
            sourceError = previous.sourceError;
            readMonitor = previous.readMonitor;
        }
        SourceTimes savedTimes = new SourceTimes();
        if (previous != null && previous.isContinuedBy(align)) {
            SourceTimes earlier = previous.member.getSavedTimes();
            boolean hasSameColumn = previous.eventTimeColumn.equals(eventTimeColumn);
            if (hasSameColumn && previous.sourceTimeGeneration == sourceTimeGeneration) {
                savedTimes = earlier;
            } else if (hasSameColumn && sourceChangeEpoch < align.getResumeEpoch()) {
                // An operator's reset. After an update of the input, the slices count as resumed instead.
                savedTimes = earlier.createReset();
            }
        }
        member = new GroupMember(align, assignment, owner.logWorker().rewindLog(align, assignment), savedTimes, this);
        setSavedEpoch(align.getResumeEpoch() - 1);
    }

    boolean isRewoundBy(Align align) {
        return align.getJobUuid().equals(jobUuid) && align.getResumeEpoch() <= savedEpoch;
    }

    boolean isContinuedBy(Align align) {
        return align.getJobUuid().equals(jobUuid) && !isRewoundBy(align);
    }

    long getSavedEpoch() {
        return savedEpoch;
    }

    /** Returns whether the listener has been given slices, in this round or an earlier one. */
    boolean hasAnnouncedAssignment() {
        return hasAnnouncedAssignment;
    }

    void setGroup(StagingGroup stagingGroup) {
        group = stagingGroup;
    }

    void stopGroup() {
        if (group != null) {
            group.stop();
        }
    }

    void markEnded() {
        state = State.ENDED;
    }

    void setSourceError(String message) {
        sourceError = message;
    }

    void setStagingError(String message) {
        stagingError = message;
    }

    boolean hasStagingError() {
        return !stagingError.isEmpty();
    }

    /** Returns why the writer cannot stage or read its records, if it cannot. */
    Optional<String> findError() {
        return Stream.of(stagingError, getReadError())
                .filter(error -> !error.isEmpty())
                .findFirst();
    }

    /** Returns the source error, unless it concerns input that is no slice of this writer. */
    private String getReadError() {
        return !hasJobSlices || readMonitor.hasUnreadSlice() ? sourceError : "";
    }

    private void setSavedEpoch(long epoch) {
        savedEpoch = epoch;
        owner.counters().savedEpoch.set(Math.max(0, epoch));
    }

    @Override
    public CompletableFuture<Void> announceAssignment(Align align, WriterAssignment assignment, Rewind rewind) {
        checkRound(align.getRound(), State.REWINDING);
        state = State.ASSIGNED;
        hasAnnouncedAssignment = true;
        readMonitor = readMonitor.createSuccessor(rewind.appenders());
        return owner.listener().onAssigned(align, assignment, rewind);
    }

    @Override
    public void beforeEpochClose() {
        owner.listener().beforeEpochClose();
        readMonitor.sampleSlices();
    }

    @Override
    public boolean mayReadDisk() {
        return owner.logWorker().mayReadDisk();
    }

    @Override
    public String getSourceError() {
        return sourceError;
    }

    @Override
    public void onReported(Report report, Instant scheduledCloseTime) {
        checkRound(report.getRound(), State.ASSIGNED);
        owner.counters().countReport(report);
        if (report.getRangesList().stream().anyMatch(range -> range.getRecordCount() > 0)) {
            stagingError = "";
        }
        owner.listener().onReport(report, scheduledCloseTime);
    }

    @Override
    public void onSaved(LogEpoch epoch, Report report, long deadLetterCount, Instant scheduledCloseTime) {
        checkState(
                report.getEpoch() == savedEpoch + 1,
                "Epoch %s of writer %s is saved after epoch %s",
                report.getEpoch(),
                owner.writerId(),
                savedEpoch);
        setSavedEpoch(report.getEpoch());
        owner.failureBackoff().reset();
        owner.counters().countSaved(epoch.getSummary().recordCount(), deadLetterCount);
        owner.logWorker().markSaved(epoch, report, scheduledCloseTime);
    }

    @Override
    public void onFailure(Throwable error) {
        owner.failureHandler().accept(round, error);
    }

    private void checkRound(RoundId groupRound, State expectedState) {
        checkState(
                state == expectedState && round.equals(groupRound),
                "Writer %s is %s in round %s, but its group of round %s expects %s",
                owner.writerId(),
                state,
                round.getNumber(),
                groupRound.getNumber(),
                expectedState);
    }
}
