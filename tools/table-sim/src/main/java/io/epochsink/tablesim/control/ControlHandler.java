package io.epochsink.tablesim.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.type.TypeReference;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Settings;
import io.epochsink.tablesim.http.Handler;
import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.http.Request;
import io.epochsink.tablesim.http.Response;
import io.epochsink.tablesim.http.Shards;
import io.epochsink.tablesim.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves the settings, faults and counters under {@code /_control}, for all shards together. */
public final class ControlHandler implements Handler {
    private final Simulation simulation;
    private final Shards shards;
    private final ObjectStore store;

    public ControlHandler(Simulation simulation, Shards shards, ObjectStore store) {
        this.simulation = simulation;
        this.shards = shards;
        this.store = store;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        if (request.getMethod().equals("GET") && request.getPath().equals("/_control/settings")) {
            return completedFuture(Response.ofJson(simulation.getSettings()));
        }
        // Removing a fault resumes the requests that it held on the calling thread.
        return CompletableFuture.supplyAsync(
                        () -> executeLocally(request), simulation.getThreads().getCatalogWorkers())
                .thenCompose(counts ->
                        shards.broadcastRequest(request).thenApply(responses -> sumCounts(counts, responses)));
    }

    private Map<String, Long> executeLocally(Request request) {
        List<String> segments = new ArrayList<>(request.getPathSegments());
        String faultId = segments.size() > 2 ? segments.set(2, "ID") : "";
        Faults faults = simulation.getFaults();
        switch (request.getMethod() + " " + String.join("/", segments)) {
            case "PUT _control/settings" -> simulation.setSettings(Json.parse(request.getBody(), Settings.class));
            case "PUT _control/faults/ID" ->
                faults.addRule(
                        faultId,
                        Json.parse(request.getBody(), Fault.class),
                        simulation.getSettings().seed());
            case "POST _control/faults/ID/release" -> faults.releaseRequests(faultId);
            case "DELETE _control/faults/ID" -> faults.removeRule(faultId);
            case "DELETE _control/faults" -> faults.clearRules();
            case "GET _control/faults/ID" -> {
                return Map.of("trigger_count", faults.getTriggerCount(faultId));
            }
            case "GET _control/counters" -> {
                Map<String, Long> counts = simulation.getCounters().getValues();
                counts.put("stored_bytes", store.getLiveBytes());
                return counts;
            }
            default ->
                throw new IllegalArgumentException(
                        "Unknown control request " + request.getMethod() + " " + request.getPath());
        }
        return Map.of();
    }

    private static Response sumCounts(Map<String, Long> localCounts, List<Response> peerResponses) {
        Map<String, Long> totals = new TreeMap<>(localCounts);
        for (Response response : peerResponses) {
            if (!response.isSuccess()) {
                return response;
            }
            Json.parse(response.copyBody(), new TypeReference<Map<String, Long>>() {})
                    .forEach((name, count) -> totals.merge(name, count, Long::sum));
        }
        return Response.ofJson(totals);
    }
}
