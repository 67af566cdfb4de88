package io.epochsink.table;

import com.google.common.collect.Maps;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.table.v1.LedgerEntry;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;

/** Finds the jobs whose watermark a restore of the catalog has removed, by the ledgers that it leaves in storage. Methods block. */
record LostJobReader(ObjectStorage storage, LoadedTable table, String catalogId) {
    /** Returns, by job name, the UUID for a new watermark. A retired job keeps its watermark, and loses its retirement. */
    Map<String, String> listLostJobs() {
        Map<String, String> uuidsByJob = new TreeMap<>(listJobsWithoutWatermark());
        table.getWatermarks().forEach((job, watermark) -> {
            if (hasRunSinceRetirement(job, watermark)) {
                uuidsByJob.put(job, watermark.jobUuid());
            }
        });
        return uuidsByJob;
    }

    /** An epoch that was uncommitted at the job's deletion closed before the retirement, and so before the last change of main. */
    private boolean hasRunSinceRetirement(String job, JobWatermark watermark) {
        Snapshot head = table.getMetadata().currentSnapshot();
        if (head == null || !table.isRetired(job)) {
            return false;
        }
        long lastChangeMillis = table.getMetadata().snapshotLog().stream()
                .mapToLong(HistoryEntry::timestampMillis)
                .reduce(head.timestampMillis(), Math::max);
        Ledger ledger = new Ledger(storage, table.getLocations().getLedgerDirectory(watermark.jobUuid()));
        // Only a first entry names its table, which tells a registered copy from its owner.
        return ledger.readAttempts(watermark.epoch() + 1).stream()
                        .anyMatch(entry -> entry.getClosedAtUnixMs() > lastChangeMillis)
                && ledger.readAttempts(1).stream()
                        .allMatch(entry -> entry.getTable().isEmpty() || isOfThisTable(entry));
    }

    private boolean isOfThisTable(LedgerEntry entry) {
        return entry.getTable().equals(table.getName()) && entry.getCatalogId().equals(catalogId);
    }

    /** An operator's removal of a watermark leaves the job's UUID in {@link RegisteredJobs}, and a restore does not. */
    private Map<String, String> listJobsWithoutWatermark() {
        Set<String> watermarkUuids = table.getWatermarks().values().stream()
                .map(JobWatermark::jobUuid)
                .collect(Collectors.toSet());
        Map<String, String> directoriesByUuid = Maps.filterKeys(
                new TableFiles(storage, table.getLocations()).listLedgers(), uuid -> !watermarkUuids.contains(uuid));
        if (directoriesByUuid.keySet().stream().allMatch(this::isRegistered)) {
            return Map.of();
        }
        // Only the last job of a name counts: a lost job may have been submitted again, and that watermark removed.
        Map<String, LedgerEntry> entriesByJob = new TreeMap<>();
        directoriesByUuid.values().stream()
                .flatMap(directory -> new Ledger(storage, directory).readAttempts(1).stream())
                .filter(this::isOfThisTable)
                .sorted(Comparator.comparingLong(LedgerEntry::getClosedAtUnixMs))
                .forEachOrdered(entry -> entriesByJob.put(entry.getJob(), entry));
        entriesByJob.keySet().removeAll(table.getJobNames());
        entriesByJob
                .values()
                .removeIf(entry -> isRegistered(entry.getJobUuid()) || isRegistered(computeSuccessorUuid(entry)));
        return new TreeMap<>(Maps.transformValues(entriesByJob, LostJobReader::computeSuccessorUuid));
    }

    /** It depends only on the lost job, so a later search recognizes the removal of the new watermark. */
    private static String computeSuccessorUuid(LedgerEntry entry) {
        return UUID.nameUUIDFromBytes(entry.getJobUuid().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private boolean isRegistered(String jobUuid) {
        return RegisteredJobs.containsJob(table.getMetadata(), jobUuid);
    }
}
