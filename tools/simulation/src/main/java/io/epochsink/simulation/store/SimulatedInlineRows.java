package io.epochsink.simulation.store;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.table.api.CompletedEpoch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The rows that simulated writers send in their reports. */
public final class SimulatedInlineRows {
    private static final int ROW_BYTES = Integer.BYTES + Long.BYTES;

    private SimulatedInlineRows() {}

    public static InlineRows encodeRows(List<ObjectStore.Row> rows) {
        ByteBuffer content = ByteBuffer.allocate(ROW_BYTES * rows.size());
        rows.forEach(row -> content.putInt(row.slice()).putLong(row.offset()));
        return InlineRows.newBuilder()
                .setRowCount(rows.size())
                .setUncompressedBytes(content.capacity())
                .setContent(ByteString.copyFrom(content.flip()))
                .build();
    }

    /** Stores the epoch's inline rows as one file. Returns the epoch with that file in a further report of no writer. */
    static CompletedEpoch storeRows(CompletedEpoch epoch, ObjectStore objects, Scheduler scheduler) {
        List<ObjectStore.Row> rows = new ArrayList<>();
        for (Report report : epoch.reports()) {
            for (InlineRows inlineRows : report.getInlineRowsList()) {
                for (ByteBuffer content = inlineRows.getContent().asReadOnlyByteBuffer(); content.hasRemaining(); ) {
                    rows.add(new ObjectStore.Row(content.getInt(), content.getLong()));
                }
            }
        }
        if (rows.isEmpty()) {
            return epoch;
        }
        scheduler.countBranch("inline rows stored");
        JobState job = epoch.job();
        String name = new StagedFileNames(
                        job.getRound(),
                        epoch.checkpoint().getEpoch(),
                        epoch.reports().size())
                .createName(scheduler.getRandom().nextLong());
        objects.putFile(
                StagedFileNames.getStagingLocation(job.getLayout().getDataLocation(), job.getUuid()) + name, rows);
        List<Report> reports = new ArrayList<>(epoch.reports());
        reports.add(Report.newBuilder()
                .setRound(job.getRound())
                .setListsUnmatchedKeys(true)
                .addFiles(StagedFile.newBuilder()
                        .setName(name)
                        .setRowCount(rows.size())
                        .setSizeBytes(1))
                .build());
        return new CompletedEpoch(job, epoch.previous(), epoch.checkpoint(), epoch.closedAtUnixMillis(), reports);
    }
}
