package io.epochsink.tablesim.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.http.Response;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** One committed state of a table, with its load response already serialized. */
record TableVersion(Pointer pointer, TableMetadata metadata, Response loadResponse) {
    /**
     * The durable entry of a table. It names the commit call that wrote it, so that a crash between the swap and the
     * update of the history cannot hide an applied call.
     */
    record Pointer(
            List<String> namespace,
            String name,
            String metadataLocation,
            long version,
            long callId,
            long appliedAtMicros) {}

    static TableVersion create(Pointer pointer, String metadataJson) {
        String location = pointer.metadataLocation();
        String body = "{\"metadata-location\":" + new String(Json.serialize(location), UTF_8) + ",\"metadata\":"
                + metadataJson + ",\"config\":{}}";
        Response response = Response.of(200, "application/json", body.getBytes(UTF_8))
                .withHeader("ETag", createEntityTag(location));
        return new TableVersion(pointer, TableMetadataParser.fromJson(location, metadataJson), response);
    }

    static String createEntityTag(String representation) {
        return "\"" + UUID.nameUUIDFromBytes(representation.getBytes(UTF_8)) + "\"";
    }

    TableVersion withPointer(Pointer value) {
        return new TableVersion(value, metadata, loadResponse);
    }
}
