package io.epochsink.flink.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The few calls to Flink's REST API that a run needs. */
final class FlinkRestClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI endpoint;

    FlinkRestClient(String address) {
        this.endpoint = URI.create("http://" + address);
    }

    /** Returns the number of registered task managers, or 0 while the job manager does not respond. */
    int countTaskManagers() {
        try {
            return get("/overview").path("taskmanagers").asInt();
        } catch (UncheckedIOException e) {
            return 0;
        }
    }

    /** Returns the number of jobs that have completed a checkpoint. */
    long countCheckpointedJobs() {
        return get("/jobs/overview")
                .path("jobs")
                .valueStream()
                .filter(job -> job.path("state").asText().equals("RUNNING"))
                .filter(job -> get("/jobs/" + job.path("jid").asText() + "/checkpoints")
                                .path("counts")
                                .path("completed")
                                .asInt()
                        > 0)
                .count();
    }

    /** Returns the ids of the task managers whose slots are all in use, or failing that, the busiest. */
    List<String> listBusiestTaskManagers() {
        return get("/taskmanagers")
                .path("taskmanagers")
                .valueStream()
                .collect(Collectors.groupingBy(
                        manager -> manager.path("freeSlots").asInt(),
                        TreeMap::new,
                        Collectors.mapping(manager -> manager.path("id").asText(), Collectors.toList())))
                .firstEntry()
                .getValue()
                .stream()
                .sorted()
                .toList();
    }

    /** Sets the parallelism of every vertex that can have more than one subtask. */
    void rescaleJob(String jobName, int parallelism) {
        String jobPath = findJobPath(jobName);
        JsonNode requirements = get(jobPath + "/resource-requirements");
        for (JsonNode vertex : requirements) {
            ObjectNode bounds = (ObjectNode) vertex.get("parallelism");
            if (bounds.get("upperBound").asInt() > 1) {
                bounds.put("upperBound", parallelism);
            }
        }
        send("PUT", jobPath + "/resource-requirements", requirements.toString());
    }

    /** Sends the request of {@code flink stop}, and returns before the job has stopped. */
    void stopJob(String jobName, Path savepointDirectory) {
        ObjectNode request = Json.MAPPER
                .createObjectNode()
                .put("drain", false)
                .put("targetDirectory", savepointDirectory.toUri().toString());
        send("POST", findJobPath(jobName) + "/stop", request.toString());
    }

    String getJobState(String jobName) {
        return findJob(jobName).path("state").asText();
    }

    private String findJobPath(String jobName) {
        return "/jobs/" + findJob(jobName).path("jid").asText();
    }

    private JsonNode findJob(String jobName) {
        return get("/jobs/overview")
                .path("jobs")
                .valueStream()
                .filter(job -> job.path("name").asText().equals(jobName))
                .findFirst()
                .orElseThrow();
    }

    private JsonNode get(String path) {
        return send("GET", path, "");
    }

    private JsonNode send(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(endpoint.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .timeout(TIMEOUT)
                .build();
        try {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() >= 300) {
                throw new IOException("status " + response.statusCode() + ": " + response.body());
            }
            return Json.MAPPER.readTree(response.body());
        } catch (IOException e) {
            throw new UncheckedIOException("Flink request " + request + " failed: " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted during " + request, e);
        }
    }
}
