package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.AssignRound;
import io.epochsink.protocol.v1.JobState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/** Gives each member the same number of slices, within one, and moves as few slices as that allows. */
public final class SliceAssigner {
    static final int NO_OWNER = -1;

    /** {@code movedSliceCount} includes slices that had no owner before. */
    public record Assignment(AssignRound record, int movedSliceCount) {}

    private SliceAssigner() {}

    /** Assigns the slices of {@code job}, whose members and slice owners are those of the previous round. */
    public static Assignment assignSlices(JobState job, List<String> members) {
        int[] owners = findPreviousOwners(job, members);
        int[] freeCapacity = computeQuotas(owners, members.size());
        for (int slice = 0; slice < owners.length; slice++) {
            if (owners[slice] != NO_OWNER && freeCapacity[owners[slice]] > 0) {
                freeCapacity[owners[slice]]--;
            } else {
                owners[slice] = NO_OWNER;
            }
        }
        // Round robin, because adjacent slices often have similar load.
        Queue<Integer> receivers = new ArrayDeque<>();
        IntStream.range(0, members.size())
                .filter(member -> freeCapacity[member] > 0)
                .forEach(receivers::add);
        int movedSliceCount = 0;
        AssignRound.Builder record = AssignRound.newBuilder().addAllMembers(members);
        for (int previousOwner : owners) {
            int owner = previousOwner;
            if (owner == NO_OWNER) {
                owner = receivers.remove();
                movedSliceCount++;
                if (--freeCapacity[owner] > 0) {
                    receivers.add(owner);
                }
            }
            record.addSliceOwners(owner);
        }
        return new Assignment(record.build(), movedSliceCount);
    }

    /** Returns, by slice, the index in {@code members} of its previous owner. */
    static int[] findPreviousOwners(JobState job, List<String> members) {
        Map<String, Integer> indexByWriterId = new HashMap<>();
        for (String member : members) {
            indexByWriterId.put(member, indexByWriterId.size());
        }
        return IntStream.range(0, Jobs.getSliceCount(job))
                .map(slice -> slice < job.getSliceOwnersCount()
                        ? indexByWriterId.getOrDefault(job.getMembers(job.getSliceOwners(slice)), NO_OWNER)
                        : NO_OWNER)
                .toArray();
    }

    /** The slices that do not divide evenly go to the members that already hold the most. */
    private static int[] computeQuotas(int[] previousOwners, int memberCount) {
        int[] heldCounts = new int[memberCount];
        Arrays.stream(previousOwners).filter(owner -> owner != NO_OWNER).forEach(owner -> heldCounts[owner]++);
        int[] quotas = new int[memberCount];
        Arrays.fill(quotas, previousOwners.length / memberCount);
        IntStream.range(0, memberCount)
                .boxed()
                .sorted(Comparator.comparingInt(member -> -heldCounts[member]))
                .limit(previousOwners.length % memberCount)
                .forEach(member -> quotas[member]++);
        return quotas;
    }
}
