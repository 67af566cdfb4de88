package io.epochsink.table.api;

import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.KeyUpdate;
import io.epochsink.protocol.v1.RecordSelection;
import io.epochsink.protocol.v1.Report;
import java.util.Collection;
import org.apache.iceberg.util.JsonUtil;

/** The deduplication state in a job's checkpoints. */
public final class KeyHistories {
    /** The key, in a layout's write properties, of the table's directories. */
    public static final String LOCATIONS_KEY = "epochsink.locations";

    private KeyHistories() {}

    /** Returns the directory for the key files of the epoch after {@code previous}. */
    public static String getDirectory(JobState job, Checkpoint previous) {
        if (!previous.getKeyDirectory().isEmpty()) {
            return previous.getKeyDirectory();
        }
        String ledger = JsonUtil.parse(
                job.getLayout().getWritePropertiesOrDefault(LOCATIONS_KEY, "{}"),
                locations -> locations.path("ledger").asText());
        return ledger + "/" + job.getUuid() + "/" + KeyFileNames.DIRECTORY;
    }

    /** Returns the default instance for a slice without keys. */
    public static KeyHistory getHistory(Checkpoint checkpoint, int slice) {
        return slice < checkpoint.getKeyHistoriesCount()
                ? checkpoint.getKeyHistories(slice)
                : KeyHistory.getDefaultInstance();
    }

    /** Sets the keys and the counts of dropped records in the checkpoint that follows {@code previous}. */
    public static void applySelections(
            JobState job, Checkpoint previous, Collection<Report> reports, Checkpoint.Builder checkpoint) {
        checkpoint
                .setTotalFilteredCount(previous.getTotalFilteredCount())
                .setTotalDuplicateCount(previous.getTotalDuplicateCount())
                .setKeyDirectory(previous.getKeyDirectory());
        if (job.getSpec().hasDeduplication()) {
            checkpoint.setKeyDirectory(getDirectory(job, previous)).addAllKeyHistories(previous.getKeyHistoriesList());
        }
        for (Report report : reports) {
            RecordSelection selection = report.getSelection();
            checkpoint
                    .setTotalFilteredCount(checkpoint.getTotalFilteredCount() + selection.getFilteredCount())
                    .setTotalDuplicateCount(checkpoint.getTotalDuplicateCount() + selection.getDuplicateCount());
            for (KeyUpdate update : selection.getKeyUpdatesList()) {
                while (checkpoint.getKeyHistoriesCount() <= update.getSlice()) {
                    checkpoint.addKeyHistories(KeyHistory.getDefaultInstance());
                }
                checkpoint.setKeyHistories(update.getSlice(), update.getCurrent());
            }
        }
    }
}
