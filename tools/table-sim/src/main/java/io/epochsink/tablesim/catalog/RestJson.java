package io.epochsink.tablesim.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.epochsink.tablesim.http.Handler;
import io.epochsink.tablesim.http.Request;
import io.epochsink.tablesim.http.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.UnprocessableEntityException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JSON encoding and the error statuses of the Iceberg REST protocol. */
final class RestJson {
    private static final Logger LOG = LoggerFactory.getLogger(RestJson.class);
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, false)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
    private static final Map<Class<?>, Integer> ERROR_STATUSES = Map.of(
            IllegalArgumentException.class, 400,
            ValidationException.class, 400,
            NoSuchNamespaceException.class, 404,
            NoSuchTableException.class, 404,
            UnsupportedOperationException.class, 406,
            AlreadyExistsException.class, 409,
            CommitFailedException.class, 409,
            NamespaceNotEmptyException.class, 409,
            UnprocessableEntityException.class, 422);

    static {
        RESTSerializers.registerAll(MAPPER);
    }

    private RestJson() {}

    static <T> T parseBody(Request request, Class<T> type) {
        try {
            return MAPPER.readValue(request.getBody(), type);
        } catch (IOException e) {
            throw new IllegalArgumentException("Cannot parse " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    static Response createResponse(int status, Object body) {
        try {
            return Response.of(status, "application/json", MAPPER.writeValueAsBytes(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Response describeFailure(Throwable failure) {
        Throwable cause = Handler.unwrapFailure(failure);
        int status = ERROR_STATUSES.entrySet().stream()
                .filter(entry -> entry.getKey().isInstance(cause))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(500);
        if (status == 500) {
            LOG.warn("Catalog request failed", cause);
        }
        return createError(status, cause.getClass().getSimpleName(), String.valueOf(cause.getMessage()));
    }

    static Response createInjectedError(int status) {
        return createError(status, "InjectedFault", "Injected fault");
    }

    private static Response createError(int status, String type, String message) {
        return createResponse(
                status,
                ErrorResponse.builder()
                        .responseCode(status)
                        .withType(type)
                        .withMessage(message)
                        .build());
    }
}
