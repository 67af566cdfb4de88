package io.epochsink.harness.fault;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.EventFiles;
import io.epochsink.harness.reader.TableAccess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;

/** Another client of the first table, which appends one row at a time. The checker expects each row that lands. */
final class OutsideCommitter {
    private static final int MAX_ATTEMPTS = 5;

    private final TableAccess tables;
    private final JobLoad load;
    private final AtomicLong nextOffset = new AtomicLong();

    OutsideCommitter(TableAccess tables, JobLoad load) {
        this.tables = tables;
        this.load = load;
    }

    /** Returns how the attempt ended. Each attempt has its own row, since an error does not prove that none landed. */
    String appendRow() {
        for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
            try {
                commitRow(tables.loadTable(load.table()), nextOffset.getAndIncrement());
                return "acknowledged at attempt " + attempt;
            } catch (CommitFailedException e) {
                // Another commit won the compare-and-swap.
            } catch (IOException | RuntimeException e) {
                return "failed with " + e.getClass().getSimpleName();
            }
        }
        return "lost " + MAX_ATTEMPTS + " conflicts";
    }

    /** Commits on a pinned base. Iceberg's own retry and clean-up damage a table when a reply is lost. */
    private void commitRow(Table table, long offset) throws IOException {
        var transaction = (BaseTransaction) table.newTransaction();
        transaction
                .newFastAppend()
                .appendFile(EventFiles.writeFile(table, List.of(load.model().createEvent(0, offset))))
                .set(CommitCall.OUTSIDE_OFFSET_KEY, Long.toString(offset))
                .commit();
        ((HasTableOperations) table).operations().commit(transaction.startMetadata(), transaction.currentMetadata());
    }
}
