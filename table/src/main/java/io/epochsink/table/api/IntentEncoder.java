package io.epochsink.table.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.api.SnapshotChain.Assertion;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides what the request for a list of intents holds and asserts. Production and the simulation differ only in their {@link RequestFormat}. */
public record IntentEncoder(String table, TableView base, RequestFormat format, Limits limits) {
    /** With a job's name, the table property in which its writers keep the identities of their source's fields. */
    public static final String FIELD_IDENTITIES_PREFIX = "epochsink.field-identities.";

    /** With a job's name, the dead-letter table's property with the last rolled-back epoch that may await its publication, or 0. */
    public static final String ROLLED_BACK_EPOCH_PREFIX = "epochsink.rolled-back-epoch.";

    public record Limits(int deadLetterEpochsPerJob, int requestLogCapacity) {
        public static final Limits DEFAULTS = new Limits(100, RequestLog.CAPACITY);
    }

    public BuildResult encodeIntents(List<CommitIntent> intents) {
        if (Iterables.getFirst(intents, null) instanceof CommitIntent.Request queued) {
            settleRequest(queued);
            return finishRequest(intents);
        }
        for (CommitIntent.Epochs epochs : Iterables.filter(intents, CommitIntent.Epochs.class)) {
            for (JobEpochs job : epochs.jobs()) {
                Optional<String> reason = findValidationError(job);
                if (reason.isPresent()) {
                    return new BuildResult.Uncommittable(job.job(), reason.get());
                }
            }
        }
        SnapshotChain chain = format.startRequest();
        return encodeUntilRefusal(chain, intents)
                .orElseGet(() ->
                        chain.getSnapshotCount() == 0 ? new BuildResult.NothingToCommit() : finishRequest(intents));
    }

    /** A fence replaces the snapshots that would add the first files of a partition spec. They are planned again on its head. */
    private BuildResult finishRequest(List<CommitIntent> intents) {
        Set<Integer> specIds = format.listUnusedSpecIds();
        if (!specIds.isEmpty()) {
            SnapshotChain chain = format.startRequest();
            Optional<BuildResult> refusal =
                    encodeUntilRefusal(chain, Iterables.filter(intents, intent -> !intent.movesMain()));
            if (refusal.isPresent()) {
                return refusal.get();
            }
            format.appendSpecFence(specIds);
        }
        return format.finishRequest();
    }

    private Optional<BuildResult> encodeUntilRefusal(SnapshotChain chain, Iterable<CommitIntent> intents) {
        for (CommitIntent intent : intents) {
            Optional<BuildResult> refusal = encodeIntent(chain, intent);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        return Optional.empty();
    }

    /** Returns why the job's epochs can never be added to the base, if they cannot. */
    public Optional<String> findValidationError(JobEpochs job) {
        return findRefusal(() -> {
            checkContinuity(job);
            format.checkEpochFiles(job);
        });
    }

    private Optional<BuildResult> encodeIntent(SnapshotChain chain, CommitIntent intent) {
        if (intent instanceof CommitIntent.Epochs epochs) {
            appendEpochs(chain, epochs);
        } else if (intent instanceof CommitIntent.Fence fence) {
            fence.newJobUuids().keySet().forEach(format::registerJob);
            fence.closedJobs().forEach(format::closeJob);
            format.appendFence(Maps.filterKeys(fence.newJobUuids(), job -> !hasWatermark(job)));
        } else if (intent instanceof CommitIntent.SchemaUpdate update) {
            return appendSchemaUpdate(chain, update);
        } else if (intent instanceof CommitIntent.DeadLetters deadLetters) {
            format.appendDeadLetters(deadLetters.jobs().stream()
                    .map(job -> PublicationException.callForJob(job.job(), () -> selectDeadLetters(chain, job)))
                    .toList());
        } else if (intent instanceof CommitIntent.Rewrites rewrites) {
            appendRewrites(chain, rewrites.rewrites());
        } else if (intent instanceof CommitIntent.Properties properties) {
            properties.values().forEach(chain::setProperty);
        } else if (intent instanceof CommitIntent.MainRetention retention) {
            chain.setMainRetention(retention.reference());
        } else if (intent instanceof CommitIntent.ReferenceLoss loss) {
            format.setLostReferences(loss.record());
            chain.dropReferences(loss.droppedNames());
        } else if (intent instanceof CommitIntent.GuardTag) {
            format.addGuardTag();
        } else if (intent instanceof CommitIntent.RestoreReference reference) {
            checkState(
                    !base.getVersion().references().containsKey(reference.name()),
                    "The reference %s to restore exists",
                    reference.name());
            return format.restoreReference(reference)
                    .map(reason -> new BuildResult.Unrestorable(reference.name(), reason));
        } else {
            chain.expireSnapshots(((CommitIntent.Expiry) intent).snapshotIds());
        }
        return Optional.empty();
    }

    private boolean hasWatermark(String job) {
        return base.getVersion().watermarks().containsKey(job)
                || base.getVersion().watermarkErrors().containsKey(job);
    }

    private void appendEpochs(SnapshotChain chain, CommitIntent.Epochs epochs) {
        chain.addAssertion(Assertion.SCHEMA_ID);
        IntStream.range(0, epochs.getSnapshotCount())
                .forEach(index -> format.appendEpochs(
                        epochs.jobs().stream()
                                .filter(job -> index < job.epochs().size())
                                .toList(),
                        index));
    }

    private void checkContinuity(JobEpochs job) {
        Watermark watermark = base.findWatermark(job.job())
                .filter(found -> found.jobUuid().equals(job.jobUuid()))
                .orElseThrow(() -> new InvalidJobException("Table %s has no watermark for job %s with UUID %s"
                        .formatted(table, job.job(), job.jobUuid())));
        if (watermark.isRolledBack()) {
            throw new InvalidJobException(base.describeRollback(table, job.job()));
        }
        long previousEpoch = watermark.epoch();
        ByteString previousDigest = watermark.digest();
        for (PreparedEpoch epoch : job.epochs()) {
            Checkpoint checkpoint = epoch.getCheckpoint();
            if (checkpoint.getEpoch() != previousEpoch + 1
                    || !epoch.getPreviousDigest().equals(previousDigest)) {
                throw new InvalidJobException("Epoch %d of job %s does not follow epoch %d in table %s"
                        .formatted(checkpoint.getEpoch(), job.job(), previousEpoch, table));
            }
            previousEpoch = checkpoint.getEpoch();
            previousDigest = checkpoint.getDigest();
        }
    }

    /** A refusal is committed too, because only that keeps another committer from applying the request later. */
    private void settleRequest(CommitIntent.Request intent) {
        TableRequest request = intent.request();
        String refusal = intent.refusal().isEmpty()
                ? findRefusal(() -> applyChange(request)).orElse("")
                : intent.refusal();
        if (!refusal.isEmpty()) {
            format.startRequest();
            format.appendFence(Map.of());
        }
        format.setRequestLog(base.getRequestLog()
                .addEntry(
                        request.getId(),
                        base.getVersion().lastSequenceNumber().value() + 1,
                        refusal,
                        limits.requestLogCapacity()));
    }

    private void applyChange(TableRequest request) {
        SnapshotChain chain = format.startChange(request);
        if (request.hasSchemaJson()) {
            chain.addAssertion(Assertion.SCHEMA_ID);
            chain.addAssertion(Assertion.LAST_FIELD_ID);
        }
        if (chain.getSnapshotCount() == 0) {
            format.appendFence(Map.of());
        }
    }

    /** Returns the first change that is invalid by itself. */
    private Optional<BuildResult> appendSchemaUpdate(SnapshotChain chain, CommitIntent.SchemaUpdate update) {
        List<String> schemas = new ArrayList<>();
        for (CommitIntent.JobSchema change : update.jobs()) {
            String schema = change.request().getRequestedSchemaJson();
            String identities = change.request().getFieldIdentities();
            String property = FIELD_IDENTITIES_PREFIX + change.job();
            boolean changesIdentities = !identities.isEmpty()
                    && !identities.equals(base.getVersion().properties().get(property));
            if (!changesIdentities || !schema.equals(change.request().getExpectedSchemaJson())) {
                Optional<String> error = findRefusal(() -> format.checkSchemaUnion(List.of(schema)));
                if (error.isPresent()) {
                    return Optional.of(new BuildResult.InvalidSchema(change, error.get()));
                }
                schemas.add(schema);
                if (schemas.size() > 1
                        && findRefusal(() -> format.checkSchemaUnion(schemas)).isPresent()) {
                    // The job gets a round on the new schema, and asks for what it still lacks.
                    schemas.remove(schemas.size() - 1);
                    continue;
                }
            }
            if (changesIdentities) {
                chain.setProperty(property, identities);
            }
        }
        if (!schemas.isEmpty()) {
            format.setSchemaUnion(schemas);
            chain.addAssertion(Assertion.LAST_FIELD_ID);
        }
        chain.addAssertion(Assertion.SCHEMA_ID);
        format.appendFence(Map.of());
        return Optional.empty();
    }

    private DeadLetterSelection selectDeadLetters(SnapshotChain chain, JobDeadLetters job) {
        DeadLetterBacklog backlog = format.readBacklog(job);
        // The new watermark will be on main, so it must cover every epoch that main has.
        long retainedCount = backlog.listRetainedEpochs().size();
        List<EntryReference> covered = backlog.epochs().stream()
                .limit(retainedCount + limits.deadLetterEpochsPerJob())
                .toList();
        // The request moves the watermark back, so it no longer shows the rolled-back epochs that remain.
        String property = ROLLED_BACK_EPOCH_PREFIX + job.job();
        long storedEpoch = base.getVersion().getLongProperty(property);
        long comparedEpoch = format.mayHaveUncountedRows(job)
                ? Math.max(storedEpoch, job.committed().epoch())
                : storedEpoch;
        long lastRolledBackEpoch = backlog.epochs().stream()
                .mapToLong(EntryReference::getEpoch)
                .filter(epoch -> job.isRolledBack(epoch) || epoch <= comparedEpoch)
                .max()
                .orElse(0);
        if (backlog.hasLaterEpochs() && comparedEpoch > backlog.commonEpoch()) {
            lastRolledBackEpoch = Math.max(lastRolledBackEpoch, comparedEpoch);
        }
        if (lastRolledBackEpoch != storedEpoch) {
            chain.setProperty(property, Long.toString(lastRolledBackEpoch));
        }
        return new DeadLetterSelection(job, backlog, covered, lastRolledBackEpoch);
    }

    private void appendRewrites(SnapshotChain chain, List<Rewrite> rewrites) {
        Rewrite.ManifestIndex manifests = Rewrite.ManifestIndex.create(chain.getHeadManifests());
        List<Rewrite> valid = rewrites.stream()
                .filter(rewrite -> rewrite.isValidOn(base.getVersion(), manifests))
                .toList();
        List<ManifestInfo> outputs = new ArrayList<>();
        Set<String> inputLocations = new HashSet<>();
        for (Rewrite rewrite : valid) {
            outputs.addAll(rewrite.result().getLiveFilesList());
            if (rewrite.result().hasRemovedFiles()) {
                outputs.add(rewrite.result().getRemovedFiles());
            }
            for (ManifestInfo input : rewrite.task().getInputsList()) {
                checkState(
                        inputLocations.add(input.getLocation()), "Two rewrites have the input %s", input.getLocation());
            }
        }
        if (!valid.isEmpty()) {
            format.appendRewrites(valid, outputs, inputLocations);
            CommittedRewrite committed = CommittedRewrite.create(base.getVersion(), chain, valid, inputLocations);
            chain.setProperty(CommittedRewrite.PROPERTY, committed.formatValue());
            if (valid.stream().anyMatch(rewrite -> rewrite.result().getIsReversal())) {
                chain.setProperty(Rewrite.LAST_REVERSAL_PROPERTY, Long.toString(committed.sequenceNumber()));
            }
        }
    }

    private static Optional<String> findRefusal(Runnable check) {
        try {
            check.run();
            return Optional.empty();
        } catch (InvalidJobException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
