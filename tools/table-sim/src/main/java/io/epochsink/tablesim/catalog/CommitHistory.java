package io.epochsink.tablesim.catalog;

import io.epochsink.tablesim.api.CommitCall;
import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** The durable record of every commit call. Only unanswered calls stay in memory. */
final class CommitHistory {
    private static final String KEY_PREFIX = "_catalog/history/";
    private static final int PAGE_SIZE = 1_000;

    private final ObjectStore store;
    private final Map<String, Long> callCounts = new HashMap<>();
    private final Map<Long, CommitCall> unansweredCalls = new LinkedHashMap<>();
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private long nextId;

    private record Waiter(Predicate<CommitCall> condition, CompletableFuture<CommitCall> result) {}

    /** Loads the history, and settles the calls that were pending when the previous process stopped. */
    CommitHistory(ObjectStore store, CatalogState state) {
        this.store = store;
        for (String key : store.listObjects(KEY_PREFIX).keySet()) {
            CommitCall call = readCall(key);
            nextId = call.id() + 1;
            callCounts.put(call.table(), call.callIndex() + 1);
            if (call.outcome() == CommitCall.Outcome.PENDING) {
                writeCall(state.findPointerOfCall(call.id())
                        .map(pointer -> call.withApply(pointer.appliedAtMicros(), pointer.version()))
                        .orElse(call.withOutcome(CommitCall.Outcome.ABORTED)));
            }
        }
    }

    synchronized CommitCall addCall(String table, long receivedAtMicros, UpdateTableRequest request) {
        long callIndex = callCounts.merge(table, 1L, Long::sum) - 1;
        CommitCall call = new CommitCall(
                nextId++,
                table,
                callIndex,
                receivedAtMicros,
                0,
                0,
                0,
                0,
                CommitCall.Outcome.PENDING,
                0,
                0,
                describeChanges(request));
        updateCall(call);
        return call;
    }

    void updateCall(CommitCall call) {
        writeCall(call);
        synchronized (this) {
            if (call.repliedAtMicros() == 0) {
                unansweredCalls.put(call.id(), call);
            } else {
                unansweredCalls.remove(call.id());
            }
            for (Waiter waiter : waiters) {
                if (waiter.condition().test(call)) {
                    waiter.result().complete(call);
                }
            }
        }
    }

    List<CommitCall> getPage(long fromId) {
        return store.listObjects(KEY_PREFIX).tailMap(getKey(fromId), true).keySet().stream()
                .limit(PAGE_SIZE)
                .map(this::readCall)
                .toList();
    }

    /** Completes with the first unanswered call that meets {@code condition}, or fails after {@code timeout}. */
    synchronized CompletableFuture<CommitCall> waitForCall(Predicate<CommitCall> condition, Duration timeout) {
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        waiters.add(waiter);
        unansweredCalls.values().stream().filter(condition).findFirst().ifPresent(waiter.result()::complete);
        return waiter.result()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((call, failure) -> waiters.remove(waiter));
    }

    private static CommitCall.Changes describeChanges(UpdateTableRequest request) {
        List<CommitCall.AddedSnapshot> snapshots = new ArrayList<>();
        List<Long> removedSnapshotIds = new ArrayList<>();
        Map<String, String> setProperties = new TreeMap<>();
        List<String> removedProperties = new ArrayList<>();
        Long mainSnapshotId = null;
        for (MetadataUpdate update : request.updates()) {
            if (update instanceof MetadataUpdate.AddSnapshot addition) {
                Snapshot snapshot = addition.snapshot();
                snapshots.add(new CommitCall.AddedSnapshot(
                        snapshot.snapshotId(),
                        snapshot.parentId(),
                        snapshot.sequenceNumber(),
                        snapshot.operation(),
                        snapshot.manifestListLocation(),
                        Objects.requireNonNullElse(snapshot.summary(), Map.of())));
            } else if (update instanceof MetadataUpdate.SetSnapshotRef ref
                    && ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
                mainSnapshotId = ref.snapshotId();
            } else if (update instanceof MetadataUpdate.RemoveSnapshots removal) {
                removedSnapshotIds.addAll(removal.snapshotIds());
            } else if (update instanceof MetadataUpdate.SetProperties properties) {
                setProperties.putAll(properties.updated());
            } else if (update instanceof MetadataUpdate.RemoveProperties properties) {
                removedProperties.addAll(properties.removed());
            }
        }
        return new CommitCall.Changes(snapshots, mainSnapshotId, removedSnapshotIds, setProperties, removedProperties);
    }

    private CommitCall readCall(String key) {
        return Json.parse(store.readBytes(key).orElseThrow(), CommitCall.class);
    }

    private void writeCall(CommitCall call) {
        store.putObject(getKey(call.id()), Json.serialize(call));
    }

    private static String getKey(long id) {
        return KEY_PREFIX + HexFormat.of().toHexDigits(id);
    }
}
