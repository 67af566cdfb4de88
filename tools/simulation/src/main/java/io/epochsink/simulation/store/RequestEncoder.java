package io.epochsink.simulation.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ReplayBatch;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SnapshotInfo.Origin;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableVersion.Reference;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.v1.EntryReference;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns intents into one request and stores its manifest lists. It stands for the product's Iceberg request builder. */
final class RequestEncoder {
    /** Lower than the product's limit, so that a backlog often needs several requests. */
    private static final int MAX_DEAD_LETTER_EPOCHS = 3;

    /** Lower than the product's, so that outcomes are evicted while a committer still has their requests pending. */
    private static final int REQUEST_LOG_CAPACITY = 2;

    private final ObjectStore objects;
    private final TableState base;
    private final SimulatedRequest request;
    private @Nullable Snapshot head;

    RequestEncoder(ObjectStore objects, TableState base, SimulatedProcess sender) {
        this.objects = objects;
        this.base = base;
        request = new SimulatedRequest(
                base,
                sender,
                new ArrayList<>(),
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        head = base.findSnapshot(TableState.MAIN).orElse(null);
    }

    BuildResult encodeIntents(List<CommitIntent> intents) {
        if (head != null) {
            objects.readObject(head.manifestList(), Snapshot.class);
        }
        request.intents().addAll(intents);
        for (CommitIntent intent : intents) {
            Optional<BuildResult> refusal = encodeIntent(intent);
            if (refusal.isPresent()) {
                return refusal.get();
            }
        }
        if (request.snapshots().isEmpty()) {
            return new BuildResult.NothingToCommit();
        }

        Reference main = request.references().get(TableState.MAIN);
        if (main == null) {
            request.expiredSnapshotIds().clear();
        }
        return new BuildResult.Built(
                request,
                main == null
                        ? requireNonNull(Iterables.getLast(request.snapshots())).id()
                        : main.snapshotId());
    }

    static DeadLetterBacklog readBacklog(ObjectStore objects, CommitIntent.JobDeadLetters job) {
        objects.readObject(job.committed().ledgerLocation(), LedgerRecord.class);
        return DeadLetterBacklog.findBacklog(
                job,
                findLastDeadLetters(objects, job.committed().digest()),
                reference -> Optional.of(
                                objects.getLedgerRecord(reference.getDigest()).location())
                        .filter(objects::hasObject)
                        .map(location -> findLastDeadLetters(
                                objects,
                                objects.readObject(location, LedgerRecord.class)
                                        .epoch()
                                        .previous()
                                        .getDigest())));
    }

    private static EntryReference findLastDeadLetters(ObjectStore objects, ByteString digest) {
        for (ByteString next = digest;
                !next.isEmpty();
                next = objects.getLedgerEntry(next).previous().getDigest()) {
            LedgerRecord entry = objects.getLedgerRecord(next);
            if (entry.deadLetters().isPresent()) {
                return EntryReference.newBuilder()
                        .setEpoch(entry.getEpochNumber())
                        .setDigest(next)
                        .build();
            }
        }
        return EntryReference.getDefaultInstance();
    }

    private Optional<BuildResult> encodeIntent(CommitIntent intent) {
        if (intent instanceof CommitIntent.Epochs epochs) {
            appendEpochs(epochs);
        } else if (intent instanceof CommitIntent.RestoreReference reference) {
            return restoreReference(reference);
        } else if (intent instanceof CommitIntent.Fence fence) {
            Maps.filterKeys(fence.newJobUuids(), job -> !base.watermarks.containsKey(job))
                    .forEach((job, uuid) ->
                            request.watermarks().put(job, new Watermark(uuid, 0, ByteString.EMPTY, "", 0, 0)));
            fence.newJobUuids()
                    .keySet()
                    .forEach(job -> editSourceTime(
                            job, stored -> new JobSourceTime(stored.time(), false, stored.generation())));

            extendMain(List.of(), Set.of());
        } else if (intent instanceof CommitIntent.SchemaUpdate update) {
            return updateSchema(update);
        } else if (intent instanceof CommitIntent.Request queued) {
            settleRequest(queued.request(), queued.refusal());
        } else if (intent instanceof CommitIntent.DeadLetters deadLetters) {
            extendMain(
                    deadLetters.jobs().stream()
                            .flatMap(job -> publishDeadLetters(job).stream())
                            .toList(),
                    Set.of());
        } else if (intent instanceof CommitIntent.Rewrites rewrites) {
            appendRewrites(rewrites.rewrites());
        } else if (intent instanceof CommitIntent.Properties properties) {
            request.updates().add(next -> next.properties.putAll(properties.values()));
        } else if (intent instanceof CommitIntent.GuardTag) {
            request.references()
                    .put(
                            CommitIntent.GuardTag.TAG,
                            TableState.createReference(addSnapshot(null, Origin.GUARD, List.of(), Map.of()), true));
        } else {
            request.expiredSnapshotIds().addAll(((CommitIntent.Expiry) intent).snapshotIds());
        }
        return Optional.empty();
    }

    /** A requested schema is valid if it is a number. */
    private Optional<BuildResult> updateSchema(CommitIntent.SchemaUpdate update) {
        for (CommitIntent.JobSchema change : update.jobs()) {
            if (Ints.tryParse(change.request().getRequestedSchemaJson()) == null) {
                return Optional.of(new BuildResult.InvalidSchema(change, "simulated invalid schema"));
            }
        }
        request.updates().add(next -> next.schemaId++);
        extendMain(List.of(), Set.of());
        return Optional.empty();
    }

    private void settleRequest(TableRequest queued, String refusal) {
        RequestLog log =
                base.requestLog.addEntry(queued.getId(), getNextSequenceNumber(), refusal, REQUEST_LOG_CAPACITY);
        request.updates().add(next -> next.requestLog = log);
        List<Manifest> added = new ArrayList<>();
        if (refusal.isEmpty()) {
            switch (queued.getChangeCase()) {
                case SOURCE_TIME ->
                    editSourceTime(
                            queued.getSourceTime().getJob(),
                            stored -> new JobSourceTime(
                                    stored.time(),
                                    stored.retired() || queued.getSourceTime().hasRetire(),
                                    stored.generation() + 1));
                case REPLAY -> {
                    ReplayBatch batch = queued.getReplay();
                    added.add(objects.readObject(batch.getEntryLocation(), Manifest.class));
                    request.updates()
                            .add(next -> next.properties.put(
                                    ReplayFiles.getBatchProperty(batch.getJobUuid()), Long.toString(batch.getBatch())));
                }
                case SETTINGS -> applySettings(queued.getSettings());
                case SCHEMA_JSON -> request.updates().add(next -> next.schemaId++);
                default -> throw new IllegalArgumentException("Cannot simulate " + queued.getChangeCase());
            }
        }
        extendMain(added, Set.of());
    }

    private void editSourceTime(String job, UnaryOperator<JobSourceTime> edit) {
        base.findSourceTime(job)
                .map(edit)
                .ifPresent(edited -> request.updates().add(next -> next.sourceTimes.put(job, edited)));
    }

    private void applySettings(TableSettings settings) {
        request.updates()
                .add(next -> settings.getDefaultPropertiesMap()
                        .forEach((key, value) -> next.properties.putIfAbsent(key, value)));
        if (!settings.getDeadLetterLocations().isEmpty()) {
            request.updates()
                    .add(next ->
                            next.properties.put(TableVersion.DEAD_LETTER_PROPERTY, settings.getDeadLetterLocations()));
        }
    }

    private void appendEpochs(CommitIntent.Epochs epochs) {
        request.epochs().addAll(epochs.jobs());
        for (int index = 0; index < epochs.getSnapshotCount(); index++) {
            List<Manifest> added = new ArrayList<>();
            for (CommitIntent.JobEpochs job : epochs.jobs()) {
                if (index < job.epochs().size()) {
                    LedgerRecord entry = objects.getLedgerRecord(
                            job.epochs().get(index).getCheckpoint().getDigest());
                    entry.data().ifPresent(added::add);
                    setWatermark(job.job(), entry);
                }
            }
            extendMain(added, Set.of());
        }
    }

    /** Moves the job's watermark, and returns the manifests that it then covers. */
    private List<Manifest> publishDeadLetters(CommitIntent.JobDeadLetters job) {
        LedgerRecord last = objects.readObject(job.committed().ledgerLocation(), LedgerRecord.class);
        List<LedgerRecord> entries = readBacklog(objects, job).epochs().stream()
                .map(epoch -> objects.getLedgerRecord(epoch.getDigest()))
                .limit(MAX_DEAD_LETTER_EPOCHS)
                .toList();
        setWatermark(job.job(), entries.isEmpty() ? last : requireNonNull(Iterables.getLast(entries)));
        return entries.stream()
                .flatMap(entry -> entry
                        .deadLetters()
                        .filter(manifest -> manifest.streamLocations().allMatch(objects::hasObject))
                        .map(manifest -> job.isRolledBack(entry.getEpochNumber()) ? copyFiles(manifest) : manifest)
                        .stream())
                .toList();
    }

    private Manifest copyFiles(Manifest manifest) {
        StoredFile.Kind kind = new StoredFile.CopiedFile(base.lastSequenceNumber);
        return objects.putManifest(
                base.name,
                kind,
                0,
                manifest.files().stream()
                        .map(file -> objects.putContentFile(base.name, kind, file.rowIds(), ""))
                        .toList());
    }

    private void appendRewrites(List<Rewrite> rewrites) {
        Rewrite.ManifestIndex index = Rewrite.ManifestIndex.create(Lists.transform(getHeadManifests(), Manifest::info));
        List<Manifest> added = new ArrayList<>();
        Set<String> removed = new HashSet<>();
        for (Rewrite rewrite : rewrites) {
            if (rewrite.isValidOn(base.getVersion(), index)) {
                rewrite.result().getLiveFilesList().forEach(output -> added.add(objects.getManifest(output)));
                removed.addAll(Rewrite.getLocations(rewrite.task().getInputsList()));
            }
        }
        if (!removed.isEmpty()) {
            request.rewriteSnapshots().add(extendMain(added, removed));
        }
    }

    private Optional<BuildResult> restoreReference(CommitIntent.RestoreReference intent) {
        try {
            TableState version = objects.readObject(intent.metadataLocation(), TableState.class);
            Snapshot original = objects.readObject(
                    version.findSnapshot(intent.name()).orElseThrow().manifestList(), Snapshot.class);
            original.manifests().forEach(manifest -> objects.readObject(manifest.getLocation(), Manifest.class));
            Snapshot copy = addSnapshot(original, Origin.RESTORED_COPY, original.manifests(), original.lastEpochs());
            request.references()
                    .put(
                            intent.name(),
                            TableState.createReference(
                                    copy,
                                    requireNonNull(version.references.get(intent.name()))
                                            .isTag()));
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(new BuildResult.Unrestorable(intent.name(), e.toString()));
        }
    }

    private void setWatermark(String job, LedgerRecord entry) {
        Checkpoint checkpoint = entry.epoch().checkpoint();
        request.watermarks()
                .put(
                        job,
                        new Watermark(
                                entry.epoch().job().getUuid(),
                                checkpoint.getEpoch(),
                                checkpoint.getDigest(),
                                entry.location(),
                                checkpoint.getEpoch(),
                                checkpoint.getTotalDeadLetterCount()));
        Optional<Instant> sourceTime = Optional.of(checkpoint)
                .filter(Checkpoint::hasSourceTimeMicros)
                .map(stored -> Instant.EPOCH.plus(stored.getSourceTimeMicros(), ChronoUnit.MICROS));
        editSourceTime(
                entry.epoch().job().getSpec().getName(),
                stored -> new JobSourceTime(sourceTime, stored.retired(), stored.generation()));
    }

    private Snapshot extendMain(List<Manifest> added, Set<String> removed) {
        Map<String, Long> lastEpochs = new HashMap<>(head == null ? Map.of() : head.lastEpochs());
        request.watermarks().forEach((job, watermark) -> lastEpochs.put(job, watermark.epoch()));
        List<Manifest> manifests = new ArrayList<>(
                Lists.transform(added, manifest -> manifest.withSequenceNumber(getNextSequenceNumber())));
        getHeadManifests().stream()
                .filter(manifest -> !removed.contains(manifest.getLocation()))
                .forEach(manifests::add);
        Snapshot snapshot = addSnapshot(head, Origin.OWN, manifests, lastEpochs);
        request.references().put(TableState.MAIN, TableState.createReference(snapshot, false));
        head = snapshot;
        return snapshot;
    }

    private Snapshot addSnapshot(
            @Nullable Snapshot parent, Origin origin, List<Manifest> manifests, Map<String, Long> lastEpochs) {
        Snapshot snapshot = new Snapshot(
                objects.createId(),
                parent,
                getNextSequenceNumber(),
                objects.getTime().toEpochMilli(),
                origin,
                objects.createLocation(base.name, "list"),
                manifests,
                lastEpochs);
        objects.putObject(
                snapshot.manifestList(), base.name, new StoredFile.RequestFile(base.lastSequenceNumber), snapshot);
        request.snapshots().add(snapshot);
        return snapshot;
    }

    private long getNextSequenceNumber() {
        return base.lastSequenceNumber + request.snapshots().size() + 1;
    }

    private List<Manifest> getHeadManifests() {
        return head == null ? List.of() : head.manifests();
    }
}
