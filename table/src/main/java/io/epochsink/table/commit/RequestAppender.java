package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Builds the commit that settles one table request on {@code base}. Methods block. */
public record RequestAppender(TableClient client, ReplayAppender replays, LoadedTable base) {
    /** A refusal is committed too, because only that keeps another committer from applying the request later. */
    public RequestBuilder settleRequest(CommitIntent.Request intent) {
        String refusal = intent.refusal();
        if (refusal.isEmpty()) {
            try {
                return recordOutcome(applyChange(intent.request()), intent.request(), "");
            } catch (InvalidJobException e) {
                refusal = String.valueOf(e.getMessage());
            }
        }
        return recordOutcome(client.startRequest(base), intent.request(), refusal);
    }

    /** Throws {@link InvalidJobException} to refuse the request. After any other exception it is tried again. */
    private RequestBuilder applyChange(TableRequest request) {
        if (request.hasAcceptedSnapshotId()) {
            return client.startAcceptance(base, request.getAcceptedSnapshotId());
        }
        RequestBuilder commit = client.startRequest(base);
        switch (request.getChangeCase()) {
            case SOURCE_TIME -> editSourceTime(commit, request.getSourceTime());
            case REPLAY -> replays.appendBatch(commit, request.getReplay());
            case SETTINGS -> commit.applySettings(request.getSettings());
            case SCHEMA_JSON ->
                commit.setSchema(SchemaEvolution.evolveTable(
                        base.getName(), base.getMetadata(), List.of(request.getSchemaJson())));
            default -> throw new InvalidJobException("The request has no change that this release supports");
        }
        return commit;
    }

    private RequestBuilder recordOutcome(RequestBuilder commit, TableRequest request, String error) {
        if (!commit.hasSnapshot()) {
            EpochAppender.appendFence(commit, Map.of());
        }
        RequestLog log = base.getRequestLog()
                .addEntry(request.getId(), base.getMetadata().nextSequenceNumber(), error, RequestLog.CAPACITY);
        commit.setProperty(RequestLog.PROPERTY, JsonProperties.formatValue(log));
        return commit;
    }

    private void editSourceTime(RequestBuilder commit, SourceTimeEdit edit) {
        String job = edit.getJob();
        JobWatermark watermark = requireNonNull(base.getWatermarks().get(job));
        if (edit.hasRetire()) {
            commit.getSourceTime().retireJob(job, watermark.epoch());
        } else {
            Optional<Instant> time = JobSourceTime.findResetTime(edit);
            Optional<Instant> savedThrough =
                    edit.getReset().getRemovesSavedThrough() ? Optional.empty() : watermark.parseSavedThrough();
            commit.getSourceTime().resetJobTimes(job, time, savedThrough);
            commit.setWatermark(job, watermark.withTimes(time, savedThrough));
        }
    }
}
