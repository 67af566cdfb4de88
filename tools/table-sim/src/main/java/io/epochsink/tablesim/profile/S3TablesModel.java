package io.epochsink.tablesim.profile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.tablesim.http.Handler;
import io.epochsink.tablesim.http.Response;
import java.util.List;
import java.util.UUID;

/**
 * The Iceberg REST endpoint of Amazon S3 Tables, without the service's own maintenance. It is assumed to send no ETag, and
 * to refuse every listing and deletion in a table's bucket.
 */
final class S3TablesModel implements CatalogModel {
    private static final String BUCKET_SUFFIX = "--table-s3";
    private static final String ERROR_TYPE = "BadRequestException";
    private static final Response METHOD_NOT_ALLOWED = Response.of(
            405,
            "application/xml",
            "<Error><Code>MethodNotAllowed</Code><Message>Not allowed in a table bucket</Message></Error>"
                    .getBytes(UTF_8));

    static Handler restrictTableBuckets(Handler storage) {
        return request -> {
            List<String> segments = request.getPathSegments();
            boolean isDeletion = request.getMethod().equals("DELETE")
                    && request.getParameter("uploadId").isEmpty();
            // A listing and a bulk deletion name no key.
            return !segments.isEmpty()
                            && segments.get(0).endsWith(BUCKET_SUFFIX)
                            && (segments.size() == 1 || isDeletion)
                    ? completedFuture(METHOD_NOT_ALLOWED)
                    : storage.handle(request);
        };
    }

    @Override
    public String getPathPrefix() {
        return "arn%3Aaws%3As3tables%3Aus-east-1%3A123456789012%3Abucket%2Flake";
    }

    @Override
    public boolean hasEntityTags() {
        return false;
    }

    @Override
    public void editNamespaceCreation(ObjectNode request) {
        if (request.path("namespace").size() != 1) {
            throw new Refusal(400, ERROR_TYPE, "A namespace must have one level");
        }
    }

    @Override
    public void editTableCreation(ObjectNode request) {
        if (request.path("stage-create").asBoolean()) {
            throw new Refusal(400, ERROR_TYPE, "stage-create is not supported");
        }
        request.put("location", "s3://" + UUID.randomUUID() + BUCKET_SUFFIX);
    }
}
