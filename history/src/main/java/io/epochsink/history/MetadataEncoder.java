package io.epochsink.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.table.v1.LogSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;

/** Encodes the response to a load: the table's schemas and partition specs, with the snapshots of a {@link ServedChain}. */
final class MetadataEncoder {
    private static final List<String> COPIED_FIELDS = List.of(
            "format-version",
            "table-uuid",
            "location",
            "last-column-id",
            "current-schema-id",
            "schemas",
            "default-spec-id",
            "partition-specs",
            "last-partition-id",
            "default-sort-order-id",
            "sort-orders",
            "next-row-id");

    private MetadataEncoder() {}

    static String encodeLoadResponse(TableMetadata table, ServedChain chain) {
        return encodeResponse(table, copyFields(table), chain);
    }

    /** Like a tag, the state has the columns of its time. Otherwise a column that is dropped and added again would become null. */
    static String encodeRetainedState(TableMetadata table, LogSnapshot state) {
        ObjectNode metadata = copyFields(table);
        Schema schema = state.hasSchemaId() ? table.schemasById().get(state.getSchemaId()) : null;
        if (schema != null && schema.schemaId() != table.currentSchemaId()) {
            selectSchema(metadata, table, schema);
        }
        return encodeResponse(table, metadata, ServedChain.createForRetainedState(state));
    }

    /** Clients bind the default spec and sort order to the current schema, so neither may name a later column. */
    private static void selectSchema(ObjectNode metadata, TableMetadata table, Schema schema) {
        metadata.put("current-schema-id", schema.schemaId()).put("default-sort-order-id", 0);
        metadata.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
        int lastColumnId = table.schemas().stream()
                .filter(earlier -> earlier.schemaId() <= schema.schemaId())
                .mapToInt(Schema::highestFieldId)
                .max()
                .orElseThrow();
        ArrayNode specs = metadata.putArray("partition-specs");
        int unusedSpecId = 0;
        for (PartitionSpec spec : table.specs()) {
            unusedSpecId = Math.max(unusedSpecId, spec.specId() + 1);
            if (spec.fields().stream().allMatch(field -> field.sourceId() <= lastColumnId)) {
                specs.add(JsonUtil.<JsonNode>parse(PartitionSpecParser.toJson(spec), node -> node));
            }
        }
        specs.addObject().put("spec-id", unusedSpecId).putArray("fields");
        metadata.put("default-spec-id", unusedSpecId);
    }

    private static ObjectNode copyFields(TableMetadata table) {
        return JsonUtil.parse(TableMetadataParser.toJson(table), node -> (ObjectNode) node)
                .retain(COPIED_FIELDS);
    }

    /** The response has no {@code config}, so it gives out no storage credential. */
    private static String encodeResponse(TableMetadata table, ObjectNode metadata, ServedChain chain) {
        ObjectNode properties = metadata.putObject("properties");
        new TreeMap<>(table.properties()).forEach((key, value) -> {
            if (key.startsWith("read.") || key.equals(TableProperties.DEFAULT_NAME_MAPPING)) {
                properties.put(key, value);
            }
        });
        // An engine's cleanup would take the table's newer files for orphans.
        properties.put(TableProperties.GC_ENABLED, "false");
        metadata.put(
                "last-sequence-number",
                chain.streamEntries()
                        .mapToLong(entry -> entry.snapshot().getSequenceNumber())
                        .max()
                        .orElse(0));
        metadata.put(
                "last-updated-ms",
                chain.streamEntries()
                        .mapToLong(ServedChain.Entry::currentSinceMillis)
                        .max()
                        .orElse(table.lastUpdatedMillis()));
        addSnapshots(metadata, table, chain);
        addSnapshotLog(metadata, chain);
        ObjectNode response = JsonUtil.mapper().createObjectNode();
        // A client ignores new metadata under a location that it knows, and Spark's metadata tables need an existing
        // file.
        response.put("metadata-location", table.metadataFileLocation()).set("metadata", metadata);
        return response.toString();
    }

    private static void addSnapshots(ObjectNode metadata, TableMetadata table, ServedChain chain) {
        ArrayNode snapshots = metadata.putArray("snapshots");
        Long parentId = null;
        for (ServedChain.Entry entry : chain.streamEntries().toList()) {
            LogSnapshot snapshot = entry.snapshot();
            ObjectNode node = snapshots
                    .addObject()
                    .put("snapshot-id", snapshot.getId())
                    .put("sequence-number", snapshot.getSequenceNumber())
                    .put("timestamp-ms", snapshot.getTimestampUnixMs())
                    .put("manifest-list", snapshot.getManifestList());
            if (parentId != null) {
                node.put("parent-snapshot-id", parentId);
            }
            if (snapshot.hasSchemaId() && table.schemasById().containsKey(snapshot.getSchemaId())) {
                node.put("schema-id", snapshot.getSchemaId());
            }
            ObjectNode summary = node.putObject("summary").put("operation", entry.operation());
            new TreeMap<>(snapshot.getSummaryMap()).forEach(summary::put);
            parentId = snapshot.getId();
        }
        if (!chain.main().isEmpty()) {
            long headId = chain.main().get(chain.main().size() - 1).snapshot().getId();
            metadata.put("current-snapshot-id", headId);
            metadata.putObject("refs")
                    .putObject("main")
                    .put("snapshot-id", headId)
                    .put("type", "branch");
        } else {
            metadata.put("current-snapshot-id", -1);
        }
    }

    /** Engines differ in which of several entries with one time they select, so only the last is listed. */
    private static void addSnapshotLog(ObjectNode metadata, ServedChain chain) {
        Map<Long, Long> idsByTime = new TreeMap<>();
        chain.streamEntries()
                .forEach(entry -> idsByTime.put(
                        entry.currentSinceMillis(), entry.snapshot().getId()));
        ArrayNode entries = metadata.putArray("snapshot-log");
        idsByTime.forEach((unixMillis, id) ->
                entries.addObject().put("timestamp-ms", unixMillis).put("snapshot-id", id));
    }
}
