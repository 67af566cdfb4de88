package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.admin.AdminException;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.FieldIdentitiesEdit;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.ReplayBatch;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.FieldIdentities;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.table.commit.ReleasedInput;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.ledger.ReplayIndex;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.table.metadata.EpochManifestEncoder;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ReplayEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The job's table. It is read directly, and changed only through requests to its sequencer. Methods block. */
final class ReplayTarget {
    /** For how long a lagging replica of the catalog may hide a change that the sequencer has confirmed. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration LOAD_INTERVAL = Duration.ofMillis(100);

    /** In commits. An earlier revocation is also possible, once in each interval of orphan removal. */
    private static final long LEASE_LENGTH = 20_000;

    private static final int MAX_ENDED_LEASE_COUNT = 10;

    private final JobSpec spec;
    private final TableClient client;
    private final ObjectStorage storage;
    private final Consumer<TableRequest.Builder> sequencer;
    private final ReplayLedger ledger;
    private final Watermark watermark;

    /** As of the first load. The committer refuses a batch once a later rollback has removed all epochs. */
    private final ReleasedInput releasedInput;

    /** The latest descendant of {@link #watermark}. A batch names it, so that the committer reads few ledger entries. */
    private Watermark verifiedWatermark;

    private LoadedTable table;
    private int endedLeaseCount;
    private ReplayLedger.History history;

    /** Null until {@link #selectPartition}. */
    private @Nullable ReplayIndex index;

    /** {@code sequencer} returns once a request is applied, and otherwise throws {@link AdminException}. */
    ReplayTarget(JobSpec spec, TableClient client, ObjectStorage storage, Consumer<TableRequest.Builder> sequencer) {
        this.spec = spec;
        this.client = client;
        this.storage = storage;
        this.sequencer = sequencer;
        ledger = new ReplayLedger(storage);
        table = loadTable(client);
        watermark = table.findWatermark(spec.getName())
                .orElseThrow(() -> new InvalidJobException(
                        "table %s has no watermark of job %s: it was recreated, or the job has not started"
                                .formatted(spec.getTable(), spec.getName())));
        if (watermark.isRolledBack()) {
            throw new InvalidJobException(table.describeRollback(spec.getTable(), spec.getName()));
        }
        releasedInput = new ReleasedInput(storage, table, spec.getName());
        verifiedWatermark = watermark;
        history = readHistory();
    }

    static LoadedTable loadTable(TableClient client) {
        TableView view = client.loadTable();
        if (view instanceof MissingTable missing) {
            throw missing.createException();
        }
        return (LoadedTable) view;
    }

    /** Returns the job's watermark at the first load. */
    Watermark getWatermark() {
        return watermark;
    }

    LoadedTable getTable() {
        return table;
    }

    /** Reads the replayed offsets of {@code partition}. {@link #isReplayed} and {@link #isUncertain} take only dead letters of that. */
    void selectPartition(OffsetPartition partition) {
        // The previous index must be collectable while the next is read.
        index = null;
        index = new ReplayIndex(ledger, history, partition);
    }

    boolean isReplayed(DeadLetter letter) {
        return requireNonNull(index).getOffsets().containsOffset(letter.slice(), letter.offset());
    }

    /** Returns whether another job may save the record of {@code letter}, after a rollback of its epoch and all before it. */
    boolean isInputReleased(DeadLetter letter) {
        return releasedInput.containsRecord(letter.epoch(), letter.slice(), letter.offset());
    }

    /** Returns whether the batch that saved {@code letter} may be rolled back, and the snapshots that would show it have expired. */
    boolean isUncertain(DeadLetter letter) {
        return requireNonNull(index).getUncertainOffsets().containsOffset(letter.slice(), letter.offset());
    }

    /** Returns the lease for the files of the next batch. */
    long getLease() {
        TableVersion version = table.getVersion();
        return Math.max(version.lastSequenceNumber().value(), Rewrite.getLeaseFloor(version)) + LEASE_LENGTH;
    }

    /** Returns the refusal, unless the table now has another schema. */
    Optional<String> changeSchema(String schemaJson) {
        return runRequest(TableRequest.newBuilder().setSchemaJson(schemaJson), LoadedTable::getSchemaId);
    }

    String getIdentities() {
        return FieldIdentities.readProperty(table.getMetadata(), spec.getName());
    }

    /** Stores {@code json} as the job's field identities, unless those are no longer {@code expectedJson}. */
    void replaceIdentities(String expectedJson, String json) {
        String job = spec.getName();
        if (getIdentities().equals(expectedJson)) {
            runRequest(
                            TableRequest.newBuilder()
                                    .setFieldIdentities(FieldIdentitiesEdit.newBuilder()
                                            .setJob(job)
                                            .setExpectedJson(expectedJson)
                                            .setJson(json)),
                            view -> FieldIdentities.readProperty(view.getMetadata(), job))
                    .ifPresent(refusal -> {
                        throw new InvalidJobException(
                                "cannot store the field identities of job %s, which needs release 0.4.0 on every coordinator: %s"
                                        .formatted(job, refusal));
                    });
        }
    }

    /** Returns false if the batch's lease has ended, or another replay has committed first. {@link #isReplayed} then covers its offsets. */
    boolean commitBatch(BatchEncoder.EncodedBatch batch, ReplayedOffsets offsets) throws IOException {
        String job = spec.getName();
        ReplayBatch request = ledger.writeEntry(
                table.getLocations(),
                job,
                ReplayEntry.newBuilder()
                        .setJobUuid(watermark.jobUuid())
                        .setJobEpoch(verifiedWatermark.epoch())
                        .setJobDigest(verifiedWatermark.digest())
                        .setBatch(history.batches().size() + 1L)
                        .setPreviousProperty(ReplayWatermark.readProperty(table.getMetadata(), job))
                        .addAllRolledBackSequenceNumbers(history.batches().stream()
                                .filter(ReplayLedger.Batch::isRolledBack)
                                .map(earlier -> earlier.watermark().sequenceNumber())
                                .toList())
                        .setData(uploadFiles(batch))
                        .addAllSlices(offsets.toSlices()));
        long lease = getLease();
        Optional<String> refusal = runRequest(
                TableRequest.newBuilder().setReplay(request.toBuilder().setLease(lease)),
                view -> ReplayWatermark.readProperty(view.getMetadata(), job));
        endedLeaseCount = refusal.isPresent() ? endedLeaseCount + 1 : 0;
        if (refusal.isPresent()
                && (!ReplayFiles.hasLeaseEnded(lease, table.getVersion())
                        || endedLeaseCount == MAX_ENDED_LEASE_COUNT)) {
            throw new InvalidJobException(refusal.get());
        }
        return history.batches().stream()
                .anyMatch(committed -> committed.watermark().ledger().equals(request.getEntryLocation()));
    }

    private EpochManifest uploadFiles(BatchEncoder.EncodedBatch batch) throws IOException {
        TableLocations staging = table.getLocations().getStagingLocations();
        String stagingId = ReplayFiles.getStagingId(watermark.jobUuid());
        for (Map.Entry<Path, StagedFile> file : batch.files().entrySet()) {
            storage.putObject(
                    StagedFileNames.getStagingLocation(staging.data(), stagingId)
                            + file.getValue().getName(),
                    Files.readAllBytes(file.getKey()));
        }
        EpochManifestEncoder.EncodedManifest manifest = new EpochManifestEncoder(
                        staging, table.getMetadata().spec())
                .encodeManifest(stagingId, getLease(), List.copyOf(batch.files().values()))
                .orElseThrow();
        storage.putObject(
                manifest.description().getManifest().getLocation(),
                manifest.content().toByteArray());
        return manifest.description();
    }

    /** Returns the refusal, unless this request or another has changed what {@code readState} returns. */
    private Optional<String> runRequest(TableRequest.Builder request, Function<LoadedTable, Object> readState) {
        Object previousState = readState.apply(table);
        Optional<String> refusal = Optional.empty();
        try {
            sequencer.accept(request.setTable(spec.getTable()));
        } catch (AdminException e) {
            if (!e.isRefusal()) {
                throw new IllegalStateException(
                        "cannot commit to table " + spec.getTable() + "; it is safe to repeat the command", e);
            }
            refusal = Optional.of(String.valueOf(e.getMessage()));
        }
        long deadlineNanos = System.nanoTime() + VISIBILITY_TIMEOUT.toNanos();
        LoadedTable loaded = loadTable(client);
        while (loaded.isOlderThan(table)
                || (refusal.isEmpty() && readState.apply(loaded).equals(previousState))) {
            checkState(
                    System.nanoTime() - deadlineNanos < 0,
                    "the catalog does not show the last commit to table %s; it is safe to repeat the command",
                    spec.getTable());
            Uninterruptibles.sleepUninterruptibly(LOAD_INTERVAL);
            loaded = loadTable(client);
        }
        Optional<Watermark> loadedWatermark = loaded.findWatermark(spec.getName());
        ledger.checkJobEpoch(
                spec.getName(),
                watermark.jobUuid(),
                Ledger.createReference(verifiedWatermark.epoch(), verifiedWatermark.digest()),
                loadedWatermark);
        verifiedWatermark = loadedWatermark.orElseThrow();
        table = loaded;
        history = readHistory();
        requireNonNull(index).updateHistory(history);
        return refusal.filter(reason -> readState.apply(table).equals(previousState));
    }

    private ReplayLedger.History readHistory() {
        return ledger.readHistory(table.getHistory(), spec.getName(), watermark.jobUuid());
    }
}
