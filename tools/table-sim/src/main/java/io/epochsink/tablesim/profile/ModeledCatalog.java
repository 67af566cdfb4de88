package io.epochsink.tablesim.profile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.tablesim.http.Handler;
import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.http.Request;
import io.epochsink.tablesim.http.Response;
import io.epochsink.tablesim.profile.CatalogModel.Refusal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Applies a {@link CatalogModel} to the requests and responses of the reference catalog. */
final class ModeledCatalog implements Handler {
    private final Handler reference;
    private final CatalogModel model;
    private final Executor workers;
    /** A client loads a table before it commits to it. */
    private final Map<String, String> locationsByPath = new ConcurrentHashMap<>();

    ModeledCatalog(Handler reference, CatalogModel model, Executor workers) {
        this.reference = reference;
        this.model = model;
        this.workers = workers;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        return completedFuture(request)
                .thenComposeAsync(this::serveRequest, workers)
                .exceptionally(ModeledCatalog::describeFailure);
    }

    private CompletableFuture<Response> serveRequest(Request prefixed) {
        if (prefixed.getRawPath().equals("/v1/config")) {
            return editResponse(prefixed, config -> {
                config.withObjectProperty("overrides").put("prefix", model.getPathPrefix());
                model.editConfig(config);
            });
        }
        String root = "/v1/" + model.getPathPrefix() + "/";
        if (!prefixed.getRawPath().startsWith(root)) {
            throw new Refusal(404, "NotFoundException", "Expected a path below " + root);
        }
        Request request = prefixed.withPathPrefix(root, "/v1/");
        String path = request.getRawPath();
        String route = request.getMethod() + " " + path.replaceAll("/(namespaces|tables)/[^/]+", "/$1/*");
        return switch (route) {
            case "POST /v1/namespaces" -> reference.handle(editRequest(request, model::editNamespaceCreation));
            case "POST /v1/namespaces/*/tables" -> reference.handle(editRequest(request, model::editTableCreation));
            case "POST /v1/namespaces/*/tables/*" ->
                reference.handle(
                        editRequest(request, body -> model.checkCommit(body, locationsByPath.getOrDefault(path, ""))));
            case "GET /v1/namespaces/*/tables/*" ->
                editResponse(request, table -> {
                    locationsByPath.put(path, table.at("/metadata/location").asText());
                    model.editLoadedTable(
                            table,
                            String.valueOf(request.getHeader("x-iceberg-access-delegation"))
                                    .contains("vended-credentials"));
                });
            default -> reference.handle(request);
        };
    }

    private static Request editRequest(Request request, Consumer<ObjectNode> editor) {
        return request.withBody(editJson(request.getBody(), editor));
    }

    private CompletableFuture<Response> editResponse(Request request, Consumer<ObjectNode> editor) {
        return reference
                .handle(request)
                .thenApplyAsync(
                        response -> {
                            if (response.status() != 200) {
                                return response;
                            }
                            Map<String, String> headers = new HashMap<>(response.headers());
                            headers.keySet().removeIf(name -> !model.hasEntityTags() && name.equalsIgnoreCase("etag"));
                            return new Response(200, headers, ByteBuffer.wrap(editJson(response.copyBody(), editor)));
                        },
                        workers);
    }

    private static byte[] editJson(byte[] json, Consumer<ObjectNode> editor) {
        ObjectNode tree = Json.parse(json, ObjectNode.class);
        editor.accept(tree);
        return Json.serialize(tree);
    }

    private static Response describeFailure(Throwable failure) {
        if (!(Handler.unwrapFailure(failure) instanceof Refusal refusal)) {
            throw new CompletionException(Handler.unwrapFailure(failure));
        }
        Map<String, Object> error =
                Map.of("code", refusal.status, "type", refusal.type, "message", String.valueOf(refusal.getMessage()));
        return Response.of(refusal.status, "application/json", Json.serialize(Map.of("error", error)));
    }
}
