package io.epochsink.sources.binding;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.epochsink.sources.schema.SchemaHistory;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Struct;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** What is known of the fields of one topic: the identities in the table, and the history in the registry. */
final class TopicFields {
    /** Under this name, the stored identities list the Protobuf messages that have been the topic's values. */
    static final String VALUE_TYPES = "#value";

    final String topic;
    final boolean hasHistory;

    private final SetMultimap<String, FieldIdentity> storedByStruct = LinkedHashMultimap.create();
    private final SetMultimap<String, FieldIdentity> registeredByStruct = LinkedHashMultimap.create();
    private final SetMultimap<String, Integer> versionsByStruct = LinkedHashMultimap.create();
    private final SetMultimap<String, Integer> versionsBySimpleName = LinkedHashMultimap.create();
    private final boolean hasOneValueType;

    /** The topic {@code hasOneValueType} at a time if a schema file defines it. */
    TopicFields(String topic, Collection<FieldIdentity> stored, SchemaHistory history, boolean hasOneValueType) {
        this.hasOneValueType = hasOneValueType;
        this.topic = topic;
        hasHistory = history.isKnown();
        stored.forEach(identity -> storedByStruct.put(identity.structName(), identity));
        Set<Struct> visited = Sets.newIdentityHashSet();
        for (int index = 0; index < history.versions().size(); index++) {
            Queue<SourceType> remaining = new ArrayDeque<>(history.versions().get(index));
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
        return getKnownFields(struct, List.of());
    }

    /** {@code replacedMessages} are those that other versions have in the position of {@code struct}. */
    KnownFields getKnownFields(Struct struct, List<String> replacedMessages) {
        return new KnownFields(
                struct,
                listFields(storedByStruct, struct),
                listFields(registeredByStruct, struct),
                replacedMessages.stream()
                        .filter(name -> !name.equals(struct.getName()))
                        .flatMap(name -> storedByStruct.get(name).stream())
                        .toList());
    }

    /** Returns the messages that {@code message} replaces as the topic's value. */
    List<String> listReplacedValueTypes(Struct message) {
        return storedByStruct.get(VALUE_TYPES).stream()
                .map(FieldIdentity::name)
                .filter(name -> isReplacedBy(name, message))
                .toList();
    }

    /** A topic can also have several types of value at a time, in one file or in a subject each. */
    boolean isReplacedBy(String messageName, Struct message) {
        boolean isMoved = getSimpleName(messageName).equals(message.getSimpleName());
        if (!hasHistory) {
            return hasOneValueType || isMoved;
        }
        if (!isRegistered(messageName)) {
            return false;
        }
        if (isMoved) {
            return Collections.disjoint(versionsByStruct.get(messageName), versionsByStruct.get(message.getName()));
        }
        Set<Integer> versions = versionsBySimpleName.get(getSimpleName(messageName));
        return Stream.concat(
                        Stream.of(message.getName()),
                        storedByStruct.get(VALUE_TYPES).stream().map(FieldIdentity::name))
                .map(TopicFields::getSimpleName)
                .allMatch(other -> other.equals(getSimpleName(messageName))
                        || Collections.disjoint(versions, versionsBySimpleName.get(other)));
    }

    private static String getSimpleName(String name) {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    boolean isRegistered(String structName) {
        return versionsByStruct.containsKey(structName);
    }

    /** Returns the index of the first version of the history that has {@code struct}. */
    int getFirstIndex(Struct struct) {
        return streamNames(struct)
                .flatMap(name -> versionsByStruct.get(name).stream())
                .reduce(Integer.MAX_VALUE, Math::min);
    }

    private void addRegisteredFields(Struct struct, int index) {
        streamNames(struct).forEach(name -> {
            versionsByStruct.put(name, index);
            versionsBySimpleName.put(getSimpleName(name), index);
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
