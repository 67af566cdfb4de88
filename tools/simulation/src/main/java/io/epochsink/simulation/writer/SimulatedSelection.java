package io.epochsink.simulation.writer;

import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.RecordSelection;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.writer.deduplication.EpochKeys;
import io.epochsink.writer.deduplication.StaleKeysException;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.StagingRequest;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The filter and the deduplication of one simulated staging. The key windows and their files are the product's. */
final class SimulatedSelection {
    private final SimulatedStager stager;
    private final StagingRequest request;
    private final EpochKeys keys;
    private final RecordSelection.Builder selection = RecordSelection.newBuilder();
    private Optional<EpochKeys.EncodedKeys> file = Optional.empty();

    SimulatedSelection(SimulatedStager stager, StagingRequest request) {
        this.stager = stager;
        this.request = request;
        keys = stager.keyWindows().beginStaging();
    }

    CompletableFuture<Void> loadKeys() {
        return keys.loadKeys(request.align(), request.keys(), this::readFile);
    }

    /** Returns whether the record is dropped, and counts it then. */
    boolean tryDropRecord(ObjectStore.Row row) {
        JobSpec spec = request.align().getSpec();
        if (spec.getExpressions().hasFilter() && row.isFiltered()) {
            selection.setFilteredCount(selection.getFilteredCount() + 1);
            return true;
        }
        if (spec.hasDeduplication()
                && !row.isDeadLetter(request.align().getLayout())
                && getKeys(row).containsKey(computeDigest(row))) {
            stager.scheduler().countBranch("duplicate dropped");
            selection.setDuplicateCount(selection.getDuplicateCount() + 1);
            return true;
        }
        return false;
    }

    void addRow(ObjectStore.Row row) {
        if (request.align().getSpec().hasDeduplication()) {
            getKeys(row).addKey(computeDigest(row), 0);
        }
    }

    /** Adds the keys of all records of the request, as an early part does whose work is then discarded. */
    void addSpeculativeKeys() {
        if (!request.align().getSpec().hasDeduplication()) {
            return;
        }
        try (RecordCursor cursor = request.openCursor()) {
            while (cursor.next()) {
                addRow(new ObjectStore.Row(cursor.getSlice(), cursor.getOffset()));
                stager.scheduler().countBranch("key added before the close");
            }
        } catch (StaleKeysException | UncheckedIOException e) {
            stager.scheduler().countBranch("early part lacks its keys");
        }
    }

    void finishRecords() {
        file = keys.encodeKeys(request.align(), request.epoch());
        file.ifPresent(encoded -> selection.addAllKeyUpdates(encoded.updates()));
    }

    RecordSelection getSelection() {
        return selection.build();
    }

    boolean hasFile() {
        return file.isPresent();
    }

    void storeFile() {
        file.ifPresent(encoded ->
                stager.objects().keyFiles.put(request.align().getKeyDirectory() + encoded.name(), encoded.content()));
    }

    private CompletableFuture<byte[]> readFile(KeyFileReference reference) {
        stager.scheduler().countBranch("key file read");
        String location = request.align().getKeyDirectory() + KeyFileNames.formatName(reference);
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        stager.network().openChannel(stager.machine(), Network.STORE).send(() -> {
            byte[] content = stager.objects().keyFiles.get(location);
            if (content == null) {
                stager.scheduler().reportViolation("P12: the key file " + location + " is missing");
                return;
            }
            stager.network()
                    .openChannel(Network.STORE, stager.machine())
                    .send(() -> stager.process().execute(() -> result.complete(content)));
        });
        return result.whenComplete((content, failure) -> request.onProgress().run());
    }

    private EpochKeys.SliceKeys getKeys(ObjectStore.Row row) {
        return keys.getKeys(request.align(), request.keys(), row.slice());
    }

    private static int[] computeDigest(ObjectStore.Row row) {
        return new int[] {(int) row.getEventKey(), 0, 0, 0};
    }
}
