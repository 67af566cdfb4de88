package io.epochsink.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/**
 * The records that were produced, and which of them the table must have. A record's id is its index. It has one value,
 * in column {@code c0}, which every table has, or in a later column. Without that column it is a dead letter.
 */
final class RowModel {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record SourceRecord(String position, int columnIndex) {}

    private final List<SourceRecord> records = new ArrayList<>();

    /** All records but those whose loss the operator has accepted, and that no job has saved since. */
    private final Set<Integer> requiredIds = new TreeSet<>();

    private final Set<Integer> abandonedIds = new HashSet<>();
    private long checkedSnapshotId;
    private Set<Integer> checkedIds = Set.of();

    static String getColumnName(int columnIndex) {
        return "c" + columnIndex;
    }

    int getRecordCount() {
        return records.size();
    }

    /** Returns the new record's JSON. */
    String addRecord(String partition, long offset, int columnIndex) {
        int id = records.size();
        records.add(new SourceRecord(partition + "@" + offset, columnIndex));
        requiredIds.add(id);
        return "{\"id\": %d, \"%s\": %d}".formatted(id, getColumnName(columnIndex), getValue(id));
    }

    Set<Integer> copyRequiredIds() {
        return Set.copyOf(requiredIds);
    }

    void requireIds(Collection<Integer> ids) {
        requiredIds.addAll(ids);
    }

    /** Of the first {@code recordCount} records, the table then needs exactly {@code retainedIds}. */
    void acceptLossExcept(Set<Integer> retainedIds, int recordCount) {
        requiredIds.removeIf(id -> id < recordCount);
        requiredIds.addAll(retainedIds);
    }

    /** The removal of a watermark accepts the loss of its job's dead letters. */
    void abandonDeadLetters(String topic) {
        for (int id = 0; id < records.size(); id++) {
            if (records.get(id).columnIndex() > 0 && records.get(id).position().startsWith(topic + "-")) {
                abandonedIds.add(id);
            }
        }
    }

    /** Asserts that no record is in {@code table} twice or with a wrong value, and returns the ids of its rows. */
    Set<Integer> checkRows(Table table) throws IOException {
        if (table.currentSnapshot().snapshotId() == checkedSnapshotId) {
            return checkedIds;
        }
        List<Integer> ids = new ArrayList<>();
        try (CloseableIterable<Record> rows = IcebergGenerics.read(table).build()) {
            for (Record row : rows) {
                int id = (Integer) row.getField("id");
                String valueColumn = getColumnName(records.get(id).columnIndex());
                assertThat(row.getField(valueColumn))
                        .as("%s of %s", valueColumn, row)
                        .isNotNull();
                for (Types.NestedField column : table.schema().columns()) {
                    if (!column.name().equals("id")) {
                        assertThat(row.getField(column.name()))
                                .as("%s of %s", column.name(), row)
                                .isEqualTo(column.name().equals(valueColumn) ? getValue(id) : null);
                    }
                }
                ids.add(id);
            }
        }
        assertThat(ids.stream()
                        .filter(id -> Collections.frequency(ids, id) > 1)
                        .sorted()
                        .map(this::describeRecord))
                .as("duplicate rows")
                .isEmpty();
        checkedSnapshotId = table.currentSnapshot().snapshotId();
        checkedIds = Set.copyOf(ids);
        return checkedIds;
    }

    static Set<Integer> readDeadLetterIds(Table deadLetterTable) throws IOException {
        Set<Integer> ids = new HashSet<>();
        try (CloseableIterable<Record> rows =
                IcebergGenerics.read(deadLetterTable).build()) {
            for (Record row : rows) {
                String json =
                        UTF_8.decode((ByteBuffer) row.getField("raw_bytes")).toString();
                ids.add(JSON.readTree(json).get("id").asInt());
            }
        }
        return ids;
    }

    /** Describes each required record that is not in {@code presentIds}, and has one of the first {@code columnCount} columns. */
    List<String> listMissingRecords(Set<Integer> presentIds, int columnCount) {
        return requiredIds.stream()
                .filter(id -> !presentIds.contains(id) && !abandonedIds.contains(id))
                .filter(id -> records.get(id).columnIndex() < columnCount)
                .map(this::describeRecord)
                .toList();
    }

    private String describeRecord(int id) {
        return id + ":" + records.get(id).position();
    }

    private static Long getValue(int id) {
        return 1_000L + id;
    }
}
