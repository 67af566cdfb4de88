package io.epochsink.sources.spi;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Writer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds a source's new slices to its job. Only the process of a round's first member looks for them. */
public final class SliceDiscovery {
    private record Member(Writer writer, List<Slice> jobSlices) {}

    private volatile @Nullable Member firstMember;

    public void onAssigned(Writer writer, Assignment assignment) {
        Member previous = firstMember;
        if (assignment.memberIndex() == 0) {
            firstMember = new Member(writer, assignment.jobSlices());
        } else if (previous != null && previous.writer.equals(writer)) {
            firstMember = null;
        }
    }

    /** Calls {@code finder} with the job's slices, and adds those that it returns. An exception stops the job. */
    public void discoverSlices(UnaryOperator<List<Slice>> finder) {
        Member member = firstMember;
        if (member == null || !member.writer.getStatistics().isMember()) {
            return;
        }
        try {
            List<Slice> newSlices = finder.apply(member.jobSlices);
            int sliceCount = member.jobSlices.size() + newSlices.size();
            if (sliceCount > Limits.MAX_SLICES_PER_JOB) {
                throw new SourceException(
                        "The source has " + sliceCount + " slices; the limit of a job is " + Limits.MAX_SLICES_PER_JOB);
            }
            if (!newSlices.isEmpty()) {
                member.writer.addSlices(newSlices);
            }
        } catch (RuntimeException e) {
            JobFailures.failJob(member.writer, e);
        }
    }
}
