package io.epochsink.table.commit;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.TableView;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.metadata.SourceTimeEdits;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Retires a job or resets its source time, with an empty snapshot that carries the table's new source time.
 *
 * <p>A table whose jobs are all deleted has no committer, so the node that is asked sends the request itself. It is
 * pinned to its base like every other, so it cannot overwrite an epoch, and no older request can undo it.
 */
public final class SourceTimeEditor {
    private static final int MAX_ATTEMPTS = 20;

    private final TableClient client;
    private final MetadataUploader uploader;

    public SourceTimeEditor(TableClient client, MetadataUploader uploader) {
        this.client = client;
        this.uploader = uploader;
    }

    /** Blocks until a load shows the change. Throws {@link InvalidJobException} if {@code edit} is not valid. */
    public void applyEdit(SourceTimeEdit edit) {
        LoadedTable base = loadTable();
        long initialGeneration = readGeneration(base, edit.getJob());
        CallOutcome outcome = null;
        for (int attempt = 0; !isApplied(edit, base, initialGeneration); attempt++) {
            checkState(
                    attempt < MAX_ATTEMPTS,
                    "%s commits to table %s were not applied; the last outcome was %s",
                    attempt,
                    client.getName(),
                    outcome);
            outcome = client.sendRequest((PinnedRequest)
                    ((BuildResult.Built) buildRequest(edit, base).buildRequest(uploader)).request());
            base = loadTable();
        }
    }

    private RequestBuilder buildRequest(SourceTimeEdit edit, LoadedTable base) {
        String job = edit.getJob();
        JobWatermark watermark = base.getWatermarks().get(job);
        if (watermark == null) {
            throw new InvalidJobException("Table %s has no readable watermark of job %s; it has those of %s"
                    .formatted(base.getName(), job, base.getWatermarks().keySet()));
        }
        RequestBuilder request = client.startRequest(base);
        if (edit.hasRetire()) {
            request.getSourceTime().retireJob(job, watermark.epoch());
        } else {
            Optional<Instant> time = findResetTime(edit, watermark);
            request.getSourceTime().resetJobTime(job, time);
            request.setWatermark(job, watermark.withSourceTime(time));
        }
        request.addSnapshot(SnapshotChange.createAppend(List.of(), Map.of()));
        return request;
    }

    /** A later time would declare hours complete that no saved event shows to be. */
    private static Optional<Instant> findResetTime(SourceTimeEdit edit, JobWatermark watermark) {
        if (!edit.getReset().hasSourceTimeMicros()) {
            return Optional.empty();
        }
        Instant time = Instant.EPOCH.plus(edit.getReset().getSourceTimeMicros(), ChronoUnit.MICROS);
        if (watermark.parseSourceTime().map(time::isAfter).orElse(true)) {
            throw new InvalidJobException("Cannot raise the source time of job %s from %s to %s; a reset only lowers it"
                    .formatted(edit.getJob(), Objects.requireNonNullElse(watermark.sourceTime(), "none"), time));
        }
        return Optional.of(time);
    }

    private static boolean isApplied(SourceTimeEdit edit, LoadedTable table, long initialGeneration) {
        return edit.hasRetire()
                ? table.findSourceTime(edit.getJob())
                        .filter(JobSourceTime::retired)
                        .isPresent()
                : readGeneration(table, edit.getJob()) > initialGeneration;
    }

    private static long readGeneration(LoadedTable table, String job) {
        return SourceTimeEdits.readFrom(table.getMetadata(), job).generation();
    }

    private LoadedTable loadTable() {
        TableView view = client.loadTable();
        if (view instanceof MissingTable missing) {
            throw missing.createException();
        }
        return (LoadedTable) view;
    }
}
