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
 * @param id "CLUSTER_UUID/TERM/NUMBER"
 * @param aligns in order of time; never empty
 */
public record Round(String id, List<Align> aligns) {
    public long getResumeEpoch() {
        return aligns.get(0).resumeEpoch();
    }

    public long getFirstAlignMicros() {
        return aligns.get(0).timeMicros();
    }

    /** Returns the rounds in the order of their opening. Arrival times would not do: an Align can be very late. */
    static List<Round> groupAligns(List<Align> aligns) {
        Map<String, Round> rounds = new LinkedHashMap<>();
        for (Align align : aligns) {
            rounds.computeIfAbsent(align.round(), id -> new Round(id, new ArrayList<>()))
                    .aligns()
                    .add(align);
        }
        List<String> clusters = rounds.values().stream()
                .map(round -> round.getIdPart(0))
                .distinct()
                .toList();
        return rounds.values().stream()
                .sorted(Comparator.<Round>comparingInt(round -> clusters.indexOf(round.getIdPart(0)))
                        .thenComparingLong(round -> Long.parseLong(round.getIdPart(1)))
                        .thenComparingLong(round -> Long.parseLong(round.getIdPart(2))))
                .toList();
    }

    private String getIdPart(int index) {
        return Splitter.on('/').splitToList(id).get(index);
    }
}
