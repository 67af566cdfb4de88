package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType.Member;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A field as one version of a topic's schema has it.
 *
 * @param structName the record or message that has the field
 * @param number 0 unless it is a Protobuf field
 * @param column the name of the column that the field has filled without a mapping; null for none
 */
record FieldIdentity(
        String structName,
        int number,
        String name,
        Set<String> aliases,
        @Nullable String column) {
    FieldIdentity(String structName, Member field, @Nullable String column) {
        this(structName, field.number(), field.name(), field.aliases(), column);
    }

    FieldIdentity withoutColumn() {
        return new FieldIdentity(structName, number, name, aliases, null);
    }
}
