package io.epochsink.table.audit;

import io.epochsink.protocol.FileIdentities;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerOwner;
import io.epochsink.table.v1.LedgerSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Checks that no two jobs of a table have saved the same offsets of one Kafka partition or file. */
final class RepeatedInputAuditor {
    private static final Pattern TOPIC_ID = Pattern.compile("[A-Za-z0-9_-]{22}");

    private record SavedRange(
            String job, List<String> repeatedJobs, long startOffset, long endOffset, long firstLinesHash) {}

    private final Map<SliceKey, List<SavedRange>> rangesBySlice = new HashMap<>();

    /** Takes a job's last entry, and throws {@link DiscrepancyException} if it overlaps that of an earlier call. */
    void auditJob(LedgerEntry entry) {
        for (LedgerOwner owner : entry.getSlicesCount() == 0 ? List.<LedgerOwner>of() : entry.getOwnersList()) {
            for (int index = 0; index < owner.getSlicesCount(); index++) {
                LedgerSlice slice = entry.getSlices(owner.getSlices(index));
                SavedRange range = new SavedRange(
                        entry.getJob(),
                        entry.getRepeatsInputOfList(),
                        slice.getStartOffset(),
                        owner.getStartOffsets(index) + owner.getRangeLengths(index),
                        slice.getFirstLinesHash());
                List<SavedRange> others = rangesBySlice.computeIfAbsent(
                        new SliceKey(slice.getName(), slice.getIdentity()), key -> new ArrayList<>());
                others.forEach(other -> checkDisjoint(slice, other, range));
                others.add(range);
            }
        }
    }

    /** An application's identities need not be unique, and files with an equal short prefix can differ after it. */
    static boolean identifiesInput(String identity, long endOffset) {
        return TOPIC_ID.matcher(identity).matches()
                || FileIdentities.getPrefixLength(identity) >= Math.min(endOffset, FileIdentities.MAX_PREFIX_BYTES);
    }

    private static void checkDisjoint(LedgerSlice slice, SavedRange first, SavedRange second) {
        long startOffset = Math.max(first.startOffset, second.startOffset);
        long endOffset = Math.min(first.endOffset, second.endOffset);
        if (startOffset < endOffset
                && identifiesInput(slice.getIdentity(), endOffset)
                && !FileIdentities.differAfterPrefix(slice.getIdentity(), first.firstLinesHash, second.firstLinesHash)
                && !first.repeatedJobs.contains(second.job)
                && !second.repeatedJobs.contains(first.job)) {
            throw new DiscrepancyException(
                    "jobs %s and %s have both saved offsets %d to %d of %s. If that is intended or repaired, name one in the other's repeats_input_of"
                            .formatted(first.job, second.job, startOffset, endOffset - 1, slice.getName()));
        }
    }
}
