package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Lists;
import io.epochsink.table.api.MaintenanceSettings.Cleanup;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.StoredFile.EpochFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Deletes the ledger entries that have passed their retention, one page of one job at a time. It keeps the entry of every watermark within the grace period, from which a job continues after a restore of the catalog. */
final class LedgerTrimmer {
    private final PlannerContext context;
    private final CallSlot calls;

    /** The jobs that the current pass has yet to trim. */
    private final Queue<String> jobs = new ArrayDeque<>();

    /** The oldest entries of the first of {@link #jobs}; null until they are listed. */
    private @Nullable List<StoredFile> entries;

    /** The floor that was stored since {@link #entries} were listed. */
    private long storedFloor;

    /** The committed epochs at {@link #sampleNanos}, by job UUID. Without orphan removal, no marker has them. */
    private Map<String, Long> sampledEpochs = Map.of();

    private long sampleNanos;

    /** The previous sample, which has outlived the grace period. */
    private Map<String, Long> expiredEpochs = Map.of();

    LedgerTrimmer(PlannerContext context) {
        this.context = context;
        calls = new CallSlot(context, "trim the ledger");
    }

    void advanceState(TableVersion version, Cleanup settings, RetainedEpochs retained, Map<String, Long> markedEpochs) {
        if (!settings.trimsLedger()) {
            return;
        }
        sampleEpochs(version, settings.gracePeriod());
        if (jobs.isEmpty() && calls.isDue(settings.getCheckInterval())) {
            jobs.addAll(version.watermarks().keySet());
        }
        if (calls.getFailureCount() > 0 && calls.isFree() && !jobs.isEmpty()) {
            // One damaged ledger must not keep the others from being trimmed.
            jobs.add(jobs.remove());
            entries = null;
        }
        while (!jobs.isEmpty() && calls.isFree()) {
            Watermark watermark = version.watermarks().get(jobs.element());
            long firstNeededEpoch = watermark == null
                    ? 0
                    : Math.min(
                            retained.getFirstNeededEpoch(jobs.element(), watermark),
                            getFirstRestorableEpoch(watermark.jobUuid(), markedEpochs));
            if (watermark == null
                    || firstNeededEpoch <= 1
                    || !startNextCall(version, watermark, firstNeededEpoch, settings)) {
                jobs.remove();
                entries = null;
            }
        }
    }

    String getError() {
        return calls.getError();
    }

    private void sampleEpochs(TableVersion version, Duration gracePeriod) {
        if (sampledEpochs.isEmpty() || context.loop().getElapsed(sampleNanos).compareTo(gracePeriod) >= 0) {
            expiredEpochs = sampledEpochs;
            sampledEpochs = version.watermarks().values().stream()
                    .collect(Collectors.toMap(Watermark::jobUuid, Watermark::epoch, Math::min));
            sampleNanos = context.loop().getNanoTime();
        }
    }

    private long getFirstRestorableEpoch(String jobUuid, Map<String, Long> markedEpochs) {
        return Math.max(markedEpochs.getOrDefault(jobUuid, 0L), expiredEpochs.getOrDefault(jobUuid, 0L));
    }

    /** Returns false if the job has nothing left to trim. */
    private boolean startNextCall(TableVersion version, Watermark watermark, long firstNeededEpoch, Cleanup settings) {
        if (entries == null) {
            storedFloor = 0;
            calls.startCall(context.store().listLedgerEntries(watermark), listed -> entries = listed);
            return true;
        }
        Instant cutoff = Instant.ofEpochMilli(context.loop().getUnixMillis()).minus(settings.ledgerRetention());
        // The watermarks of a table's copy point into the ledger of the original.
        List<StoredFile> expired = entries.stream()
                .takeWhile(entry -> entry.tableUuid().equals(version.uuid())
                        && entry.modifiedAt().isBefore(cutoff)
                        && entry.kind() instanceof EpochFile file
                        && file.jobUuid().equals(watermark.jobUuid())
                        && file.epoch() < firstNeededEpoch)
                .toList();
        if (expired.isEmpty()) {
            return false;
        }
        long floor = ((EpochFile) expired.get(expired.size() - 1).kind()).epoch() + 1;
        if (storedFloor < floor) {
            // First, so that a reader can tell a trimmed entry from a lost one.
            calls.startCall(context.store().raiseLedgerFloor(watermark, floor), done -> storedFloor = floor);
        } else {
            calls.startCall(
                    context.store().deleteFiles(Lists.transform(expired, StoredFile::location)),
                    done -> entries = null);
        }
        return true;
    }
}
