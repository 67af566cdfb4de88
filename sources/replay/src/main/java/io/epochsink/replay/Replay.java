package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.writer.record.SchemaChangeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;

/**
 * One run over a job's dead letters. The commit of each batch also extends the job's replay ledger, on the condition that no
 * other batch has, so a crash, a repetition or a concurrent run saves no record twice.
 */
final class Replay {
    private static final int MAX_BATCH_BYTES = 32 << 20;
    private static final int MAX_BATCH_COUNT = 200_000;

    enum Result {
        SAVED,
        SAVED_EARLIER,
        REFUSED,
        /** Also if its schema or its Kafka metadata is gone. */
        INCOMPLETE,
        SUPERSEDED,
        INPUT_RELEASED,
        UNKNOWN_ORIGIN,
        MAYBE_ROLLED_BACK,
        OTHER_SCHEMA_FILE
    }

    private final JobSpec spec;
    private final RequiredMappings requiredMappings;
    private final ReplayTarget target;
    private final BatchEncoder encoder;
    private final boolean isDryRun;
    private final Multiset<Result> results = EnumMultiset.create(Result.class);
    private List<BatchEncoder.Input> inputs = new ArrayList<>();
    private long batchBytes;
    private String schemaRefusal = "";

    /** The table with the columns that a dry run would have added. */
    private TableMetadata evolvedTable;

    /** The field identities that a dry run would have stored; empty for none. */
    private String plannedIdentities = "";

    Replay(JobDetails job, ReplayTarget target, BatchEncoder encoder, boolean isDryRun) {
        spec = job.getSpec();
        requiredMappings = new RequiredMappings(job);
        this.target = target;
        this.encoder = encoder;
        this.isDryRun = isDryRun;
        evolvedTable = target.getTable().getMetadata();
    }

    /** Returns the results of all calls of {@link #replayDeadLetters}. */
    Multiset<Result> getResults() {
        return results;
    }

    void replayDeadLetters(
            Iterable<DeadLetter> letters,
            DeadLetterClassifier classifier,
            Predicate<DeadLetter> hasOtherSchemaFile,
            Function<DeadLetter, Optional<byte[]>> createPayload)
            throws IOException {
        for (DeadLetter letter : letters) {
            DeadLetterClassifier.Origin origin = classifier.findOrigin(letter);
            if (origin == DeadLetterClassifier.Origin.SUPERSEDED) {
                results.add(Result.SUPERSEDED);
            } else if (target.isReplayed(letter)) {
                results.add(target.isUncertain(letter) ? Result.MAYBE_ROLLED_BACK : Result.SAVED_EARLIER);
            } else if (target.isInputReleased(letter)) {
                results.add(Result.INPUT_RELEASED);
            } else if (!DeadLetterReason.isWholeRecord(
                    letter.reason(), letter.value().remaining())) {
                results.add(Result.INCOMPLETE);
            } else if (origin == DeadLetterClassifier.Origin.UNKNOWN) {
                results.add(Result.UNKNOWN_ORIGIN);
            } else if (hasOtherSchemaFile.test(letter)) {
                results.add(Result.OTHER_SCHEMA_FILE);
            } else {
                addInput(letter, createPayload.apply(letter));
            }
        }
        flushInputs();
    }

    private void addInput(DeadLetter letter, Optional<byte[]> payload) throws IOException {
        if (payload.isEmpty()) {
            results.add(Result.INCOMPLETE);
            return;
        }
        inputs.add(new BatchEncoder.Input(letter, payload.get()));
        batchBytes += payload.get().length;
        if (batchBytes >= MAX_BATCH_BYTES || inputs.size() == MAX_BATCH_COUNT) {
            flushInputs();
        }
    }

    private void flushInputs() throws IOException {
        for (removeRepeatedInputs(); !inputs.isEmpty(); removeRepeatedInputs()) {
            TableLayout.Builder layout = target.getTable().getLayout(spec).toBuilder()
                    .setSchemaRefusal(schemaRefusal)
                    .setStoresFieldIdentities(true);
            if (!plannedIdentities.isEmpty()) {
                layout.setFieldIdentities(plannedIdentities);
            }
            if (isDryRun) {
                layout.setSchemaJson(SchemaParser.toJson(evolvedTable.schema()));
            }
            try {
                saveBatch(encoder.encodeBatch(layout.build(), target.getLease(), inputs));
            } catch (SchemaChangeException change) {
                applyChange(change);
            }
        }
        batchBytes = 0;
    }

    /** A record that the job read again after a restore can be in the dead-letter table twice. */
    private void removeRepeatedInputs() {
        Set<Map.Entry<String, Long>> positions = new HashSet<>();
        int previousCount = inputs.size();
        inputs.removeIf(input -> target.isReplayed(input.letter())
                || !positions.add(
                        Map.entry(input.letter().slice(), input.letter().offset())));
        results.add(Result.SAVED_EARLIER, previousCount - inputs.size());
    }

    private void applyChange(SchemaChangeException change) {
        String expectedIdentities = target.getIdentities();
        if (!change.getSchemaJson().isEmpty()) {
            changeSchema(change.getSchemaJson());
            if (!schemaRefusal.isEmpty()) {
                return;
            }
        }
        if (change.getFieldIdentities().isEmpty()) {
            return;
        }
        if (isDryRun) {
            plannedIdentities = change.getFieldIdentities();
        } else {
            target.replaceIdentities(expectedIdentities, change.getFieldIdentities());
        }
    }

    private void changeSchema(String requestedJson) {
        checkState(schemaRefusal.isEmpty(), "%s", schemaRefusal);
        if (!isDryRun) {
            schemaRefusal = target.changeSchema(requestedJson).orElse("");
            return;
        }
        try {
            evolvedTable = SchemaEvolution.evolveTable(spec.getTable(), evolvedTable, List.of(requestedJson));
        } catch (InvalidJobException e) {
            schemaRefusal = String.valueOf(e.getMessage());
        }
    }

    private void saveBatch(BatchEncoder.EncodedBatch batch) throws IOException {
        requiredMappings.checkBatch(batch);
        ReplayedOffsets offsets = new ReplayedOffsets();
        List<BatchEncoder.Input> remaining = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            DeadLetter letter = inputs.get(index).letter();
            if (!batch.takenIndexes().get(index)) {
                remaining.add(inputs.get(index));
            } else if (!batch.refusedIndexes().get(index)) {
                offsets.addRange(letter.slice(), letter.offset(), letter.offset() + 1);
            }
        }
        if (isDryRun || batch.files().isEmpty() || target.commitBatch(batch, offsets)) {
            results.add(Result.REFUSED, batch.refusedIndexes().cardinality());
            results.add(
                    Result.SAVED,
                    batch.takenIndexes().cardinality() - batch.refusedIndexes().cardinality());
            inputs = remaining;
        }
    }
}
