package io.epochsink.sources.spi;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Writer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds a source's new slices to its job. Only the process of a round's first member looks for them. */
public final class SliceDiscovery {
    private record Member(Writer writer, RoundId round, List<Slice> jobSlices) {}

    private final LatestRound latestRound = new LatestRound();
    private volatile @Nullable Member firstMember;

    public void onAssigned(Writer writer, Assignment assignment) {
        if (!latestRound.tryAdvance(assignment.round())) {
            return;
        }
        Member previous = firstMember;
        if (assignment.memberIndex() == 0) {
            firstMember = new Member(writer, assignment.round(), assignment.jobSlices());
        } else if (previous != null && !previous.round.equals(assignment.round())) {
            firstMember = null;
        }
    }

    /** Returns whether {@code writer} is the one for which this process looks for slices. */
    public boolean isDiscovering(Writer writer) {
        Member member = firstMember;
        return member != null && member.writer.equals(writer);
    }

    /** Calls {@code finder} with the job's slices, and adds those that it returns. An exception stops the job. */
    public void discoverSlices(UnaryOperator<List<Slice>> finder) {
        Member member = firstMember;
        if (member == null || !member.writer.getStatistics().isMember()) {
            return;
        }
        try {
            List<Slice> newSlices = finder.apply(member.jobSlices);
            SliceLists.findExceededLimit(Iterables.concat(member.jobSlices, newSlices))
                    .ifPresent(reason -> {
                        throw new SourceException(reason);
                    });
            // A later round may have slices with which the finder has not compared its results.
            if (!newSlices.isEmpty() && member.equals(firstMember)) {
                member.writer.addSlices(newSlices);
            }
        } catch (RuntimeException e) {
            JobFailures.failJob(member.writer, e);
        }
    }
}
