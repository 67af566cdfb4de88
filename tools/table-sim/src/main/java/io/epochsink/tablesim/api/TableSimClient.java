package io.epochsink.tablesim.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import io.epochsink.tablesim.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A thread-safe client of the control API. Its methods throw {@link UncheckedIOException} if a request fails. */
public final class TableSimClient {
    /** Storage requests with this access key id have no latency and no faults, and are not counted as requests. */
    public static final String CHECKER_ACCESS_KEY = "checker";

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI catalogUri;

    /** Connects to the process that hosts the catalog, which passes changes on to the other shards. */
    public TableSimClient(URI catalogUri) {
        this.catalogUri = catalogUri;
    }

    public Map<String, String> getCatalogProperties() {
        return Json.parse(send("GET", "properties", null), new TypeReference<Map<String, String>>() {});
    }

    public Settings getSettings() {
        return Json.parse(send("GET", "settings", null), Settings.class);
    }

    /** Changes the settings for requests that start afterwards. */
    public void updateSettings(UnaryOperator<Settings> update) {
        send("PUT", "settings", update.apply(getSettings()));
    }

    public FaultHandle addFault(Fault fault) {
        String id = UUID.randomUUID().toString();
        send("PUT", "faults/" + id, fault);
        return new FaultHandle("faults/" + id);
    }

    /** Removes every fault and releases every held request. */
    public void clearFaults() {
        send("DELETE", "faults", null);
    }

    /** Returns the request counters since start and the size of the store, summed over all shards. */
    public Map<String, Long> getCounters() {
        return getCounts("counters");
    }

    /**
     * Returns the calls with an id of at least {@code fromId}, in order of id. A call can still change until it has
     * a reply time, unless the simulator restarted; to follow the history, pass the id of the first such call.
     */
    public List<CommitCall> getHistory(long fromId) {
        List<CommitCall> calls = new ArrayList<>();
        long nextId = fromId;
        while (true) {
            CommitCall[] page = Json.parse(send("GET", "history?from=" + nextId, null), CommitCall[].class);
            if (page.length == 0) {
                return calls;
            }
            calls.addAll(List.of(page));
            nextId = page[page.length - 1].id() + 1;
        }
    }

    /**
     * Returns as soon as a commit call to {@code table}, or to any table if it is null, meets {@code condition}. The
     * call does not pause; combine this with {@link Fault#hold} to keep it in that state.
     */
    public CommitCall waitForCommit(CommitCondition condition, @Nullable String table, Duration timeout)
            throws TimeoutException {
        String path = "wait?condition=" + condition + "&timeout_ms=" + timeout.toMillis()
                + (table == null ? "" : "&table=" + URLEncoder.encode(table, UTF_8));
        byte[] body = send("GET", path, null, timeout.plus(REQUEST_TIMEOUT));
        if (body.length == 0) {
            throw new TimeoutException("No commit to table %s was %s within %s".formatted(table, condition, timeout));
        }
        return Json.parse(body, CommitCall.class);
    }

    private Map<String, Long> getCounts(String path) {
        return Json.parse(send("GET", path, null), new TypeReference<Map<String, Long>>() {});
    }

    private byte[] send(String method, String path, @Nullable Object body) {
        return send(method, path, body, REQUEST_TIMEOUT);
    }

    private byte[] send(String method, String path, @Nullable Object body, Duration timeout) {
        HttpRequest request = HttpRequest.newBuilder(catalogUri.resolve("/_control/" + path))
                .method(
                        method,
                        HttpRequest.BodyPublishers.ofByteArray(body == null ? new byte[0] : Json.serialize(body)))
                .timeout(timeout)
                .build();
        try {
            HttpResponse<byte[]> response = httpClient.send(request, HttpResponse.BodyHandlers.ofByteArray());
            if (response.statusCode() >= 300) {
                throw new IOException("status " + response.statusCode() + ": " + new String(response.body(), UTF_8));
            }
            return response.body();
        } catch (IOException e) {
            throw new UncheckedIOException("Control request %s failed: %s".formatted(request, e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted during control request " + request, e);
        }
    }

    /** An active fault. Closing it removes the fault and releases the requests that it holds. */
    public final class FaultHandle implements AutoCloseable {
        private final String path;

        private FaultHandle(String path) {
            this.path = path;
        }

        /** Returns how many requests the fault has acted on. */
        public long getTriggerCount() {
            return getCounts(path).getOrDefault("trigger_count", 0L);
        }

        public void waitUntilTriggered(long count, Duration timeout) throws TimeoutException, InterruptedException {
            long startNanos = System.nanoTime();
            while (getTriggerCount() < count) {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new TimeoutException(
                            "%s did not act on %d requests within %s".formatted(path, count, timeout));
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
        }

        /** Releases the requests that are held now, and keeps the fault active. */
        public void releaseRequests() {
            send("POST", path + "/release", null);
        }

        @Override
        public void close() {
            send("DELETE", path, null);
        }
    }
}
