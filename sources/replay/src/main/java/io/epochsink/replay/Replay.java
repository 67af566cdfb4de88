package io.epochsink.replay;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.metadata.EpochManifestEncoder;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.writer.record.RecordLimits;
import io.epochsink.writer.record.SchemaChangeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.Record;
import org.jspecify.annotations.Nullable;

/**
 * One run over a job's dead letters. Each commit appends rows and replaces the table's pointer to the {@link
 * ReplayedOffsets}, atomically, so a crash, a repetition or a concurrent run saves no record twice.
 */
final class Replay {
    private static final String PROPERTY_PREFIX = "epochsink.replayed-dead-letters.";
    private static final int MAX_BATCH_BYTES = 32 << 20;
    private static final int MAX_BATCH_COUNT = 200_000;
    /** The reasons of dead letters whose bytes are a key, a prefix or nothing. Those of version 0.1.0 are the same. */
    private static final Pattern INCOMPLETE_REASON = Pattern.compile(
            "(?i)the record is a tombstone|the (record|line) has \\d+ bytes; the limit|Kafka partition \\S+ lost offsets");

    record DeadLetter(String slice, long offset, ByteBuffer value) {}

    /** {@code incompleteCount} includes those whose schema or Kafka metadata is gone. */
    record Counts(long savedCount, long earlierCount, long refusedCount, long incompleteCount) {}

    private final JobSpec spec;
    private final ReplayOperations table;
    private final BatchEncoder encoder;
    private final boolean isDryRun;
    private final ReplayedOffsets replayed;
    private final List<DeadLetter> letters = new ArrayList<>();
    private final List<byte[]> payloads = new ArrayList<>();
    private TableMetadata metadata;
    private @Nullable String offsetsLocation;
    private long batchBytes;
    private long savedCount;
    private long refusedCount;

    Replay(JobSpec spec, ReplayOperations table, BatchEncoder encoder, boolean isDryRun) throws IOException {
        this.spec = spec;
        this.table = table;
        this.encoder = encoder;
        this.isDryRun = isDryRun;
        metadata = table.current();
        offsetsLocation = metadata.properties().get(PROPERTY_PREFIX + spec.getName());
        replayed = offsetsLocation == null
                ? new ReplayedOffsets()
                : ReplayedOffsets.parseJson(table.getStorage().getObject(offsetsLocation));
    }

    /** {@code rows} are live rows of the dead-letter table. */
    Counts replayRows(Iterable<Record> rows, Function<DeadLetter, Optional<byte[]>> createPayload) throws IOException {
        long earlierCount = 0;
        long incompleteCount = 0;
        for (Record row : rows) {
            DeadLetter letter = new DeadLetter(
                    (String) row.getField("slice_name"), (Long) row.getField("source_offset"), (ByteBuffer)
                            row.getField("raw_bytes"));
            if (replayed.containsOffset(letter.slice, letter.offset)) {
                earlierCount++;
                continue;
            }
            Optional<byte[]> payload = isComplete(letter, (String) row.getField("reason"))
                    ? createPayload.apply(letter)
                    : Optional.empty();
            if (payload.isEmpty()) {
                incompleteCount++;
                continue;
            }
            letters.add(letter);
            payloads.add(payload.get());
            batchBytes += payload.get().length;
            if (batchBytes >= MAX_BATCH_BYTES || letters.size() == MAX_BATCH_COUNT) {
                flushBatch();
            }
        }
        flushBatch();
        return new Counts(savedCount, earlierCount, refusedCount, incompleteCount);
    }

    /** A source keeps only a prefix of a record whose schema it cannot get. */
    private static boolean isComplete(DeadLetter letter, String reason) {
        return !INCOMPLETE_REASON.matcher(reason).lookingAt()
                && !(reason.startsWith("schema ")
                        && letter.value.remaining() == RecordLimits.MAX_REJECTED_PREFIX_BYTES);
    }

    private void flushBatch() throws IOException {
        while (!payloads.isEmpty()) {
            try {
                BatchEncoder.EncodedBatch batch = encoder.encodeBatch(metadata, payloads);
                if (!isDryRun && !batch.files().isEmpty()) {
                    commitBatch(batch);
                }
                refusedCount += batch.refusedIndexes().cardinality();
                savedCount += batch.takenCount() - batch.refusedIndexes().cardinality();
                letters.subList(0, batch.takenCount()).clear();
                payloads.subList(0, batch.takenCount()).clear();
            } catch (SchemaChangeException change) {
                changeSchema(change.getSchemaJson());
            }
        }
        batchBytes = 0;
    }

    private void changeSchema(String requestedJson) {
        TableMetadata changed = SchemaEvolution.evolveTable(spec.getTable(), metadata, List.of(requestedJson));
        if (!isDryRun) {
            table.commit(metadata, changed);
        }
        metadata = isDryRun ? changed : table.refresh();
    }

    private void commitBatch(BatchEncoder.EncodedBatch batch) throws IOException {
        List<DataFile> files = new ArrayList<>();
        for (Map.Entry<Path, StagedFile> file : batch.files().entrySet()) {
            String location = table.locationProvider().newDataLocation("replay-" + UUID.randomUUID() + ".parquet");
            table.getStorage().putObject(location, Files.readAllBytes(file.getKey()));
            files.add(EpochManifestEncoder.toDataFile(metadata.spec(), location, file.getValue()));
        }
        for (int index = 0; index < batch.takenCount(); index++) {
            if (!batch.refusedIndexes().get(index)) {
                replayed.addRange(letters.get(index).slice, letters.get(index).offset, letters.get(index).offset + 1);
            }
        }
        // The ledger's directory is out of reach of other clients' orphan removal.
        String location = TableLocations.readFrom(metadata).ledger() + "/replays/" + UUID.randomUUID() + ".json";
        table.getStorage().putObject(location, replayed.encodeJson());
        table.appendFiles(
                files, new ReplayOperations.PropertySwap(PROPERTY_PREFIX + spec.getName(), offsetsLocation, location));
        offsetsLocation = location;
    }
}
