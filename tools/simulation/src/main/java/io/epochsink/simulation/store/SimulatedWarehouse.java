package io.epochsink.simulation.store;

import com.google.common.reflect.Reflection;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.api.Watermark;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One coordinator process's access to the simulated store. Calls overtake each other, and time out in a partition. */
public record SimulatedWarehouse(
        Scheduler scheduler,
        Network network,
        SimulatedProcess process,
        ObjectStore objects,
        Map<String, SimulatedTable> tables)
        implements Warehouse {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public CompletableFuture<Void> createOrValidateTable(JobSpec spec) {
        return callStore(() -> true).thenAccept(ignored -> {});
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
        return callStore(() -> objects.writeEpoch(SimulatedInlineRows.storeRows(epoch, objects, scheduler)));
    }

    @Override
    public CompletableFuture<Boolean> hasSchemaChanged(JobState job) {
        // Simulated layouts have no schema.
        return callStore(() -> false);
    }

    @Override
    public CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location) {
        // Writers report every simulated file with size_bytes 1.
        return callStore(() -> objects.findFile(location).isPresent() ? OptionalLong.of(1) : OptionalLong.empty());
    }

    @Override
    public CompletableFuture<Void> probeTable(String table) {
        return callStore(() -> table).thenAccept(ignored -> {});
    }

    @Override
    public TableStore openTable(String table) {
        return new Store(Objects.requireNonNull(tables.get(table), table));
    }

    private <T> CompletableFuture<T> callStore(Supplier<T> operation) {
        return exchangeMessages(reply -> reply.accept(operation.get()));
    }

    private <T> CompletableFuture<T> exchangeMessages(Consumer<Consumer<T>> server) {
        CompletableFuture<T> result = new CompletableFuture<>();
        String machine = process.getMachine();
        network.openChannel(machine, Network.STORE).send(() -> {
            try {
                server.accept(
                        value -> network.openChannel(Network.STORE, machine).send(() -> result.complete(value)));
            } catch (InvalidJobException invalid) {
                result.completeExceptionally(invalid);
            }
        });
        scheduler.schedule(CALL_TIMEOUT, () -> {
            if (!result.isDone()) {
                result.completeExceptionally(new IOException("simulated timeout"));
            }
        });
        return result;
    }

    private final class Store implements TableStore {
        private final SimulatedTable table;

        Store(SimulatedTable table) {
            this.table = table;
        }

        @Override
        public CompletableFuture<TableView> loadTable() {
            return callStore(table::load);
        }

        @Override
        public CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents) {
            CommitIntent batch = intents.get(0);
            return callStore(() -> {
                List<CommitIntent.JobEpochs> jobs =
                        batch instanceof CommitIntent.Epochs epochs ? epochs.jobs() : List.of();
                for (CommitIntent.JobEpochs job : jobs) {
                    for (String location : listFileLocations(job)) {
                        if (objects.findFile(location).isEmpty()) {
                            return new BuildResult.MissingFile(job.job(), location);
                        }
                    }
                }
                jobs.forEach(job -> listFileLocations(job).forEach(objects::markRequested));
                return new BuildResult.Built(
                        new SimulatedTable.Request(
                                base.getHeadSnapshotId(),
                                ((TableState) base).branchCommitCount(),
                                ((TableState) base).schemaId(),
                                batch,
                                process),
                        -1);
            });
        }

        @Override
        public CompletableFuture<CallOutcome> sendRequest(CommitRequest request) {
            return SimulatedWarehouse.this
                    .<CallOutcome>exchangeMessages(reply -> table.receiveCall((SimulatedTable.Request) request, reply))
                    .exceptionally(error -> new CallOutcome.Failed(error.toString()));
        }

        @Override
        public CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor) {
            return callStore(() -> {
                if (watermark.epoch() == 0) {
                    return new JobPosition(Checkpoint.getDefaultInstance(), List.of());
                }
                CompletedEpoch entry = objects.getLedgerEntry(watermark.digest());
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
        public String getDeadLetterTableName() {
            throw new UnsupportedOperationException("Simulated jobs have no dead letters");
        }

        @Override
        public CompletableFuture<Void> linkDeadLetterTable(TableView view) {
            throw new UnsupportedOperationException("Simulated jobs have no dead letters");
        }

        /** The table's properties turn off the tasks that use the other operations. */
        @Override
        public MaintenanceStore getMaintenanceStore() {
            return Reflection.newProxy(MaintenanceStore.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "readManifests" -> CompletableFuture.completedFuture(List.of());
                case "listCommitAttempts" -> CompletableFuture.completedFuture(table.listCommitAttempts());
                default -> throw new UnsupportedOperationException(method.getName());
            });
        }

        @Override
        public void close() {}

        private List<String> listFileLocations(CommitIntent.JobEpochs job) {
            return job.epochs().stream()
                    .map(epoch -> objects.getLedgerEntry(epoch.getCheckpoint().getDigest()))
                    .flatMap(entry -> ObjectStore.listFileLocations(entry).stream())
                    .toList();
        }
    }
}
