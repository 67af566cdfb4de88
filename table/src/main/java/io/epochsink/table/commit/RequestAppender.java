package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import io.epochsink.protocol.v1.FieldIdentitiesEdit;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.IntentEncoder;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.metadata.JobWatermark;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Starts the commit that applies one table request on {@code base}. Methods block. */
public record RequestAppender(TableClient client, ReplayAppender replays, LoadedTable base, boolean hasTableTimes) {

    /** Throws {@link InvalidJobException} to refuse the request. After any other exception it is tried again. */
    public RequestBuilder applyChange(TableRequest request) {
        if (request.hasAcceptedSnapshotId()) {
            return selectTableTimes(client.startAcceptance(base, request.getAcceptedSnapshotId()));
        }
        if (request.getRepublishesDeadLetters()) {
            return startRepublication(request.getAcceptedRollbackSnapshotId());
        }
        if (request.hasAcceptedRollbackSnapshotId()) {
            return selectTableTimes(client.startRollbackAcceptance(base, request.getAcceptedRollbackSnapshotId()));
        }
        RequestBuilder commit = selectTableTimes(client.startRequest(base));
        switch (request.getChangeCase()) {
            case SOURCE_TIME -> editSourceTime(commit, request.getSourceTime());
            case REPLAY -> replays.appendBatch(commit, request.getReplay());
            case SETTINGS -> commit.applySettings(request.getSettings());
            case SCHEMA_JSON ->
                commit.setSchema(SchemaEvolution.evolveTable(
                        base.getName(), base.getMetadata(), List.of(request.getSchemaJson())));
            case FIELD_IDENTITIES -> replaceIdentities(commit, request.getFieldIdentities());
            case CONFIRMS_REPLAYS -> commit.confirmReplays(request.getBaseSequenceNumber());
            default -> throw new InvalidJobException("The request has no change that this release supports");
        }
        return commit;
    }

    private RequestBuilder selectTableTimes(RequestBuilder commit) {
        return EpochAppender.selectTableTimes(commit, hasTableTimes);
    }

    /** Records that no epoch is published where that is unknown, so that the publication compares all staged rows with the head. */
    private RequestBuilder startRepublication(long snapshotId) {
        if (!base.isDeadLetterTable()) {
            throw new InvalidJobException(
                    "--republish requires a dead-letter table, and " + base.getName() + " is none");
        }
        RollbackAcceptance.checkTarget(base, snapshotId);
        RequestBuilder commit = client.startRequest(base);
        commit.setPublishedEpochs(base.getPublishedEpochs().computeSummary(watermark -> 0));
        return commit;
    }

    private void replaceIdentities(RequestBuilder commit, FieldIdentitiesEdit edit) {
        if (!FieldIdentities.hasIdentities(base.getMetadata(), edit.getJob(), edit.getExpectedJson())) {
            throw new InvalidJobException(
                    "The field identities of job " + edit.getJob() + " have changed since they were read");
        }
        commit.setProperty(IntentEncoder.FIELD_IDENTITIES_PREFIX + edit.getJob(), edit.getJson());
    }

    private void editSourceTime(RequestBuilder commit, SourceTimeEdit edit) {
        String job = edit.getJob();
        JobWatermark watermark = requireNonNull(base.getWatermarks().get(job));
        if (edit.hasRetire()) {
            long recordedGeneration = client.openJobRecords(base, Runnable::run).readRecords(job).stream()
                    .mapToLong(record -> record.event().sourceTimeGeneration())
                    .max()
                    .orElse(0);
            commit.getSourceTime().retireJob(job, watermark.epoch(), recordedGeneration);
        } else {
            Optional<Instant> time = JobSourceTime.findResetTime(edit);
            Optional<Instant> savedThrough =
                    edit.getReset().getRemovesSavedThrough() ? Optional.empty() : watermark.parseSavedThrough();
            commit.getSourceTime().resetJobTimes(job, time, savedThrough);
            commit.setWatermark(job, watermark.withTimes(time, savedThrough));
        }
    }
}
