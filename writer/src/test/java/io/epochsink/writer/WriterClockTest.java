package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.SourceCoverage;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriterClockTest {
    private final ClientFixture fixture = new ClientFixture();

    @ParameterizedTest
    @CsvSource({"600000, 599500", "501, 1", "500, 0", "-600000, 0"})
    void coverageExcludesTheLeadOverTheCoordinatorsClock(long leadMillis, long expectedCorrectionMillis) {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        Instant sampleTime = Instant.ofEpochMilli(fixture.loop.getUnixMillis());
        slice.markEndOffset(sampleTime, 0);
        fixture.writer.markSlicesListed(fixture.getLastAssignment(), sampleTime, sampleTime.minusMillis(70));
        fixture.loop.advance(Duration.ofMillis(200));

        fixture.owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(1))
                        .setClosedEpoch(1)
                        .setSentUnixMs(fixture.loop.getUnixMillis() - leadMillis)));

        SourceCoverage coverage = fixture.owner.getLastReport().getCoverage();
        assertThat(coverage.getCoveredUnixMs()).isEqualTo(sampleTime.toEpochMilli() - expectedCorrectionMillis);
        assertThat(coverage.getListedUnixMs()).isEqualTo(coverage.getCoveredUnixMs());
        assertThat(coverage.getEmptyInputAgeMs()).isEqualTo(70);
    }

    /** The clock was 10 minutes ahead at the last sample, and has stepped back since. */
    @Test
    void sampleFromBeforeABackwardStepDoesNotFollowTheCloses() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        long trueMillis = fixture.loop.getUnixMillis();
        Instant sampleTime = Instant.ofEpochMilli(trueMillis + 600_000);
        slice.markEndOffset(sampleTime, 0);
        fixture.writer.markSlicesListed(fixture.getLastAssignment(), sampleTime);
        fixture.loop.advance(Duration.ofMillis(200));

        fixture.owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(1))
                        .setClosedEpoch(1)
                        .setSentUnixMs(fixture.loop.getUnixMillis())));

        SourceCoverage coverage = fixture.owner.getLastReport().getCoverage();
        assertThat(coverage.getCoveredUnixMs()).isEqualTo(trueMillis + 500);
        assertThat(coverage.getListedUnixMs()).isEqualTo(trueMillis + 500);
    }
}
