package io.epochsink.sources.format;

import com.google.common.collect.Sets;
import io.epochsink.protocol.v1.TableLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;

/** The requests that the table has refused under one layout. A change is a column's path, with its new type if it is primitive. */
final class RefusedChanges {
    enum Verdict {
        PERMITTED,
        /** It was part of a refused request, but may not have been the cause. */
        SUSPECTED,
        REFUSED
    }

    private final Set<String> currentColumns;
    private final List<Set<String>> refusedRequests = new ArrayList<>();

    /** {@code layout} has a refusal. */
    RefusedChanges(TableLayout layout) {
        currentColumns = listColumns(layout.getSchemaJson());
        for (String schemaJson : layout.getRefusedSchemaJsonsList()) {
            Set<String> changes = listChanges(schemaJson);
            // The refusal of a part explains that of the whole.
            refusedRequests.removeIf(earlier -> earlier.containsAll(changes));
            refusedRequests.add(changes);
        }
    }

    Verdict classifySchema(String schemaJson) {
        if (refusedRequests.isEmpty()) {
            return Verdict.REFUSED;
        }
        Set<String> changes = listChanges(schemaJson);
        if (refusedRequests.stream().anyMatch(changes::containsAll)) {
            return Verdict.REFUSED;
        }
        return refusedRequests.stream().allMatch(refused -> Collections.disjoint(refused, changes))
                ? Verdict.PERMITTED
                : Verdict.SUSPECTED;
    }

    private Set<String> listChanges(String schemaJson) {
        return Set.copyOf(Sets.difference(listColumns(schemaJson), currentColumns));
    }

    private static Set<String> listColumns(String schemaJson) {
        Schema schema = SchemaParser.fromJson(schemaJson);
        return schema.idToName().entrySet().stream()
                .map(column -> {
                    Type type = schema.findType(column.getKey());
                    return column.getValue() + " " + (type.isPrimitiveType() ? type : "");
                })
                .collect(Collectors.toSet());
    }
}
