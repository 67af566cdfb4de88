package io.epochsink.table.ledger;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.ReplayBatch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.MainHistory;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.ReplayEntry;
import io.epochsink.table.v1.ReplayedSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * The chain of the batches in which one job's dead letters were replayed. It is never trimmed. Methods are thread-safe. They block, and throw
 * {@link InvalidJobException} if an entry is missing, since nothing else tells which dead letters the table has.
 */
public final class ReplayLedger {
    /** A {@link ReplayEntry} without its offsets and its manifest. */
    public record Header(
            String previousProperty, List<Long> rolledBackSequenceNumbers, long rowCount, long offsetCount) {}

    /**
     * A committed entry, and the watermark that its commit stored.
     *
     * @param isUncertain whether {@code main} is neither proven nor confirmed to have its rows
     */
    public record Batch(ReplayWatermark watermark, Header header, boolean isRolledBack, boolean isUncertain) {}

    /**
     * The replays in one version of a table. {@link ReplayIndex} reads their offsets.
     *
     * @param batches newest first
     * @param offsetListLocation that of the offsets that release 0.2.0 replayed; empty if there are none
     * @param isConfirmed whether an operator has confirmed that {@code main} has their rows
     */
    public record History(List<Batch> batches, String offsetListLocation, boolean isConfirmed) {
        /** Returns the rows of the batches that are not rolled back. */
        public long countLiveRows() {
            return batches.stream()
                    .filter(batch -> !batch.isRolledBack())
                    .mapToLong(batch -> batch.header().rowCount())
                    .sum();
        }
    }

    private static final String DIRECTORY = "/replays/";

    private final ObjectStorage storage;
    private final Map<String, Header> headersByDigest = new ConcurrentHashMap<>();

    public ReplayLedger(ObjectStorage storage) {
        this.storage = storage;
    }

    public History readHistory(MainHistory main, String job, String jobUuid) {
        TableMetadata table = main.table();
        List<Batch> batches = new ArrayList<>();
        String property = ReplayWatermark.readProperty(table, job);
        ReplayWatermark watermark = ReplayWatermark.parseProperty(job, jobUuid, property);
        long confirmedAt = main.acceptances().replaysConfirmedAt();
        boolean isConfirmed = confirmedAt > 0 && main.isProvenAncestor(confirmedAt);
        while (watermark.batch() > 0) {
            Header header = readHeader(watermark);
            long sequenceNumber = watermark.sequenceNumber();
            boolean isUncertain = !(isConfirmed && sequenceNumber < confirmedAt)
                    && !main.isProvenAncestor(sequenceNumber)
                    && !main.isCherryPicked(watermark);
            batches.add(new Batch(watermark, header, isRolledBack(main, watermark, batches), isUncertain));
            property = header.previousProperty();
            watermark = ReplayWatermark.parseProperty(job, jobUuid, property);
        }
        return new History(batches, ReplayWatermark.isOffsetListLocation(property) ? property : "", isConfirmed);
    }

    /** Returns the offsets of {@code batch}. */
    public List<ReplayedSlice> readSlices(Batch batch) {
        return readEntry(batch.watermark()).getSlicesList();
    }

    /**
     * Throws {@link InvalidJobException} unless the job's epochs in a table, which end at {@code watermark}, include {@code epoch}.
     * After a restore the job reads its records again, and gives the same numbers to other epochs.
     */
    public void checkJobEpoch(String job, String jobUuid, EntryReference epoch, Optional<Watermark> watermark) {
        if (watermark
                .filter(head -> head.jobUuid().equals(jobUuid)
                        && findAncestor(head, epoch.getEpoch()).equals(epoch))
                .isEmpty()) {
            throw new InvalidJobException(
                    "The table was restored, or job %s restarted, during this replay: it lacks epoch %d, from which the dead letters were selected; it is safe to repeat the command"
                            .formatted(job, epoch.getEpoch()));
        }
    }

    /** The ledger's directory is out of reach of other clients' orphan removal. */
    public ReplayBatch writeEntry(TableLocations locations, String job, ReplayEntry.Builder entry) {
        byte[] content =
                entry.setFormatVersion(StoredMessages.FORMAT_VERSION).build().toByteArray();
        String location = locations.ledger() + DIRECTORY + entry.getBatch() + "-" + UUID.randomUUID() + ".pb";
        storage.putObject(location, content);
        return ReplayBatch.newBuilder()
                .setJob(job)
                .setJobUuid(entry.getJobUuid())
                .setBatch(entry.getBatch())
                .setJobEpoch(entry.getJobEpoch())
                .setEntryLocation(location)
                .setEntryDigest(Ledger.computeDigest(content))
                .build();
    }

    /** Throws {@link DamagedFileException} if only the read was damaged. */
    public ReplayEntry readEntry(String location, ByteString digest) {
        byte[] content = readObject(location);
        if (!Ledger.computeDigest(content).equals(digest)) {
            throw refuseIfStored(
                    new DamagedFileException(location, content, "the replay entry does not match its digest"));
        }
        return StoredMessages.parseMessage(
                location, ByteString.copyFrom(content), ReplayEntry.parser(), ReplayEntry::getFormatVersion);
    }

    /** Returns the locations of the lists of offsets that release 0.2.0 has stored, committed or not. */
    public List<String> listOffsetLists(TableLocations locations) {
        return Streams.stream(storage.listObjects(locations.ledger() + DIRECTORY))
                .map(StoredObject::location)
                .filter(location -> location.endsWith(".json"))
                .toList();
    }

    public ReplayedOffsets readOffsetList(String location) {
        byte[] content = readObject(location);
        try {
            return ReplayedOffsets.parseJson(content);
        } catch (IOException e) {
            throw new DamagedFileException(location, content, e.toString());
        }
    }

    /** If the table lacks the record of a rollback or of a cherry-pick, only a later batch can show it. */
    private static boolean isRolledBack(MainHistory main, ReplayWatermark batch, List<Batch> laterBatches) {
        long sequenceNumber = batch.sequenceNumber();
        boolean lacksRecord = main.isUndecided(sequenceNumber) || main.mayBeCherryPicked(sequenceNumber);
        boolean isRemoved = lacksRecord
                ? laterBatches.stream()
                        .anyMatch(later ->
                                later.header().rolledBackSequenceNumbers().contains(sequenceNumber))
                : main.isRolledBack(sequenceNumber);
        return isRemoved && !main.isCherryPicked(batch);
    }

    private Header readHeader(ReplayWatermark batch) {
        Header header = headersByDigest.get(batch.digest());
        if (header == null) {
            ReplayEntry entry = readEntry(batch);
            header = new Header(
                    entry.getPreviousProperty(),
                    entry.getRolledBackSequenceNumbersList(),
                    entry.getData().getManifest().getAddedRowCount(),
                    entry.getSlicesList().stream()
                            .flatMap(slice -> slice.getRangeLengthsList().stream())
                            .mapToLong(Long::longValue)
                            .sum());
            headersByDigest.put(batch.digest(), header);
        }
        return header;
    }

    private ReplayEntry readEntry(ReplayWatermark batch) {
        return readEntry(batch.ledger(), ByteString.fromHex(batch.digest()));
    }

    private EntryReference findAncestor(Watermark head, long epoch) {
        try {
            return Ledger.openAt(storage, head.ledgerLocation())
                    .findAncestor(Ledger.createReference(head.epoch(), head.digest()), epoch);
        } catch (DamagedFileException damage) {
            throw refuseIfStored(damage);
        }
    }

    /** A damaged read can be repeated, but a damaged object must refuse the request, which would otherwise stay pending. */
    private RuntimeException refuseIfStored(DamagedFileException damage) {
        return damage.isStoredObjectDamaged(storage)
                ? new InvalidJobException(String.valueOf(damage.getMessage()))
                : damage;
    }

    private byte[] readObject(String location) {
        try {
            return storage.getObject(location);
        } catch (NotFoundException e) {
            throw new InvalidJobException("Cannot tell which dead letters were replayed: " + location + " is missing");
        }
    }
}
