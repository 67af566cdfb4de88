package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.TableMaintenance;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Orders the intents of one request, and leaves out the optional ones that the catalog may refuse. */
final class RequestComposer {
    /** If no request with data was composed for this long, maintenance gets its own. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

    private final EventLoop loop;
    private final CatalogCapabilities capabilities;
    private final TableMaintenance maintenance;
    private final BooleanSupplier chainsSnapshots;
    private long dataRequestNanos;

    /** Whether the last request with data lacked room for an intent that a request of its own could hold. */
    private boolean hasOmittedIntent;

    /** {@code chainsSnapshots} says whether the settings let maintenance add snapshots to another intent's request. */
    RequestComposer(
            EventLoop loop,
            CatalogCapabilities capabilities,
            TableMaintenance maintenance,
            BooleanSupplier chainsSnapshots) {
        this.loop = loop;
        this.capabilities = capabilities;
        this.maintenance = maintenance;
        this.chainsSnapshots = chainsSnapshots;
        dataRequestNanos = loop.getNanoTime();
    }

    /** Returns whether intents of maintenance wait that no request with data will carry. */
    boolean needsMaintenanceRequest(TableView base) {
        boolean isIdle = loop.getElapsed(dataRequestNanos).compareTo(IDLE_TIMEOUT) >= 0;
        return (hasOmittedIntent || isIdle)
                && (isIdle ? planOwnRequest(base) : planMaintenance(base))
                        .stream()
                                .anyMatch(intent -> intent instanceof CommitIntent.RestoreReference
                                        || !base.getVersion().awaitsRollbackRepair());
    }

    boolean hasOmittedIntent() {
        return hasOmittedIntent;
    }

    /** Maintenance shares the request of {@code data}, so it costs no catalog call and never races with an epoch. */
    List<CommitIntent> composeDataRequest(TableView base, CommitIntent data) {
        dataRequestNanos = loop.getNanoTime();
        CommitIntent required = data instanceof CommitIntent.Epochs epochs && !capabilities.allowsRequest(List.of(data))
                ? epochs.limitToOneSnapshot()
                : data;
        List<CommitIntent> optional = planMaintenance(base);
        List<CommitIntent> request = composeRequest(base, required, optional);
        hasOmittedIntent = !request.containsAll(optional);
        return request;
    }

    /** Returns no intent if maintenance has none. */
    List<CommitIntent> composeMaintenanceRequest(TableView base) {
        List<CommitIntent> optional = new ArrayList<>(planOwnRequest(base));
        if (optional.isEmpty()) {
            return List.of();
        }
        if (optional.stream().noneMatch(CommitIntent::movesMain)) {
            // Some readers take the table's newest snapshot for its current one.
            optional.add(new CommitIntent.Fence(Map.of()));
        }
        // A busy table always has a rewrite, so without chaining a tag behind it would never get a request.
        CommitIntent required = optional.stream()
                .filter(intent -> !intent.movesMain() && capabilities.allowsRequest(List.of(intent)))
                .findFirst()
                .orElse(optional.get(0));
        optional.remove(required);
        return composeRequest(base, required, optional);
    }

    private List<CommitIntent> planOwnRequest(TableView base) {
        List<CommitIntent> intents = planMaintenance(base);
        return intents.isEmpty() && maintenance.needsCommit(base) ? List.of(new CommitIntent.Fence(Map.of())) : intents;
    }

    private List<CommitIntent> planMaintenance(TableView base) {
        return maintenance.planSnapshots(base).stream()
                .filter(intent -> capabilities.allowsProbe(List.of(intent)))
                .toList();
    }

    /** The snapshots beside {@code main} come first, and those of {@code required} end the chain on {@code main}. */
    private List<CommitIntent> composeRequest(TableView base, CommitIntent required, List<CommitIntent> optional) {
        List<CommitIntent> request = new ArrayList<>(List.of(required));
        if (chainsSnapshots.getAsBoolean()) {
            optional.forEach(intent -> insertIfAllowed(request, request.size() - 1, intent));
        }
        request.sort(Comparator.comparing(CommitIntent::movesMain));
        if (request.stream().anyMatch(CommitIntent::movesMain)) {
            maintenance.planProperties(base).ifPresent(request::add);
            maintenance.planRetention(base).ifPresent(request::add);
            maintenance.planReferenceLoss(base).ifPresent(request::add);
            maintenance.planExpiry(base).ifPresent(expiry -> insertIfAllowed(request, request.size(), expiry));
        }
        return List.copyOf(request);
    }

    private void insertIfAllowed(List<CommitIntent> request, int index, CommitIntent intent) {
        request.add(index, intent);
        if (!capabilities.allowsRequest(request)) {
            request.remove(index);
        }
    }
}
