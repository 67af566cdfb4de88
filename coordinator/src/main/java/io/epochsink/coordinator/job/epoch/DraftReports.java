package io.epochsink.coordinator.job.epoch;

import com.google.common.collect.Iterables;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reports that an epoch is expected to get, and the upload of the manifest and ledger entry that follow from them.
 * That upload overlaps the writers' own. It is used only if the actual reports are equal to the expected ones.
 */
public final class DraftReports {
    private final int memberCount;
    private final SortedMap<Integer, Report> reportsByMember = new TreeMap<>();
    private @Nullable CompletableFuture<PreparedEpoch> write;

    DraftReports(int memberCount) {
        this.memberCount = memberCount;
    }

    /** Takes a group's draft, or its actual report. Only the first counts, so an epoch has at most one extra upload. */
    public void addReports(MemberGroup group, List<Report> parts) {
        for (int index = 0; index < parts.size(); index++) {
            reportsByMember.putIfAbsent(group.members.get(index).index, parts.get(index));
        }
    }

    public boolean needsWrite() {
        return write == null && reportsByMember.size() == memberCount;
    }

    void startWrite(Function<Collection<Report>, CompletableFuture<PreparedEpoch>> writer) {
        write = writer.apply(reportsByMember.values());
    }

    /** Returns the upload if it was started for {@code actualReports}, and clears the draft. */
    Optional<CompletableFuture<PreparedEpoch>> takeWrite(Collection<Report> actualReports) {
        Optional<CompletableFuture<PreparedEpoch>> result = Optional.ofNullable(write)
                .filter(started -> Iterables.elementsEqual(reportsByMember.values(), actualReports));
        clear();
        return result;
    }

    void clear() {
        reportsByMember.clear();
        write = null;
    }
}
