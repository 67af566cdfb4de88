package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.protocol.v1.JobState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses a round's members from the writers that joined it. */
final class MemberSelection {
    private enum Priority {
        /** Its log holds unsaved records, which another writer would have to read again. */
        PREVIOUS_MEMBER,
        NEW_WRITER,
        EXCLUDED
    }

    /** {@code indexInProcess} makes a scale-down take writers evenly from all processes. */
    private record Candidate(RegisteredWriter session, Priority priority, int indexInProcess) {}

    private MemberSelection() {}

    /** Returns up to {@code targetCount} members, with excluded writers only as far as its minimum needs them. */
    static List<RegisteredWriter> selectMembers(
            JobState job, int targetCount, List<RegisteredWriter> joined, Exclusions exclusions) {
        Set<String> previousMembers = Set.copyOf(job.getMembersList());
        Map<Map.Entry<WriterStream, Priority>, Integer> countsByProcess = new HashMap<>();
        List<Candidate> candidates = new ArrayList<>();
        int admissibleCount = 0;
        for (RegisteredWriter session : joined) {
            Priority priority = Priority.EXCLUDED;
            if (!exclusions.isExcluded(session.writerId)) {
                priority = previousMembers.contains(session.writerId) ? Priority.PREVIOUS_MEMBER : Priority.NEW_WRITER;
                admissibleCount++;
            }
            int index = countsByProcess.merge(Map.entry(session.stream, priority), 1, Integer::sum);
            candidates.add(new Candidate(session, priority, index));
        }
        int memberCount =
                Math.max(Math.min(admissibleCount, targetCount), job.getSpec().getMinWriterCount());
        return candidates.stream()
                .sorted(Comparator.comparing(Candidate::priority)
                        // Of the excluded writers, those with the fewest faults come first.
                        .thenComparing(candidate -> exclusions.getRemainingTime(candidate.session().writerId))
                        .thenComparingInt(Candidate::indexInProcess))
                .limit(memberCount)
                .map(Candidate::session)
                .toList();
    }
}
