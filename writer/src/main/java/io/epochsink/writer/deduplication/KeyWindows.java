package io.epochsink.writer.deduplication;

import io.epochsink.protocol.v1.Align;
import io.epochsink.writer.record.JobFailureException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The key windows of all jobs of a process, within a memory limit. An evicted window is loaded again from its files. It is
 * thread-safe.
 */
public final class KeyWindows {
    private static final Logger LOG = LoggerFactory.getLogger(KeyWindows.class);

    private static final int MAX_BYTES_PER_KEY = 32;

    private record SliceId(String jobUuid, int slice) {}

    /** The least recently used is first. */
    private final Map<SliceId, KeyWindow> windows = new LinkedHashMap<>(16, 0.75f, true);

    private final long maxKeyCount;
    private long lastStagingNumber;

    public KeyWindows(long maxBytes) {
        maxKeyCount = maxBytes / MAX_BYTES_PER_KEY;
    }

    /** Begins a staging, which takes the windows of its slices from every staging that began earlier. */
    public synchronized EpochKeys beginStaging() {
        return new EpochKeys(this, ++lastStagingNumber);
    }

    /** Frees the windows of the job's slices that the round does not assign to this process. */
    public synchronized void retainAssignedSlices(Align align) {
        if (!windows.isEmpty()) {
            Set<Integer> slices = new HashSet<>();
            if (align.getSpec().hasDeduplication()) {
                align.getAssignmentsList().forEach(assignment -> slices.addAll(assignment.getSlicesList()));
            }
            windows.keySet().removeIf(id -> id.jobUuid().equals(align.getJobUuid()) && !slices.contains(id.slice()));
        }
    }

    synchronized @Nullable KeyWindow findWindow(Align align, int slice) {
        return windows.get(new SliceId(align.getJobUuid(), slice));
    }

    synchronized void putWindow(Align align, int slice, KeyWindow window) {
        windows.put(new SliceId(align.getJobUuid(), slice), window);
    }

    /** Evicts other windows until those of one staging, {@code used}, fit together with {@code addedKeyCount} further keys. */
    synchronized void enforceLimit(Align align, Collection<KeyWindow> used, long addedKeyCount) {
        long requiredCount =
                addedKeyCount + used.stream().mapToLong(KeyWindow::countKeys).sum();
        if (requiredCount > maxKeyCount) {
            throw new JobFailureException(
                    "deduplicate.window has %d keys in one writer process, whose heap allows %d. Give the writers a larger heap, add processes, or shorten the window; then resume the job"
                            .formatted(requiredCount, maxKeyCount));
        }
        long excessCount = addedKeyCount
                + windows.values().stream().mapToLong(KeyWindow::countKeys).sum()
                - maxKeyCount;
        if (excessCount <= 0) {
            return;
        }
        LOG.warn(
                "Job {} needs the memory of {} deduplication keys of other slices, which will be loaded again. If this repeats, enlarge the heap",
                align.getSpec().getName(),
                excessCount);
        Set<KeyWindow> retained = Set.copyOf(used);
        for (Iterator<KeyWindow> oldest = windows.values().iterator(); excessCount > 0 && oldest.hasNext(); ) {
            KeyWindow window = oldest.next();
            if (!retained.contains(window)) {
                excessCount -= window.countKeys();
                oldest.remove();
            }
        }
    }
}
