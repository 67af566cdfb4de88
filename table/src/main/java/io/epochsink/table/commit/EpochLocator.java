package io.epochsink.table.commit;

import com.google.common.collect.Maps;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.MainHistory;
import io.epochsink.table.metadata.ManifestListHeader;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.metadata.MissingEpochs.Evidence;
import io.epochsink.table.metadata.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Finds the epochs that the watermarks of a table name and its {@code main} may lack. */
record EpochLocator(ObjectStorage storage, MainHistory history) {
    /** Returns the ranges that no committed acceptance covers, by job name. If there is one, it reads a manifest list. */
    Map<String, MissingEpochs> findMissingEpochs(Map<String, JobWatermark> watermarks) {
        Map<String, JobWatermark> affected = Maps.filterValues(
                watermarks,
                watermark -> watermark.epoch() > 0
                        && history.needsAcceptance(watermark.snapshot().sequenceNumber()));
        if (affected.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> recordedEpochs = readRecordedEpochs();
        Map<String, MissingEpochs> ranges = new TreeMap<>();
        affected.forEach((job, watermark) -> ranges.put(job, findRange(job, watermark, recordedEpochs)));
        return ranges;
    }

    /** Returns the jobs' last epochs in epochsink's latest snapshot on {@code main}, unless that has expired. */
    private Map<String, Long> readRecordedEpochs() {
        return history.table().snapshots().stream()
                .filter(snapshot -> Summaries.isOwnSnapshot(snapshot)
                        && history.position().isLocated()
                        && snapshot.sequenceNumber() == history.position().sequenceNumber())
                .findFirst()
                .flatMap(snapshot -> ManifestListHeader.findHeader(storage, snapshot.manifestListLocation()))
                .map(ManifestListHeader::epochsByJob)
                .orElse(Map.of());
    }

    private MissingEpochs findRange(String job, JobWatermark watermark, Map<String, Long> recordedEpochs) {
        if (history.lacksEvidence(watermark.snapshot().sequenceNumber())) {
            return createRange(job, watermark, 0, Evidence.UNVERIFIED);
        }
        // The epoch before the first lost one, if every snapshot since the rollback's target is retained.
        long lastKeptEpoch = watermark.epoch() - 1;
        // The ranges of the acceptances that were rolled back too. No ancestor of the watermark has their epochs.
        List<MissingEpochs> gaps = new ArrayList<>();
        for (Snapshot snapshot : listAncestors(watermark.snapshot().snapshotId())) {
            if (Summaries.isOwnSnapshot(snapshot) && !history.needsAcceptance(snapshot.sequenceNumber())) {
                // A later snapshot on main can have the epochs of a gap.
                boolean isLatest =
                        snapshot.sequenceNumber() == history.position().sequenceNumber();
                if (!gaps.stream().allMatch(gap -> isLatest && gap.evidence() == Evidence.EXACT)) {
                    break;
                }
                long keptEpoch =
                        gaps.stream().mapToLong(gap -> gap.firstEpoch() - 1).reduce(lastKeptEpoch, Math::min);
                return createRange(job, watermark, keptEpoch, Evidence.EXACT);
            }
            gaps.addAll(listAcceptedRanges(snapshot, watermark.jobUuid()));
            lastKeptEpoch =
                    Math.min(lastKeptEpoch, Summaries.findEpoch(snapshot, job).orElse(Long.MAX_VALUE) - 1);
        }
        if (history.needsAcceptance(watermark.firstSequenceNumber())
                && !history.lacksEvidence(watermark.firstSequenceNumber())) {
            // Any epochs on main are of an earlier job with this name.
            return createRange(job, watermark, 0, Evidence.EXACT);
        }
        long recordedEpoch = recordedEpochs.getOrDefault(job, Long.MAX_VALUE);
        if (recordedEpoch < watermark.epoch()) {
            return createRange(job, watermark, recordedEpoch, Evidence.EXACT);
        }
        long retainedEpoch = history.table().snapshots().stream()
                .filter(snapshot -> !history.needsAcceptance(snapshot.sequenceNumber()))
                .flatMapToLong(snapshot -> Summaries.findEpoch(snapshot, job).stream())
                .filter(epoch -> epoch < watermark.epoch())
                .max()
                .orElse(0);
        return createRange(
                job,
                watermark,
                retainedEpoch,
                retainedEpoch == lastKeptEpoch ? Evidence.EXACT : Evidence.UNKNOWN_START);
    }

    private List<MissingEpochs> listAcceptedRanges(Snapshot snapshot, String jobUuid) {
        return history.acceptances().rollbacks().stream()
                .filter(rollback -> rollback.sequenceNumber() == snapshot.sequenceNumber())
                .flatMap(rollback -> rollback.lostEpochs().stream())
                .filter(range -> range.jobUuid().equals(jobUuid))
                .toList();
    }

    private static MissingEpochs createRange(
            String job, JobWatermark watermark, long lastKeptEpoch, Evidence evidence) {
        return new MissingEpochs(job, watermark.jobUuid(), lastKeptEpoch + 1, watermark.epoch(), evidence, null);
    }

    private List<Snapshot> listAncestors(long snapshotId) {
        TableMetadata table = history.table();
        return Stream.iterate(
                        table.snapshot(snapshotId),
                        Objects::nonNull,
                        child -> child.parentId() == null ? null : table.snapshot(child.parentId()))
                .limit(table.snapshots().size())
                .toList();
    }
}
