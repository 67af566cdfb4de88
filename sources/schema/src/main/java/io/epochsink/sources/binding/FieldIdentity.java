package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.writer.record.TimeCount;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A field as one version of a topic's schema has it.
 *
 * @param structName the record or message that has the field
 * @param number 0 unless it is a Protobuf field
 * @param column the name of the column that the field has filled without a mapping; null for none
 * @param meaning what its values need to be understood: the name of its Protobuf message, {@link #ENUM_MEANING}, or the unit of its count of time; or empty
 */
record FieldIdentity(
        String structName,
        int number,
        String name,
        Set<String> aliases,
        @Nullable String column,
        String meaning) {
    static final String ENUM_MEANING = "enum";

    FieldIdentity(String structName, Member field, @Nullable String column) {
        this(
                structName,
                field.number(),
                field.name(),
                field.aliases(),
                column,
                describeMeaning(field.type(), field.number() != 0));
    }

    /** Returns whether neither a column's name nor its comment can replace it, if the registry has no history. */
    boolean isEssential() {
        return !meaning.isEmpty() || !aliases.isEmpty() || ColumnFacts.isOwnerEntry(this);
    }

    FieldIdentity withoutColumn() {
        return new FieldIdentity(structName, number, name, aliases, null, meaning);
    }

    static String describeMeaning(SourceType type, boolean isProtobuf) {
        if (type instanceof SourceType.Union union) {
            return union.members().getFields().stream()
                    .map(member -> describeMeaning(member.type(), false))
                    .filter(meaning -> !meaning.isEmpty())
                    .findFirst()
                    .orElse("");
        }
        if (type.findItemType().isPresent()) {
            return describeMeaning(type.findItemType().get(), isProtobuf);
        }
        if (type instanceof SourceType.Scalar scalar
                && scalar.textOrigin() == SourceType.Scalar.TextOrigin.ENUM_SYMBOL) {
            return ENUM_MEANING;
        }
        TimeCount count = type.timeCount();
        if (count != null) {
            return count.kind() == TimeCount.Kind.DATE ? "days" : "1/" + count.unitsPerSecond() + " s";
        }
        return (type instanceof SourceType.Struct message && isProtobuf) ? message.getName() : "";
    }
}
