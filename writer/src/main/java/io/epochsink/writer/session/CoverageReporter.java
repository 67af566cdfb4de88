package io.epochsink.writer.session;

import com.google.common.math.LongMath;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SourceTypes;
import io.epochsink.protocol.v1.SourceCoverage;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.SliceCoverage;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Computes {@code Report.coverage} for one writer in one round. */
final class CoverageReporter {
    /** When a message was sent, on the coordinator's clock, and when it was received, on this process's clocks. */
    private record Clocks(long sentUnixMillis, long receiptUnixMillis, long receiptNanos) {}

    /** A built-in source supplies end offsets, even if its first request for them has not returned yet. */
    private final boolean isBuiltInSource;

    private OptionalLong listedUnixMillis = OptionalLong.empty();
    private long listedNanos;
    private long emptyInputAgeMillis;
    private @Nullable Clocks clocks;
    private @Nullable LogEpoch lastEpoch;
    private Optional<SourceCoverage> lastCoverage = Optional.empty();

    CoverageReporter(SourceSpec source) {
        isBuiltInSource = SourceTypes.isBuiltIn(source);
    }

    void markSlicesListed(long unixMillis, long withoutEmptyInputUnixMillis, long nowNanos) {
        emptyInputAgeMillis = Math.max(0, unixMillis - withoutEmptyInputUnixMillis);
        listedUnixMillis = OptionalLong.of(unixMillis);
        listedNanos = nowNanos;
    }

    void setClocks(long sentUnixMillis, long receiptUnixMillis, long receiptNanos) {
        clocks = new Clocks(sentUnixMillis, receiptUnixMillis, receiptNanos);
    }

    /** The result for one epoch is computed once, so that a later sample does not make a report differ from its draft. */
    Optional<SourceCoverage> findCoverage(LogEpoch epoch) {
        if (!epoch.equals(lastEpoch)) {
            lastEpoch = epoch;
            lastCoverage = computeCoverage(epoch.listCoverage());
        }
        return lastCoverage;
    }

    /** An application chooses its own sampling interval, so its latest sample always counts. It is thread-safe. */
    boolean isEndUnknown(SliceCoverage slice) {
        return !slice.isSampled() || (isBuiltInSource && slice.isSampleOverdue());
    }

    private Optional<SourceCoverage> computeCoverage(List<SliceCoverage> slices) {
        if (!isBuiltInSource && listedUnixMillis.isEmpty() && slices.stream().noneMatch(SliceCoverage::isSampled)) {
            return Optional.empty();
        }
        SourceCoverage.Builder coverage = SourceCoverage.newBuilder()
                .setCoveredUnixMs(Long.MAX_VALUE)
                .setIsEndUnknown(slices.stream().anyMatch(this::isEndUnknown));
        for (SliceCoverage slice : slices) {
            long coveredMillis = correctTime(slice.coveredUnixMillis(), slice.receiptNanos());
            if (coveredMillis < coverage.getCoveredUnixMs()) {
                coverage.setCoveredUnixMs(coveredMillis).setSlowestSlice(slice.slice());
            }
            coverage.setRemainingOffsetCount(
                    LongMath.saturatedAdd(coverage.getRemainingOffsetCount(), slice.remainingOffsetCount()));
        }
        if (coverage.getCoveredUnixMs() == SliceCoverage.NO_TIME) {
            coverage.clearCoveredUnixMs();
        }
        listedUnixMillis.ifPresent(millis ->
                coverage.setListedUnixMs(correctTime(millis, listedNanos)).setEmptyInputAgeMs(emptyInputAgeMillis));
        return Optional.of(coverage.build());
    }

    /**
     * Subtracts this process's lead over the coordinator's clock from a time that it had at {@code nanos}. The lead was
     * larger then if its clock has stepped back since, so the time's age on the monotonic clock is a second limit.
     */
    private long correctTime(long unixMillis, long nanos) {
        if (clocks == null || unixMillis == SliceCoverage.NO_TIME) {
            return unixMillis;
        }
        long latestSendMillis = clocks.sentUnixMillis() + Limits.MAX_WRITER_CLOCK_LEAD.toMillis();
        return Math.min(
                unixMillis - Math.max(0, clocks.receiptUnixMillis() - latestSendMillis),
                latestSendMillis - TimeUnit.NANOSECONDS.toMillis(clocks.receiptNanos() - nanos));
    }
}
