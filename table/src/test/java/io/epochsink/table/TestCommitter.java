package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitBatch;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import java.util.Map;

/** Drives a {@link TableStore} synchronously. */
record TestCommitter(TableStore store) {
    TableView loadTable() {
        return store.loadTable().join();
    }

    Watermark loadWatermark(TestJob job) {
        return loadTable().findWatermark(job.getName()).orElseThrow();
    }

    BuildResult buildResult(CommitBatch batch) {
        return store.buildRequest(loadTable(), batch).join();
    }

    CommitRequest buildRequest(CommitBatch batch) {
        BuildResult result = buildResult(batch);
        assertThat(result).isInstanceOf(BuildResult.Built.class);
        return ((BuildResult.Built) result).request();
    }

    CallOutcome sendRequest(CommitRequest request) {
        return store.sendRequest(request).join();
    }

    void commitBatch(CommitBatch batch) {
        assertThat(sendRequest(buildRequest(batch))).isEqualTo(new CallOutcome.Acknowledged());
    }

    void commitFence() {
        commitBatch(new CommitBatch.Fence(Map.of()));
    }

    /** Prepares and commits the job's next epoch. */
    void commitEpoch(TestJob job) {
        commitBatch(job.toBatch(job.prepareEpoch()));
    }

    void commitEpochs(TestJob job, int count) {
        for (int index = 0; index < count; index++) {
            commitEpoch(job);
        }
    }

    /** Sends a prepared epoch again, on new bases, until the table has it. */
    void settleEpoch(TestJob job, PreparedEpoch epoch) {
        TableFixture.repeatUntil(
                "epoch " + epoch.getCheckpoint().getEpoch() + " is committed",
                () -> sendRequest(buildRequest(job.toBatch(epoch))),
                () -> loadWatermark(job).matches(epoch.getCheckpoint()));
    }
}
