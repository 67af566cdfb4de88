package io.epochsink.sources.binding;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Struct;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** What is known of the fields of one topic: the identities in the table, and the history in the registry. */
final class TopicFields {
    final String topic;
    final boolean hasHistory;

    private final SetMultimap<String, FieldIdentity> storedByStruct = LinkedHashMultimap.create();
    private final SetMultimap<String, FieldIdentity> registeredByStruct = LinkedHashMultimap.create();
    private final Map<String, Integer> firstIndexesByStruct = new HashMap<>();

    TopicFields(String topic, Collection<FieldIdentity> stored, SchemaHistory history) {
        this.topic = topic;
        hasHistory = history.isKnown();
        stored.forEach(identity -> storedByStruct.put(identity.structName(), identity));
        Set<Struct> visited = Sets.newIdentityHashSet();
        for (int index = 0; index < history.recordTypes().size(); index++) {
            Queue<SourceType> remaining =
                    new ArrayDeque<>(List.of(history.recordTypes().get(index)));
            for (SourceType type = remaining.poll(); type != null; type = remaining.poll()) {
                if (type instanceof Struct struct && visited.add(struct)) {
                    addRegisteredFields(struct, index);
                    struct.getFields().forEach(field -> remaining.add(field.type()));
                } else if (type instanceof SourceType.Union union) {
                    remaining.add(union.members());
                } else if (type.findItem() instanceof SourceType item) {
                    remaining.add(item);
                }
            }
        }
    }

    KnownFields getKnownFields(Struct struct) {
        return new KnownFields(struct, listFields(storedByStruct, struct), listFields(registeredByStruct, struct));
    }

    /** Returns the index of the first record type of the history that has {@code struct}. */
    int getFirstIndex(Struct struct) {
        return streamNames(struct)
                .mapToInt(name -> firstIndexesByStruct.getOrDefault(name, Integer.MAX_VALUE))
                .min()
                .orElseThrow();
    }

    private void addRegisteredFields(Struct struct, int index) {
        streamNames(struct).forEach(name -> {
            firstIndexesByStruct.putIfAbsent(name, index);
            struct.getFields().forEach(field -> registeredByStruct.put(name, new FieldIdentity(name, field, null)));
        });
    }

    private static List<FieldIdentity> listFields(SetMultimap<String, FieldIdentity> identities, Struct struct) {
        return streamNames(struct)
                .flatMap(name -> identities.get(name).stream())
                .toList();
    }

    private static Stream<String> streamNames(Struct struct) {
        return Stream.concat(
                Stream.of(struct.getName()), struct.getAliases().stream().sorted());
    }
}
