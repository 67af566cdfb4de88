package io.epochsink.simulation.store;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.VoterConfiguration;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.IntentEncoder;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.api.Watermark;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One coordinator process's access to the simulated store. */
public final class SimulatedWarehouse implements Warehouse {

    private final StoreConnection connection;
    private final SimulatedProcess process;
    private final ObjectStore objects;
    private final Map<String, SimulatedTable> tables;

    public SimulatedWarehouse(
            Scheduler scheduler,
            Network network,
            SimulatedProcess process,
            ObjectStore objects,
            Map<String, SimulatedTable> tables) {
        this.process = process;
        this.objects = objects;
        this.tables = tables;
        connection = new StoreConnection(scheduler, network, process.getMachine());
    }

    @Override
    public CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec) {
        return connection.callStore(Optional::empty);
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
        return connection.callStore(
                () -> objects.writeEpoch(SimulatedInlineRows.storeRows(epoch, objects, connection.scheduler())));
    }

    @Override
    public CompletableFuture<Boolean> hasSchemaChanged(JobState job) {
        // Simulated layouts have no schema.
        return connection.callStore(() -> false);
    }

    @Override
    public CompletableFuture<SortedMap<String, JobPosition>> readPositions(String table, Set<String> excludedJobs) {
        throw new AssertionError(
                "Only kafka and jsonl jobs compare their slices, and no simulated job has such a source");
    }

    @Override
    public CompletableFuture<Map<SliceKey, Long>> readLostOffsets(
            JobSpec job, Set<SliceKey> slices, boolean includesEarlierTable) {
        throw new AssertionError("Only kafka jobs look for lost offsets, and no simulated job has such a source");
    }

    @Override
    public CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location) {
        // Writers report every simulated file with size_bytes 1.
        return connection.callStore(() -> objects.hasObject(location) ? OptionalLong.of(1) : OptionalLong.empty());
    }

    @Override
    public CompletableFuture<Void> probeUpload(JobState job) {
        return connection.runInStore(() -> {});
    }

    @Override
    public CompletableFuture<Void> probeTable(String table, String tableUuid) {
        return connection.runInStore(() -> {});
    }

    @Override
    public CompletableFuture<Void> recordDeletion(JobState job) {
        return connection.runInStore(() -> objects.records.addDeletion(job));
    }

    @Override
    public CompletableFuture<Optional<String>> recordVoters(
            TableView view, String clusterUuid, VoterConfiguration voters) {
        return connection.callStore(() -> objects.records.recordVoters(clusterUuid, voters.getIndex()));
    }

    @Override
    public TableStore openTable(String table) {
        return new Store(Objects.requireNonNull(tables.get(table), table));
    }

    private void markRequested(CommitIntent.JobEpochs job) {
        job.epochs().stream().flatMap(this::streamFileLocations).forEach(objects::markRequested);
    }

    private Stream<String> streamFileLocations(PreparedEpoch epoch) {
        return objects.getLedgerRecord(epoch.getCheckpoint().getDigest()).streamFileLocations();
    }

    private final class Store implements TableStore {
        private final SimulatedTable table;

        Store(SimulatedTable table) {
            this.table = table;
        }

        @Override
        public CompletableFuture<TableView> loadTable() {
            return connection.callStore(table::loadState);
        }

        @Override
        public CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents) {
            Iterables.filter(intents, CommitIntent.Epochs.class)
                    .forEach(epochs -> epochs.jobs().forEach(SimulatedWarehouse.this::markRequested));
            return connection.callStore(() -> {
                BuildResult result = new IntentEncoder(
                                table.getName(),
                                base,
                                new SimulatedRequestFormat(objects, (TableState) base, process, intents),
                                SimulatedRequestFormat.LIMITS)
                        .encodeIntents(intents);
                if (result instanceof BuildResult.Built built) {
                    table.notifyListeners(listener -> listener.onRequestBuilt((SimulatedRequest) built.request()));
                }
                return result;
            });
        }

        @Override
        public CompletableFuture<Optional<String>> findMissingFile(TableView base, CommitIntent.JobEpochs job) {
            markRequested(job);
            return connection.callStore(() -> job.epochs().stream()
                    .flatMap(SimulatedWarehouse.this::streamFileLocations)
                    .filter(location -> !objects.hasObject(location))
                    .findFirst());
        }

        @Override
        public CompletableFuture<Optional<String>> findMissingLiveFile(TableView view, List<PreparedEpoch> epochs) {
            return connection.callStore(() -> epochs.stream()
                    .flatMap(SimulatedWarehouse.this::streamFileLocations)
                    .filter(location -> !objects.hasObject(location))
                    .filter(location -> ((TableState) view)
                            .findSnapshot(TableState.MAIN).stream()
                                    .flatMap(Snapshot::streamLocations)
                                    .anyMatch(location::equals))
                    .findFirst());
        }

        @Override
        public CompletableFuture<CallOutcome> sendRequest(CommitRequest request) {
            return connection
                    .<CallOutcome>exchangeMessages(reply -> table.receiveCall((SimulatedRequest) request, reply))
                    .exceptionally(error -> new CallOutcome.Failed(error.toString()));
        }

        @Override
        public CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor) {
            return connection.callStore(() -> {
                if (watermark.epoch() == 0) {
                    return new JobPosition(Checkpoint.getDefaultInstance(), List.of());
                }
                if (!objects.hasObject(watermark.ledgerLocation())) {
                    throw new InvalidJobException("The ledger entry " + watermark.ledgerLocation() + " is missing");
                }
                CompletedEpoch entry = objects.readObject(watermark.ledgerLocation(), LedgerRecord.class)
                        .epoch();
                Checkpoint checkpoint = entry.checkpoint();
                while (checkpoint.getEpoch() > ancestor.getEpoch()) {
                    checkpoint = objects.getLedgerEntry(checkpoint.getDigest()).previous();
                }
                if (!checkpoint.getDigest().equals(ancestor.getDigest())) {
                    throw new InvalidJobException("The ledger does not pass through epoch " + ancestor.getEpoch());
                }
                return new JobPosition(entry.checkpoint(), entry.job().getSlicesList());
            });
        }

        @Override
        public CompletableFuture<JobRecords> readJobRecords(TableView view, boolean migrates) {
            return connection.callStore(() -> objects.records.readJobRecords(table.getName()));
        }

        @Override
        public CompletableFuture<Void> recordActivation(TableView view, String job) {
            String jobUuid = view.findWatermark(job).orElseThrow().jobUuid();
            return connection.runInStore(() -> objects.records.addActivation(table.getName(), job, jobUuid));
        }

        @Override
        public String getDeadLetterTableName() {
            return table.getName() + TableState.DEAD_LETTER_SUFFIX;
        }

        @Override
        public CompletableFuture<String> createDeadLetterTable() {
            return connection.callStore(this::getDeadLetterTableName);
        }

        @Override
        public CompletableFuture<DeadLetterBacklog> readBacklog(CommitIntent.JobDeadLetters job) {
            return connection.callStore(() -> SimulatedRequestFormat.readBacklog(objects, job));
        }

        @Override
        public MaintenanceStore getMaintenanceStore() {
            return new SimulatedMaintenanceStore(connection, objects, table);
        }

        @Override
        public void close() {}
    }
}
