package io.epochsink.sources.schema;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** A schema's text in a registry, and the requests for the documents to which it refers, by their names in that text. */
record SchemaDocument(String text, Map<String, Supplier<SchemaDocument>> references) {
    private static final int MAX_REFERENCE_COUNT = 200;

    /** Returns the argument of {@link RecordSchema#parseSchema}. */
    Map<String, String> fetchTexts() {
        Map<String, String> texts = new LinkedHashMap<>();
        addTexts("schema", texts, new HashSet<>());
        return texts;
    }

    private void addTexts(String name, Map<String, String> texts, Set<String> visitedNames) {
        references.forEach((referenceName, request) -> {
            if (visitedNames.size() >= MAX_REFERENCE_COUNT) {
                throw new SchemaException(
                        SchemaException.Reason.INVALID, "it has more than " + MAX_REFERENCE_COUNT + " references");
            }
            if (visitedNames.add(referenceName)) {
                request.get().addTexts(referenceName, texts, visitedNames);
            }
        });
        texts.put(name, text);
    }
}
