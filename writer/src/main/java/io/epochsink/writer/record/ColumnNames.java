package io.epochsink.writer.record;

import io.epochsink.protocol.ReplacedFieldNames;
import io.epochsink.protocol.SourceFieldComments;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.storage.DeadLetterReason;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the column that a name in a record selects. It is thread-safe. */
public final class ColumnNames {
    private static final Pattern SUFFIXED_NAME = Pattern.compile("(.*)_[2-9]", Pattern.DOTALL);

    private record ScopedName(int parentId, String name) {}

    private final Map<ScopedName, Integer> formerIds = new HashMap<>();
    private final Map<Field, Map<String, Field>> commentedChildrenByStruct = new ConcurrentHashMap<>();

    public ColumnNames(List<FormerField> formerFields) {
        formerFields.forEach(
                field -> formerIds.put(new ScopedName(field.getParentId(), field.getName()), field.getFieldId()));
    }

    /** Returns the start of the comment of a column that takes the field {@code sourceName}, but cannot have its name. */
    public static String formatComment(String sourceName) {
        return SourceFieldComments.formatComment(sourceName);
    }

    /** Tries the exact name, the comments, former comments, the name in another letter case, and former names, in this order. */
    public @Nullable Field findColumn(Field struct, String name) throws InvalidValueException {
        Field column = struct.findChild(name);
        if (column == null) {
            column = findCommentedColumn(struct, name);
        }
        if (column != null) {
            return column;
        }
        Integer commentedId = findFormerCommentId(struct, name);
        column = commentedId == null ? null : struct.findChild(commentedId);
        if (column != null) {
            return column;
        }
        column = struct.findChildIgnoringCase(name);
        if (commentedId != null) {
            // The name's column was dropped. One that is older than it belongs to another name.
            return column != null && column.id > commentedId ? column : null;
        }
        Integer formerId = column == null ? findFormerId(struct, name) : null;
        if (formerId != null) {
            column = struct.findChild(formerId);
        }
        // Stored identities name the column as it was generated.
        return column != null
                        && hasGeneratedName(column, name, /* ignoresCase= */ true)
                        && !hasGeneratedName(column, name, /* ignoresCase= */ false)
                ? null
                : column;
    }

    /**
     * Like {@link #findColumn}, for a JSON key, which has no identity. Throws if its name was generated for another key,
     * unless a comment or a mapping gives it a column.
     */
    @Nullable
    Field findKeyColumn(Field struct, String key, List<Target.Route> routes) throws InvalidValueException {
        Field column = findColumn(struct, key);
        if (column == null || !hasGeneratedName(column, key, /* ignoresCase= */ false)) {
            return column;
        }
        Field commented = findCommentedColumn(struct, key);
        if (commented == null && routes.stream().noneMatch(route -> route.startsWith(key))) {
            throw new InvalidValueException(
                    DeadLetterReason.AMBIGUOUS_FIELD,
                    column,
                    "the key %s names the column of another key; map it, add a column with the comment %s, or remove this column's comment to let both keys fill it"
                            .formatted(InvalidValueException.quoteText(key), formatComment(key)));
        }
        return commented;
    }

    /** Returns the {@code field_id} of the {@link FormerField} with this source name, or else with this name. */
    public @Nullable Integer findFormerId(Field struct, String name) {
        Integer commentedId = findFormerCommentId(struct, name);
        return commentedId != null
                ? commentedId
                : formerIds.get(new ScopedName(struct.id, name.toLowerCase(Locale.ROOT)));
    }

    /** Returns the columns of {@code struct} that had {@code name} before another column took it. */
    public List<Field> listReplacedColumns(Field struct, String name) {
        return formerIds.entrySet().stream()
                .filter(entry -> entry.getKey()
                        .equals(new ScopedName(struct.id, ReplacedFieldNames.formatName(entry.getValue(), name))))
                .map(entry -> struct.findChild(entry.getValue()))
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable Integer findFormerCommentId(Field struct, String name) {
        return formerIds.isEmpty() ? null : formerIds.get(new ScopedName(struct.id, formatComment(name)));
    }

    private @Nullable Field findCommentedColumn(Field struct, String name) {
        return commentedChildrenByStruct
                .computeIfAbsent(struct, ColumnNames::indexComments)
                .get(name);
    }

    /** Returns whether {@code name} is the source name of {@code column} with a numeric suffix, as {@code T_2} is for {@code T}. */
    private static boolean hasGeneratedName(Field column, String name, boolean ignoresCase) {
        Matcher suffixed = SUFFIXED_NAME.matcher(name);
        return suffixed.matches()
                && SourceFieldComments.parseSourceName(column.comment)
                        .filter(sourceName -> ignoresCase
                                ? sourceName.equalsIgnoreCase(suffixed.group(1))
                                : sourceName.equals(suffixed.group(1)))
                        .isPresent();
    }

    private static Map<String, Field> indexComments(Field struct) {
        Map<String, Field> childrenBySourceName = new HashMap<>();
        for (Field child : struct.children) {
            SourceFieldComments.parseSourceName(child.comment)
                    .ifPresent(sourceName -> childrenBySourceName.putIfAbsent(sourceName, child));
        }
        return childrenBySourceName;
    }
}
