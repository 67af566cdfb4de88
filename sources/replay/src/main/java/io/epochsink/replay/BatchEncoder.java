package io.epochsink.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.writer.staging.ParquetEpochStager;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingLimits;
import io.epochsink.writer.staging.StagingRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Encodes payloads with the writers' own stager, into a local directory, and finds those that still do not fit. */
final class BatchEncoder implements AutoCloseable {
    private static final StagingLimits LIMITS = new StagingLimits(500, 4 << 20);

    /**
     * The outcome of one batch.
     *
     * @param takenIndexes the records that it covers
     * @param refusedIndexes those of them that are in no file
     * @param foundMappings the value of {@code Report.found_mappings}
     */
    record EncodedBatch(
            BitSet takenIndexes, BitSet refusedIndexes, Map<Path, StagedFile> files, BitSet foundMappings) {}

    /** A dead letter, and the payload that its source would have logged. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Input(DeadLetter letter, byte[] payload) {}

    private final JobSpec spec;
    private final ParquetEpochStager stager;
    private final Path directory = Files.createTempDirectory("epochsink-replay");

    BatchEncoder(JobSpec spec, RecordFormats formats) throws IOException {
        this(spec, ParquetEpochStager.create(Map.of(), formats));
    }

    /** Closing the encoder closes {@code stager}. */
    BatchEncoder(JobSpec spec, ParquetEpochStager stager) throws IOException {
        this.spec = spec.toBuilder()
                .setBadRecordPolicy(BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER)
                .build();
        this.stager = stager;
    }

    /** Deletes the previous batch's files. Throws {@link SchemaChangeException} if the table needs other columns first. */
    EncodedBatch encodeBatch(TableLayout layout, long lease, List<Input> inputs) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        Map<String, Integer> sliceIndexes = new LinkedHashMap<>();
        inputs.forEach(input -> sliceIndexes.putIfAbsent(input.letter().slice(), sliceIndexes.size()));
        Align align = Align.newBuilder()
                .setJobUuid("replay")
                .setSpec(spec)
                .addAllSlices(sliceIndexes.keySet().stream()
                        .map(name -> Slice.newBuilder().setName(name).build())
                        .toList())
                .setLayout(layout.toBuilder()
                        .clearStorageProperties()
                        .setDataLocation(directory.toString())
                        .setDeadLetterDataLocation(directory.toString()))
                .build();
        StagingInput records = new StagingInput(
                inputs.size(),
                inputs.stream().mapToLong(input -> input.payload().length).sum(),
                () -> new ListCursor(inputs, sliceIndexes));
        StagedEpoch staged;
        try {
            staged = stager.stageEpoch(new StagingRequest(align, 0, lease, List.of(records), LIMITS))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            // A late write would make the deletion of the directory's contents fail.
            stager.awaitFileWrites();
        }
        Path stagingDirectory = Path.of(StagedFileNames.getStagingLocation(directory.toString(), align.getJobUuid()));
        EncodedBatch batch = new EncodedBatch(
                new BitSet(),
                new BitSet(),
                new LinkedHashMap<>(),
                BitSet.valueOf(staged.foundMappings().toByteArray()));
        Map<Integer, Long> remainingCounts = new HashMap<>(staged.recordCounts());
        for (int index = 0; index < inputs.size(); index++) {
            batch.takenIndexes.set(
                    index,
                    remainingCounts.merge(
                                    sliceIndexes.get(inputs.get(index).letter().slice()), -1L, Long::sum)
                            >= 0);
        }
        staged.files().forEach(file -> batch.files.put(stagingDirectory.resolve(file.getName()), file));
        for (StagedFile file : staged.deadLetterFiles()) {
            DeadLetter.readFile(
                    org.apache.iceberg.Files.localInput(
                            stagingDirectory.resolve(file.getName()).toFile()),
                    letter -> batch.refusedIndexes.set((int) letter.offset()));
        }
        return batch;
    }

    @Override
    public void close() throws IOException {
        stager.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Records whose offsets are their indexes. */
    private static final class ListCursor implements RecordCursor {
        private final List<Input> inputs;
        private final Map<String, Integer> sliceIndexes;
        private int index = -1;

        ListCursor(List<Input> inputs, Map<String, Integer> sliceIndexes) {
            this.inputs = inputs;
            this.sliceIndexes = sliceIndexes;
        }

        @Override
        public boolean next() {
            return ++index < inputs.size();
        }

        @Override
        public int getSlice() {
            return requireNonNull(sliceIndexes.get(inputs.get(index).letter().slice()));
        }

        @Override
        public long getOffset() {
            return index;
        }

        @Override
        public RecordEncoding getEncoding() {
            return RecordEncoding.SOURCE_DEFINED;
        }

        @Override
        public ByteBuffer getPayload() {
            return ByteBuffer.wrap(inputs.get(index).payload());
        }

        @Override
        public void close() {}
    }
}
