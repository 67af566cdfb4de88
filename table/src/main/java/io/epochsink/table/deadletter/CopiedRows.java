package io.epochsink.table.deadletter;

import com.google.common.collect.Maps;
import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;

/**
 * Stored copies of staged dead letters, which no snapshot is known to have.
 *
 * @param manifest empty if no row was copied
 */
record CopiedRows(Base base, long lease, List<JobRows> jobs, Optional<EpochManifest> manifest) {
    /** The properties of the dead-letter table from which the files were derived. */
    record Layout(
            TableLocations locations,
            PartitionSpec spec,
            Types.StructType partitionType,
            Map<String, String> writeProperties) {}

    /** The version of the dead-letter table for which the rows were copied. */
    record Base(Layout layout, long sequenceNumber, long headSnapshotId) {
        static Base describeTable(LoadedTable table) {
            PartitionSpec spec = table.getMetadata().spec();
            return new Base(
                    new Layout(
                            table.getLocations(),
                            spec,
                            spec.partitionType(),
                            Map.copyOf(Maps.filterKeys(
                                    table.getMetadata().properties(), key -> key.startsWith("write.")))),
                    table.getMetadata().lastSequenceNumber(),
                    table.getHeadSnapshotId());
        }
    }

    /** What decides which rows of a job's epochs are copied. */
    record Origin(String job, String jobUuid, long commonEpoch, long lastRolledBackEpoch) {
        static Origin describeSelection(DeadLetterSelection selection) {
            return new Origin(
                    selection.job().job(),
                    selection.job().committed().jobUuid(),
                    selection.backlog().commonEpoch(),
                    selection.lastRolledBackEpoch());
        }
    }

    /**
     * The rows of one job.
     *
     * @param epochs oldest first
     * @param lostRowCount the rows of {@code epochs} that neither a staged file nor the head has
     */
    record JobRows(Origin origin, List<EntryReference> epochs, long addedRowCount, long lostRowCount) {
        /** Returns the selection that starts with {@code epochs}. */
        Optional<DeadLetterSelection> findSelection(List<DeadLetterSelection> selections) {
            return selections.stream()
                    .filter(selection -> Origin.describeSelection(selection).equals(origin)
                            && selection.covered().isEmpty() == epochs.isEmpty()
                            && selection.covered().stream()
                                    .limit(epochs.size())
                                    .toList()
                                    .equals(epochs))
                    .findFirst();
        }
    }

    /** Returns whether a request for {@code selections} on {@code table} may publish these rows, and leave the others to the next. */
    boolean isValidFor(LoadedTable table, List<DeadLetterSelection> selections) {
        Base current = Base.describeTable(table);
        // Of a rolled-back epoch, only the rows that the head lacks are copied.
        boolean dependsOnHead = jobs.stream()
                .anyMatch(
                        job -> job.origin().lastRolledBackEpoch() > job.origin().commonEpoch());
        return current.layout().equals(base.layout())
                && current.sequenceNumber() >= base.sequenceNumber()
                && table.getVersion().rollbackSequenceNumber() <= base.sequenceNumber()
                && !ReplayFiles.hasLeaseEnded(lease, table.getVersion())
                && (!dependsOnHead || current.equals(base))
                && jobs.stream().allMatch(job -> job.findSelection(selections).isPresent());
    }
}
