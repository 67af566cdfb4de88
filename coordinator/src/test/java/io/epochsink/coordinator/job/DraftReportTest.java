package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.WriterMessage;
import org.junit.jupiter.api.Test;

class DraftReportTest {
    private final TestJob job = new TestJob();

    @Test
    void metadataIsWrittenFromDraftsButPreparedOnlyAfterEveryReport() {
        job.first.sendReport(job.first.createReport());
        sendSecondDraft(job.second.createReport());

        assertThat(job.writtenEpochs).hasSize(1);
        assertThat(job.getJob().getPreparedList()).isEmpty();

        job.second.sendReport(job.second.createReport());

        assertThat(job.writtenEpochs).hasSize(1);
        assertThat(job.getJob().getPreparedList()).hasSize(1);
    }

    @Test
    void reportThatDiffersFromItsDraftIsWrittenAgain() {
        Report.Builder draft = job.second.createReport();
        draft.getRangesBuilder(0).setEndOffset(99);
        job.first.sendReport(job.first.createReport());
        sendSecondDraft(draft);

        job.second.sendReport(job.second.createReport());

        assertThat(job.writtenEpochs).hasSize(2);
        assertThat(job.getJob().getPrepared(0).getCheckpoint().getEndOffsetsList())
                .containsOnly(15L);
    }

    @Test
    void invalidDraftIsIgnored() {
        job.first.sendReport(job.first.createReport());

        sendSecondDraft(job.second.createReport().removeRanges(0));
        sendSecondDraft(job.second.createReport().setEpoch(2));

        assertThat(job.writtenEpochs).isEmpty();
        assertThat(job.second.listRefusals()).isEmpty();
    }

    private void sendSecondDraft(Report.Builder draft) {
        job.second.sendMessage(WriterMessage.newBuilder().setDraftReport(draft).build());
    }
}
