package io.epochsink.table.commit;

import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.definition.SchemaEvolution;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the schema changes that jobs have requested to a request. */
public final class SchemaAppender {
    /** With a job's name, the table property in which its writers keep the identities of their source's fields. */
    static final String FIELD_IDENTITIES_PREFIX = "epochsink.field-identities.";

    private static final Logger LOG = LoggerFactory.getLogger(SchemaAppender.class);

    private SchemaAppender() {}

    /** Returns the first change that is invalid by itself. {@code request} must then be discarded. */
    public static Optional<BuildResult> appendChanges(RequestBuilder request, List<CommitIntent.JobSchema> changes) {
        LoadedTable base = request.getBase();
        List<String> acceptedSchemas = new ArrayList<>();
        for (CommitIntent.JobSchema change : changes) {
            String schemaJson = change.request().getRequestedSchemaJson();
            String identities = change.request().getFieldIdentities();
            String property = FIELD_IDENTITIES_PREFIX + change.job();
            boolean changesIdentities = !identities.isEmpty()
                    && !identities.equals(base.getMetadata().properties().get(property));
            if (!changesIdentities || !schemaJson.equals(change.request().getExpectedSchemaJson())) {
                try {
                    var unused = SchemaEvolution.evolveTable(base.getName(), base.getMetadata(), List.of(schemaJson));
                } catch (InvalidJobException e) {
                    return Optional.of(new BuildResult.InvalidSchema(change, String.valueOf(e.getMessage())));
                }
                if (!mergeSchema(request, acceptedSchemas, schemaJson)) {
                    continue;
                }
            }
            if (changesIdentities) {
                request.setProperty(property, identities);
            }
        }
        request.requireBaseSchema();
        EpochAppender.appendFence(request, Map.of());
        return Optional.empty();
    }

    /** Returns false on a conflict. The job then gets a round on the new schema, and asks for what it still lacks. */
    private static boolean mergeSchema(RequestBuilder request, List<String> acceptedSchemas, String schemaJson) {
        LoadedTable base = request.getBase();
        acceptedSchemas.add(schemaJson);
        try {
            request.setSchema(SchemaEvolution.evolveTable(base.getName(), base.getMetadata(), acceptedSchemas));
            return true;
        } catch (InvalidJobException e) {
            LOG.debug("Table {}: two jobs request conflicting schemas", base.getName(), e);
            acceptedSchemas.remove(acceptedSchemas.size() - 1);
            return false;
        }
    }
}
