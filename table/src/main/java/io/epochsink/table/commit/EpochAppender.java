package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.api.InvalidJobException;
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
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Adds the snapshots and watermarks of prepared epochs, or of a fence, to a request. */
public final class EpochAppender {
    private EpochAppender() {}

    /** Throws {@link InvalidJobException} if {@code base} cannot take the manifests of these epochs. */
    public static void checkEpochFiles(LoadedTable base, JobEpochs job) {
        TableChecks.checkCommittable(base.getName(), base.getMetadata());
        job.epochs().forEach(epoch -> parseManifest(epoch).ifPresent(manifest -> checkManifest(base, manifest)));
    }

    public static void registerJob(RequestBuilder request, String job) {
        request.getSourceTime().registerJob(job);
    }

    public static void closeJob(RequestBuilder request, String job) {
        request.getSourceTime()
                .closeJob(
                        job, request.getBase().findWatermark(job).orElseThrow().epoch());
    }

    /** Applies to the snapshots that are added afterwards, and to the table's properties. */
    public static RequestBuilder selectTableTimes(RequestBuilder request, boolean hasTableTimes) {
        if (!hasTableTimes) {
            request.getSourceTime().omitTimes();
        }
        return request;
    }

    public static void appendFence(RequestBuilder request, Map<String, String> newJobUuids) {
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(List.of(), Map.of()));
        newJobUuids.forEach((job, uuid) -> {
            request.setWatermark(job, JobWatermark.createInitial(uuid, snapshot));
            if (!ReplayWatermark.readProperty(request.getBase().getMetadata(), job)
                    .isEmpty()) {
                // The offsets that release 0.2.0 stored name no job UUID.
                request.setProperty(
                        ReplayWatermark.PROPERTY_PREFIX + job,
                        ReplayWatermark.createInitial(uuid).toJson());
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

    public static void appendEpochs(RequestBuilder request, List<JobEpochs> jobs, int index) {
        List<EpochManifest> manifests = new ArrayList<>();
        Map<String, Long> epochsByJob = new TreeMap<>();
        Map<String, Instant> sourceTimesByJob = new TreeMap<>();
        for (JobEpochs job : jobs) {
            PreparedEpoch epoch = job.epochs().get(index);
            parseManifest(epoch).ifPresent(manifests::add);
            epochsByJob.put(job.job(), epoch.getCheckpoint().getEpoch());
            Optional<Instant> sourceTime = findSourceTime(epoch.getCheckpoint());
            sourceTime.ifPresent(time -> sourceTimesByJob.put(job.job(), time));
            request.getSourceTime().setJobTimes(job.job(), sourceTime, findSavedThrough(epoch.getCheckpoint()));
            request.getOpenDeadLetters()
                    .setSavedCount(job.job(), epoch.getCheckpoint().getTotalDeadLetterCount());
        }
        Map<String, String> summary = Summaries.describeEpochs(
                epochsByJob, sourceTimesByJob, request.getBase().getJobNames().size());
        Snapshot snapshot = request.addSnapshot(SnapshotChange.createAppend(manifests, summary));
        for (JobEpochs job : jobs) {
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
