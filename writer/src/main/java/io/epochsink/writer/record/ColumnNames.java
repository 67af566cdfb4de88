package io.epochsink.writer.record;

import io.epochsink.protocol.v1.FormerField;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the column that a name in a record selects. It is thread-safe. */
public final class ColumnNames {
    private static final Pattern SOURCE_NAME_COMMENT = Pattern.compile("Source field \"(.*)\"", Pattern.DOTALL);

    private record ScopedName(int parentId, String lowerCaseName) {}

    private final Map<ScopedName, Integer> formerIds = new HashMap<>();
    private final Map<Field, Map<String, Field>> commentedChildrenByStruct = new ConcurrentHashMap<>();

    public ColumnNames(List<FormerField> formerFields) {
        formerFields.forEach(
                field -> formerIds.put(new ScopedName(field.getParentId(), field.getName()), field.getFieldId()));
    }

    /** Returns the start of the comment of a column that takes the field {@code sourceName}, but cannot have its name. */
    public static String formatComment(String sourceName) {
        return "Source field \"" + sourceName + '"';
    }

    /** Tries the exact name, the comments, the name in another letter case, and the table's former names, in this order. */
    public @Nullable Field findColumn(Field struct, String name) throws InvalidValueException {
        Field column = struct.findChild(name);
        if (column == null) {
            column = commentedChildrenByStruct
                    .computeIfAbsent(struct, ColumnNames::indexComments)
                    .get(name);
        }
        if (column == null) {
            column = struct.findChildIgnoringCase(name);
        }
        Integer formerId = column == null ? findFormerId(struct, name) : null;
        return formerId == null ? column : struct.findChild(formerId);
    }

    /** Returns the {@code field_id} of the {@link FormerField} with this name. */
    public @Nullable Integer findFormerId(Field struct, String name) {
        return formerIds.get(new ScopedName(struct.id, name.toLowerCase(Locale.ROOT)));
    }

    private static Map<String, Field> indexComments(Field struct) {
        Map<String, Field> childrenBySourceName = new HashMap<>();
        for (Field child : struct.children) {
            Matcher comment = SOURCE_NAME_COMMENT.matcher(child.comment);
            if (comment.lookingAt()) {
                childrenBySourceName.putIfAbsent(comment.group(1), child);
            }
        }
        return childrenBySourceName;
    }
}
