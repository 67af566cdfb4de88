package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The coordinator takes an unanswered probe for proof that no record waits. */
class IdleProbeTest {
    private final ClientFixture fixture = new ClientFixture();
    private final SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);

    @Test
    void groupRequestsAnEpochIfItsPreviousProbeIsBlockedOnTheLog() {
        fixture.shouldBlockNextLogTask = true;
        sendProbe();

        sendProbe();

        assertThat(fixture.owner.received).anyMatch(WriterMessage::hasRecordsWaiting);
    }

    @Test
    void groupRequestsAnEpochOnlyIfASampledEndIsUnread() {
        slice.markEndOffset(Instant.ofEpochSecond(1), 0);
        sendProbe();
        sendProbe();
        assertThat(fixture.owner.received).noneMatch(WriterMessage::hasRecordsWaiting);

        slice.markEndOffset(Instant.ofEpochSecond(2), 1);
        sendProbe();

        assertThat(fixture.owner.received).anyMatch(WriterMessage::hasRecordsWaiting);
    }

    @ParameterizedTest
    @CsvSource({"jsonl, true", "application, false"})
    void groupRequestsAnEpochIfABuiltInSourceStopsSampling(String sourceType, boolean isEpochExpected) {
        fixture.spec = fixture.spec.toBuilder()
                .setSource(SourceSpec.newBuilder().setType(sourceType))
                .build();
        fixture.completeRound(2, 1, Map.of(0, 0L)).get(0).markEndOffset(Instant.ofEpochSecond(1), 0);
        sendProbe(2);
        assertThat(fixture.owner.received).noneMatch(WriterMessage::hasRecordsWaiting);

        fixture.pausedTime = Limits.MAX_END_SAMPLE_AGE;
        sendProbe(2);

        assertThat(fixture.owner.received.stream().anyMatch(WriterMessage::hasRecordsWaiting))
                .isEqualTo(isEpochExpected);
    }

    private void sendProbe() {
        sendProbe(1);
    }

    private void sendProbe(long round) {
        fixture.owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(round))
                        .setIsIdleProbe(true)));
    }
}
