package io.epochsink.harness.history;

import com.google.common.base.Splitter;
import io.epochsink.harness.history.WriterEvent.Align;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An alignment round, as its members saw it.
 *
 * @param id unique, and starts with "CLUSTER_UUID/TERM/NUMBER"
 * @param aligns in order of time; never empty
 */
public record Round(String id, List<Align> aligns) {
    public long getResumeEpoch() {
        return aligns.get(0).resumeEpoch();
    }

    public long getFirstAlignMicros() {
        return aligns.get(0).timeMicros();
    }

    /** Returns whether this round has a lower term or number than {@code other}, in the same cluster. */
    public boolean precedes(Round other) {
        return getIdPart(0).equals(other.getIdPart(0))
                && Comparator.<Round>comparingLong(round -> Long.parseLong(round.getIdPart(1)))
                                .thenComparingLong(round -> Long.parseLong(round.getIdPart(2)))
                                .compare(this, other)
                        < 0;
    }

    public String getClusterUuid() {
        return getIdPart(0);
    }

    /** Returns the rounds in the order of their first Align. */
    static List<Round> groupAligns(List<Align> aligns) {
        Map<String, Round> rounds = new LinkedHashMap<>();
        for (Align align : aligns) {
            rounds.computeIfAbsent(align.round(), id -> new Round(id, new ArrayList<>()))
                    .aligns()
                    .add(align);
        }
        return List.copyOf(rounds.values());
    }

    private String getIdPart(int index) {
        return Splitter.on('/').splitToList(id).get(index);
    }
}
