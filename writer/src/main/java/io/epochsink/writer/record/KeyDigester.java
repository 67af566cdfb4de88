package io.epochsink.writer.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.ByteSink;
import io.epochsink.storage.DeadLetterReason;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Computes the digest of a row's deduplication key: 128 bits of the SHA-256 of a salt and the values. Key files store it, so it never
 * changes, and it is the same after a column's type is widened. An instance is used by one thread.
 */
public final class KeyDigester {
    /** With a key of up to 43 bytes, such as a UUID, SHA-256 processes one block. */
    private static final int SALT_BYTES = 8;

    private static final Set<FieldKind> UNSUPPORTED_KINDS =
            Set.of(FieldKind.FLOAT, FieldKind.DOUBLE, FieldKind.STRUCT, FieldKind.LIST, FieldKind.MAP);

    private final Field[] columns;
    private final RowBuilder row;
    private final MessageDigest sha256;
    private final ByteSink input = new ByteSink(64);
    private final ByteBuffer output = ByteBuffer.allocate(32);
    private final int[] digest = new int[4];

    /** The salt covers the columns' ids, so equal values of other columns are other keys. */
    public KeyDigester(String jobUuid, List<Field> columns, RowBuilder row) {
        this.columns = columns.toArray(Field[]::new);
        this.row = row;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JVM lacks SHA-256", e);
        }
        String scope = jobUuid + columns.stream().map(column -> " " + column.id).collect(Collectors.joining());
        input.write(sha256.digest(scope.getBytes(UTF_8)), 0, SALT_BYTES);
    }

    /** Returns the key's columns, also after a rename. Throws {@link JobFailureException} if one is missing or cannot be a key. */
    public static List<Field> resolveColumns(JobSpec spec, TableLayout layout, Field root) {
        ColumnNames names = new ColumnNames(layout.getFormerFieldsList());
        List<Field> columns = new ArrayList<>();
        for (String path : spec.getDeduplication().getKeyColumnsList()) {
            Field column = names.findUnrepeatedColumn(root, path)
                    .orElseThrow(() -> new JobFailureException(
                            "deduplicate.key names %s, but table %s has no such column outside lists and maps"
                                    .formatted(path, spec.getTable())));
            if (UNSUPPORTED_KINDS.contains(column.kind)) {
                throw new JobFailureException(
                        "deduplicate.key names %s, of type %s; expected a primitive type other than float and double"
                                .formatted(path, column.type));
            }
            columns.add(column);
        }
        return columns;
    }

    /** Returns the digest of the ended row, in an array that the next call reuses. */
    public int[] computeDigest() throws InvalidValueException {
        input.truncate(SALT_BYTES);
        boolean isEmpty = true;
        for (Field column : columns) {
            Object value = row.getValue(column);
            isEmpty &= value instanceof byte[] content && content.length == 0;
            if (value == null) {
                throw new InvalidValueException(
                        DeadLetterReason.NULL_KEY, column, "a value of deduplicate.key is null or missing");
            } else if (value instanceof byte[] bytes) {
                writeBytes(bytes);
            } else if (value instanceof BigDecimal decimal) {
                writeBytes(decimal.unscaledValue().toByteArray());
            } else if (value instanceof Boolean flag) {
                input.write(flag ? 1 : 0);
            } else {
                input.writeLong(((Number) value).longValue());
            }
        }
        // A proto3 producer that omits the field sends an empty value, and all its records would be duplicates of the
        // first.
        if (isEmpty) {
            throw new InvalidValueException(
                    DeadLetterReason.NULL_KEY, columns[0], "every value of deduplicate.key is empty");
        }
        sha256.update(input.getArray(), 0, input.getSize());
        try {
            sha256.digest(output.array(), 0, output.capacity());
        } catch (DigestException e) {
            throw new IllegalStateException("Cannot complete a SHA-256 digest", e);
        }
        for (int index = 0; index < digest.length; index++) {
            digest[index] = output.getInt(index * Integer.BYTES);
        }
        return digest;
    }

    private void writeBytes(byte[] bytes) {
        input.writeInt(bytes.length);
        input.write(bytes);
    }
}
