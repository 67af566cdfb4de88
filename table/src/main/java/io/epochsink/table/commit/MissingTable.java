package io.epochsink.table.commit;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.Optional;

/** The view of a table that does not exist. */
public record MissingTable(String name) implements TableView {
    @Override
    public long getHeadSnapshotId() {
        return -1;
    }

    @Override
    public Optional<Watermark> findWatermark(String job) {
        return Optional.empty();
    }

    @Override
    public TableLayout getLayout(JobSpec spec) {
        throw createException();
    }

    @Override
    public Optional<TableVersion> findVersion() {
        return Optional.empty();
    }

    public InvalidJobException createException() {
        return new InvalidJobException("Table " + name + " does not exist: it was dropped or renamed");
    }
}
