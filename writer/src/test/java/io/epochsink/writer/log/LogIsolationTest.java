package io.epochsink.writer.log;

import static io.epochsink.writer.log.LogFixture.appendRecord;
import static io.epochsink.writer.log.LogFixture.appendUntil;
import static io.epochsink.writer.log.LogFixture.cutAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.WriterAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a log's size, its disk, and one of its slices must not cost the rest of the process. */
class LogIsolationTest {
    private final LogFixture fixture = new LogFixture(new MemoryLogDisk(), 2L << 30);

    @Test
    void indexStopsGrowingWithTheLogAndSavedSegmentsAreStillDeleted() throws IOException {
        int sliceCount = 20_000;
        Rewind rewind = fixture.rewind(
                IntStream.range(0, sliceCount).boxed().collect(Collectors.toMap(slice -> slice, slice -> 0L)));
        for (int offset = 0; offset < 30; offset++) {
            for (SliceAppender appender : rewind.appenders()) {
                appendRecord(appender, offset);
            }
            rewind.cutter().cutEpoch(0, Duration.ZERO);
        }

        assertThat(fixture.log.store.getSegments().stream()
                        .mapToInt(segment -> segment.runs.size())
                        .sum())
                .isLessThanOrEqualTo(250_000 + sliceCount);
        LogEpoch epoch = cutAll(rewind);
        assertThat(epoch.getSummary().recordCount()).isEqualTo(30L * sliceCount);
        fixture.log.markSaved(epoch);
        fixture.log.markSaved(cutAll(rewind));
        assertThat(fixture.log.getStatistics().bytes()).isZero();
    }

    /** The rewind of a spilled log holds the log's lock during disk reads. */
    @Test
    void coverageAndOffsetsAreReadWithoutTheLockOfTheLog() throws IOException {
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        SliceAppender appender = rewind.appenders().get(0);
        appendUntil(appender, 10);
        LogEpoch epoch = cutAll(rewind);

        synchronized (fixture.log) {
            assertThat(CompletableFuture.supplyAsync(
                            () -> List.of(epoch.listCoverage(), appender.getNextOffset(), appender.isClosed())))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void newIdentityOfOneSliceRestartsOnlyItsOwnIdleTime() throws IOException {
        Duration timeout = Duration.ofSeconds(8);
        rewindFiles("first", 5).appenders().forEach(SliceAppender::markCaughtUp);
        fixture.loop.advance(Duration.ofSeconds(5));

        Rewind rewind = rewindFiles("second", 6);
        fixture.loop.advance(Duration.ofSeconds(4));
        rewind.appenders().forEach(SliceAppender::markCaughtUp);

        assertThat(rewind.cutter().cutEpoch(1, timeout).getSummary().idleSlices())
                .containsExactly(0);
    }

    private Rewind rewindFiles(String secondIdentity, long secondFingerprint) {
        return fixture.log.rewind(
                Align.newBuilder()
                        .setJobUuid("job")
                        .addSlices(Slice.newBuilder().setName("old").setIdentity("old"))
                        .addSlices(Slice.newBuilder().setName("new").setIdentity(secondIdentity))
                        .build(),
                WriterAssignment.newBuilder()
                        .addAllSlices(List.of(0, 1))
                        .addAllResumeOffsets(List.of(10L, 10L))
                        .addAllResumeFingerprints(List.of(5L, secondFingerprint))
                        .build());
    }
}
