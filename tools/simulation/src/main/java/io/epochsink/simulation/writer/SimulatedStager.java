package io.epochsink.simulation.writer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.EventLoop;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedInlineRows;
import io.epochsink.writer.staging.DescriptionBudget;
import io.epochsink.writer.staging.EpochStager;
import io.epochsink.writer.staging.OpenEpoch;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RowTimes;
import io.epochsink.writer.staging.SliceEventTime;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads an epoch from the group's logs, and uploads one file for each table partition, up to the request's limit. In a
 * network partition the upload waits, like a retry. A blocked link from a job's name holds the uploads of that job alone.
 *
 * @param partitionCount of the table; a record's partition is its offset modulo this
 * @param columnCount of the table; a file's description has statistics of each column
 * @param encodingTime returns the current time for one record
 */
public record SimulatedStager(
        Scheduler scheduler,
        Network network,
        EventLoop process,
        String machine,
        ObjectStore objects,
        int partitionCount,
        int columnCount,
        Supplier<Duration> encodingTime)
        implements EpochStager {
    /** The production stager discards encoded files when uploads fail and memory is short. */
    private static final double DISCARD_PROBABILITY = 0.01;

    private static final int MAX_WARM_UP_MILLIS = 1_000;
    private static final double EARLY_PART_PROBABILITY = 0.4;
    private static final Duration MAX_OPEN_EPOCH_TIME = Duration.ofSeconds(2);
    /** In a job with a dead-letter table, one in this many offsets is a bad record. */
    private static final int BAD_OFFSET_INTERVAL = 5;

    private static final ColumnStatistics COLUMN_STATISTICS = ColumnStatistics.newBuilder()
            .setFieldId(1)
            .setSizeBytes(1_000)
            .setValueCount(100)
            .setNullCount(0)
            .setLowerBound(ByteString.copyFrom(new byte[Long.BYTES]))
            .setUpperBound(ByteString.copyFrom(new byte[Long.BYTES]))
            .build();

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request) {
        return stageEpoch(request, encoded -> {});
    }

    @Override
    public CompletableFuture<StagedEpoch> stageEpoch(StagingRequest request, Consumer<StagedEpoch> onEncoded) {
        Staging staging = new Staging(request, onEncoded);
        staging.readRecords();
        return staging.result;
    }

    /** The low digits of the clock vary the duration. */
    @Override
    public CompletableFuture<?> warmUp(Align align) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        process.schedule(
                Duration.ofMillis(Math.floorMod(scheduler.getNowNanos(), MAX_WARM_UP_MILLIS)),
                () -> result.complete(null));
        return result;
    }

    @Override
    public CompletableFuture<?> probeUpload(Align align) {
        boolean isBlocked = network.isBlocked(machine, Network.STORE)
                || network.isBlocked(Network.STORE, machine)
                || network.isBlocked(align.getSpec().getName(), Network.STORE);
        return isBlocked
                ? CompletableFuture.failedFuture(new IOException("The store is unreachable from " + machine))
                : CompletableFuture.completedFuture(null);
    }

    /** A lead time near 0 makes a part race with the close. */
    @Override
    public List<Duration> listLeadTimes(long payloadBytes) {
        return Stream.of(5, 50, 500)
                .filter(maxMillis -> payloadBytes > 0 && scheduler.drawChance(EARLY_PART_PROBABILITY))
                .map(maxMillis -> Duration.ofMillis(scheduler.getRandom().nextInt(maxMillis)))
                .toList();
    }

    @Override
    public Optional<OpenEpoch> openEpoch() {
        return scheduler.drawChance(DISCARD_PROBABILITY) ? Optional.empty() : Optional.of(new EarlyRecords());
    }

    /**
     * Keeps the records of the early parts. The epoch's files get those and the remaining inputs, and never the request's
     * own inputs, so a record that the parts miss or repeat is missing or repeated in the table.
     */
    private final class EarlyRecords implements OpenEpoch {
        private final List<StagingInput> inputs = new ArrayList<>();
        private boolean isDiscarded;
        private boolean hasEnded;

        EarlyRecords() {
            process.schedule(MAX_OPEN_EPOCH_TIME, () -> {
                // Timers that a pause has delayed run first.
                process.schedule(MAX_OPEN_EPOCH_TIME, () -> {
                    if (!hasEnded) {
                        scheduler.reportViolation(
                                "P7: " + machine + " has neither finished nor discarded an open epoch");
                    }
                });
            });
        }

        @Override
        public CompletableFuture<Void> addRecords(StagingRequest part) {
            checkState(!hasEnded, "A part was added to an epoch that has ended");
            CompletableFuture<Void> result = new CompletableFuture<>();
            isDiscarded |= !tryCopyRecords(part) || scheduler.drawChance(DISCARD_PROBABILITY);
            if (isDiscarded) {
                result.cancel(false);
            }
            process.schedule(encodingTime.get(), () -> result.complete(null));
            return result;
        }

        @Override
        public CompletableFuture<StagedEpoch> finishEpoch(
                StagingRequest request, List<StagingInput> remainingInputs, Consumer<StagedEpoch> onEncoded) {
            discardEpoch();
            if (isDiscarded || !tryCopyRecords(request.withInputs(remainingInputs)) || !hasFilesForRecords(request)) {
                return stageEpoch(request, onEncoded);
            }
            scheduler.countBranch("epoch finished from early parts");
            return stageEpoch(request.withInputs(inputs), onEncoded);
        }

        @Override
        public void discardEpoch() {
            checkState(!hasEnded, "An open epoch was ended twice");
            hasEnded = true;
        }

        private boolean tryCopyRecords(StagingRequest part) {
            try {
                inputs.add(CopiedRecords.copyRecords(part));
                return true;
            } catch (UncheckedIOException error) {
                return false;
            }
        }

        private boolean hasFilesForRecords(StagingRequest request) {
            DescriptionBudget descriptions = new DescriptionBudget(request.limits(), Long.MAX_VALUE);
            for (int fileCount = 1; fileCount < partitionCount; fileCount++) {
                descriptions.addFile(encodePartition(fileCount));
            }
            return descriptions.hasSpace(encodePartition(0));
        }
    }

    private static List<PartitionValue> encodePartition(long partition) {
        return List.of(PartitionValue.newBuilder()
                .setValue(ByteString.copyFrom(Longs.toByteArray(partition)))
                .build());
    }

    private final class Staging {
        final CompletableFuture<StagedEpoch> result = new CompletableFuture<>();
        private final StagingRequest request;
        private final Consumer<StagedEpoch> onEncoded;
        private final RecordCursor cursor;
        private final DescriptionBudget descriptions;
        private final Map<Long, List<ObjectStore.Row>> rowsByPartition = new TreeMap<>();
        private final Map<Integer, Long> recordCounts = new TreeMap<>();
        private final List<ObjectStore.Row> deadLetters = new ArrayList<>();
        private final Map<String, List<ObjectStore.Row>> rowsByLocation = new TreeMap<>();
        private final BitSet truncatedSlices = new BitSet();

        Staging(StagingRequest request, Consumer<StagedEpoch> onEncoded) {
            this.onEncoded = onEncoded;
            this.request = request;
            cursor = request.openCursor();
            descriptions = new DescriptionBudget(request.limits(), Long.MAX_VALUE);
        }

        void readRecords() {
            try {
                while (!result.isDone() && cursor.next()) {
                    addRecord();
                    if (!encodingTime.get().isZero()) {
                        process.schedule(encodingTime.get(), this::readRecords);
                        return;
                    }
                }
                cursor.close();
                uploadFiles();
            } catch (UncheckedIOException error) {
                result.completeExceptionally(error);
            }
        }

        private void addRecord() {
            ObjectStore.Row row = new ObjectStore.Row(cursor.getSlice(), cursor.getOffset());
            if (!cursor.getPayload()
                    .equals(ByteBuffer.wrap(SimulatedApplication.encodePayload(row.slice(), row.offset())))) {
                scheduler.reportViolation("P2: the log of " + machine + " replayed other bytes for " + row);
            }
            boolean isDeadLetter =
                    !request.align().getLayout().getDeadLetterDataLocation().isEmpty()
                            && row.offset() % BAD_OFFSET_INTERVAL == 1;
            long partition = row.offset() % partitionCount;
            if (!isDeadLetter && !rowsByPartition.containsKey(partition) && !tryAddFile(partition)) {
                truncatedSlices.set(row.slice());
                scheduler.countBranch("epoch shortened by its file budget");
            }
            if (!truncatedSlices.get(row.slice())) {
                List<ObjectStore.Row> rows = isDeadLetter
                        ? deadLetters
                        : rowsByPartition.computeIfAbsent(partition, key -> new ArrayList<>());
                rows.add(row);
                recordCounts.merge(row.slice(), 1L, Long::sum);
            }
        }

        private boolean tryAddFile(long partition) {
            if (!descriptions.hasSpace(encodePartition(partition))) {
                return false;
            }
            descriptions.addFile(encodePartition(partition));
            return true;
        }

        private void uploadFiles() {
            TableLayout layout = request.align().getLayout();
            List<StagedFile> files = new ArrayList<>();
            List<InlineRows> inlineRows = new ArrayList<>();
            long remainingInlineBytes = request.limits().maxInlineBytes();
            for (Map.Entry<Long, List<ObjectStore.Row>> entry : rowsByPartition.entrySet()) {
                List<PartitionValue> partition = encodePartition(entry.getKey());
                InlineRows encoded = SimulatedInlineRows.encodeRows(entry.getValue());
                if (encoded.getUncompressedBytes()
                        <= Math.min(request.limits().maxInlinePartitionBytes(), remainingInlineBytes / 2)) {
                    remainingInlineBytes -= 2L * encoded.getUncompressedBytes();
                    inlineRows.add(
                            encoded.toBuilder().addAllPartition(partition).build());
                    continue;
                }
                files.add(descriptions.trimStatistics(addFile(layout.getDataLocation(), entry.getValue()).toBuilder()
                        .addAllPartition(partition)
                        .build()));
            }
            StagedEpoch staged = new StagedEpoch(
                    files,
                    deadLetters.isEmpty()
                            ? List.of()
                            : List.of(addFile(layout.getDeadLetterDataLocation(), deadLetters)),
                    Maps.toMap(recordCounts.keySet(), slice -> createEventTime()),
                    recordCounts,
                    deadLetters.stream().collect(Collectors.groupingBy(ObjectStore.Row::slice, Collectors.counting())),
                    inlineRows,
                    EpochLimit.EPOCH_LIMIT_FILES,
                    Optional.of(rowsByPartition.values().stream()
                            .flatMap(List::stream)
                            .flatMap(row -> row.findExtraKey().stream())
                            .collect(Collectors.toCollection(TreeSet::new))),
                    ByteString.EMPTY,
                    ByteString.EMPTY,
                    RowTimes.EMPTY);
            if (rowsByLocation.isEmpty()) {
                result.complete(staged);
                return;
            }
            onEncoded.accept(staged);
            if (scheduler.drawChance(DISCARD_PROBABILITY)) {
                scheduler.countBranch("drafted files replaced by others");
                rowsByLocation.clear();
                uploadFiles();
                return;
            }
            String job = request.align().getSpec().getName();
            network.openChannel(network.isBlocked(job, Network.STORE) ? job : machine, Network.STORE)
                    .send(() -> {
                        rowsByLocation.forEach(objects::putFile);
                        network.openChannel(Network.STORE, machine).send(() -> result.complete(staged));
                    });
        }

        /** The time of staging is later than a record's arrival, like the time from a producer's clock that is ahead, unless the job's events are delayed. */
        private SliceEventTime createEventTime() {
            SliceEventTime time = new SliceEventTime();
            time.addTime(TimeUnit.MILLISECONDS.toMicros(process.getUnixMillis()
                    - SimulatedSource.getEventDelay(request.align().getSpec()).toMillis()));
            return time;
        }

        private StagedFile addFile(String dataLocation, List<ObjectStore.Row> rows) {
            Align align = request.align();
            String name = new StagedFileNames(align.getRound(), request.epoch(), request.memberIndex())
                    .createName(scheduler.getRandom().nextLong());
            rowsByLocation.put(StagedFileNames.getStagingLocation(dataLocation, align.getJobUuid()) + name, rows);
            return StagedFile.newBuilder()
                    .setName(name)
                    .setRowCount(rows.size())
                    .setSizeBytes(1)
                    .addAllColumns(Collections.nCopies(columnCount, COLUMN_STATISTICS))
                    .build();
        }
    }
}
