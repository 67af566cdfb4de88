package io.epochsink.harness.fault;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.EventFiles;
import io.epochsink.harness.reader.RowDeletes;
import io.epochsink.harness.reader.TableAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/**
 * Another client of the first table. Each snapshot's summary tells the checker which row it adds or deletes. No two
 * attempts use the same row, since an error does not prove that an attempt has not landed.
 */
final class OutsideCommitter {
    private static final int MAX_ATTEMPTS = 5;
    private static final int MAX_REWRITTEN_ROW_COUNT = 50_000;
    private static final String EXTRA_COLUMN_PREFIX = "extra_";

    private final TableAccess tables;
    private final JobLoad load;
    private final AtomicLong nextOffset = new AtomicLong();
    private final AtomicLong nextColumnNumber = new AtomicLong();
    private final Set<String> usedEventIds = ConcurrentHashMap.newKeySet();

    private enum DeleteMode {
        POSITION,
        EQUALITY,
        COPY_ON_WRITE
    }

    /** Writes the files of one attempt, and returns the step that adds them to a transaction. */
    private interface Change {
        Consumer<Transaction> prepareFiles(Table table) throws IOException;
    }

    OutsideCommitter(TableAccess tables, JobLoad load) {
        this.tables = tables;
        this.load = load;
    }

    String appendRow() {
        return commitChange(table -> {
            long offset = nextOffset.getAndIncrement();
            DataFile file = EventFiles.writeFile(table, List.of(load.model().createEvent(0, offset)));
            return transaction -> addSnapshot(transaction
                    .newFastAppend()
                    .appendFile(file)
                    .set(CommitCall.OUTSIDE_OFFSET_KEY, Long.toString(offset)));
        });
    }

    String deleteRow(SplittableRandom random) {
        DeleteMode mode = DeleteMode.values()[random.nextInt(DeleteMode.values().length)];
        return mode + " " + commitChange(table -> prepareDeletion(table, mode, random));
    }

    String rewriteFile(SplittableRandom random) {
        return commitChange(table -> {
            long baseId = table.currentSnapshot().snapshotId();
            DataFile file = drawFile(table, task -> task.deletes().isEmpty(), random);
            DataFile copy = EventFiles.writeRows(table, EventFiles.readRows(table, file));
            return transaction -> addSnapshot(transaction
                    .newRewrite()
                    .validateFromSnapshot(baseId)
                    .deleteFile(file)
                    .addFile(copy));
        });
    }

    /** Adds, widens, renames or drops a column that no event has. */
    String changeSchema(SplittableRandom random) {
        return commitChange(table -> transaction -> {
            Optional<String> column = transaction.table().schema().columns().stream()
                    .map(Types.NestedField::name)
                    .filter(name -> name.startsWith(EXTRA_COLUMN_PREFIX))
                    .findFirst();
            String newName = EXTRA_COLUMN_PREFIX + nextColumnNumber.getAndIncrement();
            UpdateSchema update = transaction.updateSchema();
            switch (column.isEmpty() ? 0 : random.nextInt(4)) {
                case 0 -> update.addColumn(newName, Types.FloatType.get()).moveFirst(newName);
                case 1 -> update.updateColumn(column.orElseThrow(), Types.DoubleType.get());
                case 2 -> update.renameColumn(column.orElseThrow(), newName);
                default -> update.deleteColumn(column.orElseThrow());
            }
            update.commit();
        });
    }

    /** Tries to add each of {@code names} that the table lacks as a string column, and returns whether it lacked none. */
    @CanIgnoreReturnValue
    boolean addMissingColumns(List<String> names) {
        if (findMissingColumns(tables.loadTable(load.table()), names).isEmpty()) {
            return true;
        }
        commitChange(table -> transaction -> {
            UpdateSchema update = transaction.updateSchema();
            findMissingColumns(transaction.table(), names)
                    .forEach(name -> update.addColumn(name, Types.StringType.get()));
            update.commit();
        });
        return false;
    }

    private static List<String> findMissingColumns(Table table, List<String> names) {
        return names.stream()
                .filter(name -> table.schema().findField(name) == null)
                .toList();
    }

    private Consumer<Transaction> prepareDeletion(Table table, DeleteMode mode, SplittableRandom random)
            throws IOException {
        long baseId = table.currentSnapshot().snapshotId();
        DataFile file = drawFile(
                table,
                task -> mode != DeleteMode.COPY_ON_WRITE || task.deletes().isEmpty(),
                random);
        List<Record> rows = new ArrayList<>(EventFiles.readRows(table, file));
        int position = random.nextInt(rows.size());
        String eventId = (String) rows.remove(position).getField("event_id");
        ValidationException.check(usedEventIds.add(eventId), "An earlier attempt may have deleted %s", eventId);
        if (mode == DeleteMode.COPY_ON_WRITE) {
            DataFile copy = EventFiles.writeRows(table, rows);
            return transaction -> addSnapshot(transaction
                    .newOverwrite()
                    .validateFromSnapshot(baseId)
                    .deleteFile(file)
                    .addFile(copy)
                    .validateNoConflictingDeletes()
                    .set(CommitCall.DELETED_EVENT_KEY, eventId));
        }
        DeleteFile deletes = mode == DeleteMode.POSITION
                ? RowDeletes.writePositionDelete(table, file, position, eventId)
                : RowDeletes.writeEqualityDelete(table, file, eventId);
        return transaction -> addSnapshot(transaction
                .newRowDelta()
                .validateFromSnapshot(baseId)
                .validateDataFilesExist(mode == DeleteMode.POSITION ? List.of(file.location()) : List.of())
                .validateDeletedFiles()
                .addDeletes(deletes)
                .set(CommitCall.DELETED_EVENT_KEY, eventId));
    }

    private static DataFile drawFile(Table table, Predicate<FileScanTask> filter, SplittableRandom random)
            throws IOException {
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            List<DataFile> files = Streams.stream(tasks)
                    .filter(filter)
                    .map(FileScanTask::file)
                    .filter(file -> file.recordCount() > 1 && file.recordCount() <= MAX_REWRITTEN_ROW_COUNT)
                    .toList();
            ValidationException.check(!files.isEmpty(), "Table %s has no file to change", table.name());
            return files.get(random.nextInt(files.size()));
        }
    }

    private static void addSnapshot(SnapshotUpdate<?> update) {
        update.set(CommitCall.OUTSIDE_CLIENT_KEY, "true");
        update.commit();
    }

    /**
     * Commits on a pinned base, and returns how that ended. Iceberg's own retry and clean-up damage a table when a reply
     * is lost.
     */
    private String commitChange(Change change) {
        for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
            try {
                Consumer<Transaction> update = change.prepareFiles(tables.loadTable(load.table()));
                Table table = tables.loadTable(load.table());
                var transaction = (BaseTransaction) table.newTransaction();
                update.accept(transaction);
                ((HasTableOperations) table)
                        .operations()
                        .commit(transaction.startMetadata(), transaction.currentMetadata());
                return "acknowledged at attempt " + attempt;
            } catch (CommitFailedException | ValidationException e) {
                // Another commit won the compare-and-swap, or replaced the file.
            } catch (IOException | RuntimeException e) {
                return "failed with " + e.getClass().getSimpleName();
            }
        }
        return "lost " + MAX_ATTEMPTS + " conflicts";
    }
}
