package io.epochsink.sources.binding;

import io.epochsink.sources.schema.SourceType;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What happens to one value of a record. A tree of bindings has the shape of the value's {@link SourceType}. */
public sealed interface Binding {
    /** The column takes the whole value, if the table of conversions allows it. */
    record Column(String path, SourceType type, Field column) implements Binding {}

    /** The value makes a bad record, or is dropped if {@code failure} is null. */
    record NoColumn(String path, @Nullable InvalidValueException failure) implements Binding {}

    /** One binding for each field of a struct, or for the key and the value of a map's entry. */
    record Fields(List<Binding> fields) implements Binding {}

    /** One binding for each member of a union. */
    record Branches(List<Binding> members, @Nullable Field nullColumn) implements Binding {}

    /** Each element or entry is an item of the list or map {@code column}. */
    record Items(Field column, Binding item) implements Binding {}

    /** The columns of {@code content} are in {@code struct}, which is opened around the value. */
    record InStruct(Field struct, Binding content) implements Binding {}

    /** The value goes to each of several bindings. */
    record Copies(List<Binding> bindings) implements Binding {}

    /** A null or absent value makes a bad record. */
    record NotNull(Binding value, InvalidValueException failure) implements Binding {}
}
