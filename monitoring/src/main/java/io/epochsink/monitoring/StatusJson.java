package io.epochsink.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.epochsink.protocol.v1.ClusterStatus;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.TableStatus;
import java.util.List;

/**
 * Status messages as JSON, with the field names of the .proto files and every field present. Protobuf's own JSON mapping
 * is not used because it writes 64-bit integers as strings.
 */
public final class StatusJson {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private StatusJson() {}

    /** Returns the fields of the job's status at the top level. Of its spec, only the epoch interval is included. */
    public static ObjectNode convertJob(JobDetails job) {
        ObjectNode json = convertMessage(job.getStatus());
        json.put("failure", job.getFailure());
        json.put("epoch_interval_ms", job.getSpec().getEpochIntervalMs());
        json.set("committer", convertMessage(job.getCommitter()));
        return json;
    }

    public static ArrayNode convertJobs(List<JobDetails> jobs) {
        ArrayNode json = JSON.arrayNode();
        jobs.forEach(job -> json.add(convertJob(job)));
        return json;
    }

    public static ObjectNode convertCluster(ClusterStatus cluster, List<JobDetails> jobs) {
        return convertMessage(cluster).set("jobs", convertJobs(jobs));
    }

    public static ObjectNode convertTable(TableStatus table) {
        return convertMessage(table);
    }

    private static ObjectNode convertMessage(Message message) {
        ObjectNode json = JSON.objectNode();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                ArrayNode array = json.putArray(field.getName());
                ((List<?>) message.getField(field)).forEach(element -> array.add(convertValue(element)));
            } else if (field.hasPresence() && !message.hasField(field)) {
                json.putNull(field.getName());
            } else {
                json.set(field.getName(), convertValue(message.getField(field)));
            }
        }
        return json;
    }

    private static JsonNode convertValue(Object value) {
        if (value instanceof Message message) {
            return convertMessage(message);
        }
        if (value instanceof Integer || value instanceof Long) {
            return JSON.numberNode(((Number) value).longValue());
        }
        if (value instanceof Number number) {
            return JSON.numberNode(number.doubleValue());
        }
        return value instanceof Boolean flag ? JSON.booleanNode(flag) : JSON.textNode(value.toString());
    }
}
