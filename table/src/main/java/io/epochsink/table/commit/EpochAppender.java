package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.EpochManifest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Adds the snapshots and watermarks of prepared epochs, or of a fence, to a request. */
public final class EpochAppender {
    private EpochAppender() {}

    /** Returns why the job's epochs can never be added to {@code base}, if they cannot. */
    public static Optional<String> findValidationError(LoadedTable base, JobEpochs job) {
        try {
            TableChecks.checkCommittable(base.getName(), base.getMetadata());
            checkContinuity(base, job);
            job.epochs().forEach(epoch -> parseManifest(epoch).ifPresent(manifest -> checkManifest(base, manifest)));
            return Optional.empty();
        } catch (InvalidJobException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Requires that no job has an obstacle. */
    public static void appendEpochs(RequestBuilder request, List<JobEpochs> jobs) {
        request.requireBaseSchema();
        int snapshotCount =
                jobs.stream().mapToInt(job -> job.epochs().size()).max().orElse(0);
        for (int index = 0; index < snapshotCount; index++) {
            appendSnapshot(request, jobs, index);
        }
    }

    public static void appendFence(RequestBuilder request, Map<String, String> newJobUuids) {
        newJobUuids.keySet().forEach(request.getSourceTime()::registerJob);
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(List.of(), Map.of()));
        Set<String> existingJobs = request.getBase().getJobNames();
        newJobUuids.forEach((job, uuid) -> {
            if (!existingJobs.contains(job)) {
                request.setWatermark(job, JobWatermark.createInitial(uuid, snapshot));
                if (!ReplayWatermark.readProperty(request.getBase().getMetadata(), job)
                        .isEmpty()) {
                    // The offsets that release 0.2.0 stored name no job UUID.
                    request.setProperty(
                            ReplayWatermark.PROPERTY_PREFIX + job,
                            ReplayWatermark.createInitial(uuid).toJson());
                }
            }
        });
    }

    static Optional<EpochManifest> parseManifest(PreparedEpoch epoch) {
        if (epoch.getManifest().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(StoredMessages.parseMessage(
                "the manifest record of epoch " + epoch.getCheckpoint().getEpoch(),
                epoch.getManifest(),
                EpochManifest.parser(),
                EpochManifest::getFormatVersion));
    }

    private static void appendSnapshot(RequestBuilder request, List<JobEpochs> jobs, int index) {
        List<JobEpochs> included =
                jobs.stream().filter(job -> index < job.epochs().size()).toList();
        List<EpochManifest> manifests = new ArrayList<>();
        Map<String, String> summary = new TreeMap<>();
        for (JobEpochs job : included) {
            PreparedEpoch epoch = job.epochs().get(index);
            parseManifest(epoch).ifPresent(manifests::add);
            summary.put(
                    Summaries.EPOCH_PREFIX + job.job(),
                    Long.toString(epoch.getCheckpoint().getEpoch()));
            Optional<Instant> sourceTime = findSourceTime(epoch.getCheckpoint());
            sourceTime.ifPresent(time -> summary.put(Summaries.SOURCE_TIME_PREFIX + job.job(), time.toString()));
            request.getSourceTime().setJobTimes(job.job(), sourceTime, findSavedThrough(epoch.getCheckpoint()));
        }
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(manifests, summary));
        for (JobEpochs job : included) {
            Checkpoint checkpoint = job.epochs().get(index).getCheckpoint();
            request.setWatermark(
                    job.job(),
                    new JobWatermark(
                            job.jobUuid(),
                            checkpoint.getEpoch(),
                            HexFormat.of().formatHex(checkpoint.getDigest().toByteArray()),
                            SnapshotPosition.of(snapshot),
                            requireNonNull(request.getBase().getWatermarks().get(job.job()))
                                    .firstSequenceNumber(),
                            Ledger.getEntryLocation(checkpoint),
                            checkpoint.getTotalRowCount(),
                            checkpoint.getTotalDeadLetterCount(),
                            findSourceTime(checkpoint).map(Instant::toString).orElse(null),
                            findSavedThrough(checkpoint).map(Instant::toString).orElse(null)));
        }
    }

    private static Optional<Instant> findSourceTime(Checkpoint checkpoint) {
        return checkpoint.hasSourceTimeMicros() && checkpoint.getSourceTimeMicros() != Long.MIN_VALUE
                ? Optional.of(Instant.EPOCH.plus(checkpoint.getSourceTimeMicros(), ChronoUnit.MICROS))
                : Optional.empty();
    }

    private static Optional<Instant> findSavedThrough(Checkpoint checkpoint) {
        return Optional.of(checkpoint.getCompleteness())
                .filter(Completeness::hasSavedThroughUnixMs)
                .map(completeness -> Instant.ofEpochMilli(completeness.getSavedThroughUnixMs()));
    }

    private static void checkContinuity(LoadedTable base, JobEpochs job) {
        Watermark watermark = base.findWatermark(job.job())
                .filter(found -> found.jobUuid().equals(job.jobUuid()))
                .orElseThrow(() -> new InvalidJobException("Table %s has no watermark for job %s with UUID %s"
                        .formatted(base.getName(), job.job(), job.jobUuid())));
        if (watermark.isRolledBack()) {
            throw new InvalidJobException("Table %s was rolled back, and lacks epochs %d to %d of job %s"
                    .formatted(base.getName(), watermark.lastEpochOnMain() + 1, watermark.epoch(), job.job()));
        }
        long previousEpoch = watermark.epoch();
        ByteString previousDigest = watermark.digest();
        for (PreparedEpoch epoch : job.epochs()) {
            Checkpoint checkpoint = epoch.getCheckpoint();
            if (checkpoint.getEpoch() != previousEpoch + 1
                    || !epoch.getPreviousDigest().equals(previousDigest)) {
                throw new InvalidJobException("Epoch %d of job %s does not follow epoch %d in table %s"
                        .formatted(checkpoint.getEpoch(), job.job(), previousEpoch, base.getName()));
            }
            previousEpoch = checkpoint.getEpoch();
            previousDigest = checkpoint.getDigest();
        }
    }

    static void checkManifest(LoadedTable base, EpochManifest manifest) {
        TableMetadata metadata = base.getMetadata();
        if (!manifest.getTableUuid().equals(metadata.uuid())) {
            throw new InvalidJobException("Table %s was recreated: its UUID is %s, and the epoch was written for %s"
                    .formatted(base.getName(), metadata.uuid(), manifest.getTableUuid()));
        }
        if (metadata.spec(manifest.getManifest().getSpecId()) == null) {
            throw new InvalidJobException("Table %s no longer has partition spec %d, in which the epoch was written"
                    .formatted(base.getName(), manifest.getManifest().getSpecId()));
        }
    }
}
