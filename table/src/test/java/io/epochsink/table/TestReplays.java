package io.epochsink.table;

import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.metadata.EpochManifestEncoder;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ReplayEntry;
import io.epochsink.table.v1.ReplayedSlice;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;

final class TestReplays {
    private TestReplays() {}

    /** Stages a batch of one row, for offset 0 of slice 0. */
    static TableRequest stageReplay(TableFixture fixture, LoadedTable base, TestJob job) {
        return stageReplay(fixture, base, job, "0", 0);
    }

    static TableRequest stageReplay(TableFixture fixture, LoadedTable base, TestJob job, String slice, long offset) {
        TableMetadata table = base.getMetadata();
        TableLocations locations = TableLocations.readFrom(table);
        String jobUuid = job.getState().getUuid();
        List<ReplayLedger.Batch> batches = new ReplayLedger(fixture.storage)
                .readHistory(base.getHistory(), job.getName(), jobUuid)
                .batches();
        EpochManifestEncoder.EncodedManifest manifest = new EpochManifestEncoder(
                        locations.getStagingLocations(), table.spec())
                .encodeManifest(
                        jobUuid, 1, job.stageEpoch(1, false).reports().get(0).getFilesList())
                .orElseThrow();
        fixture.storage.putObject(
                manifest.description().getManifest().getLocation(),
                manifest.content().toByteArray());
        Watermark watermark = base.findWatermark(job.getName()).orElseThrow();
        ReplayEntry.Builder entry = ReplayEntry.newBuilder()
                .setJobUuid(jobUuid)
                .setJobEpoch(watermark.epoch())
                .setJobDigest(watermark.digest())
                .setBatch(batches.size() + 1L)
                .setPreviousProperty(ReplayWatermark.readProperty(table, job.getName()))
                .addSlices(ReplayedSlice.newBuilder()
                        .setName(slice)
                        .addStartOffsets(offset)
                        .addRangeLengths(1))
                .setData(manifest.description());
        batches.stream()
                .filter(ReplayLedger.Batch::isRolledBack)
                .forEach(batch ->
                        entry.addRolledBackSequenceNumbers(batch.watermark().sequenceNumber()));
        return TableRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setReplay(new ReplayLedger(fixture.storage).writeEntry(locations, job.getName(), entry))
                .build();
    }
}
