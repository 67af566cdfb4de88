package io.epochsink.sources.binding;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.epochsink.sources.schema.SourceType.Struct;
import java.util.List;
import java.util.Set;

/** The names, numbers and aliases of one record's or message's fields, in every known version and from the oldest. */
final class KnownFields {
    final Struct struct;
    final List<FieldIdentity> stored;

    private final SetMultimap<String, Integer> numbersByName = LinkedHashMultimap.create();
    private final SetMultimap<Integer, String> namesByNumber = LinkedHashMultimap.create();
    private final SetMultimap<String, String> aliasesByName = LinkedHashMultimap.create();
    private final SetMultimap<String, String> namesByAlias = LinkedHashMultimap.create();

    KnownFields(Struct struct, List<FieldIdentity> stored, List<FieldIdentity> registered) {
        this.struct = struct;
        this.stored = stored;
        stored.forEach(this::addIdentity);
        registered.forEach(this::addIdentity);
        struct.getFields().forEach(field -> addIdentity(new FieldIdentity(struct.getName(), field, null)));
    }

    Set<Integer> listNumbers(String name) {
        return numbersByName.get(name);
    }

    Set<String> listNames(int number) {
        return namesByNumber.get(number);
    }

    /** Returns whether no version gives the Protobuf field {@code name} another number. */
    boolean hasOneNumber(String name) {
        return listNumbers(name).size() == 1;
    }

    /** Returns the names to which aliases have renamed the Avro field {@code name}. */
    Set<String> listLaterNames(String name) {
        return followAliases(namesByAlias, name);
    }

    /** Returns the earlier and later names of the Avro field {@code name}. */
    Set<String> listOtherNames(String name) {
        return Sets.union(followAliases(aliasesByName, name), listLaterNames(name));
    }

    private static Set<String> followAliases(SetMultimap<String, String> edges, String name) {
        return Sets.difference(
                ImmutableSet.copyOf(Traverser.<String>forGraph(edges::get).breadthFirst(name)), Set.of(name));
    }

    private void addIdentity(FieldIdentity identity) {
        if (identity.number() != 0) {
            numbersByName.put(identity.name(), identity.number());
            namesByNumber.put(identity.number(), identity.name());
        }
        for (String alias : identity.aliases()) {
            aliasesByName.put(identity.name(), alias);
            namesByAlias.put(alias, identity.name());
        }
    }
}
