package io.epochsink.writer.session;

import com.google.common.collect.Comparators;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.StagingStep;
import io.epochsink.runtime.EventLoop;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagingInput;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Observes whether the staging of one epoch advances. Encoding advances while the stager reads records or completes files. An epoch that
 * waits for a log thread or for the stager advances while other work of the process does. An upload shows nothing until
 * it ends, so it counts as advancing for as long as it can be expected to take.
 */
final class StagingMonitor {
    private static final int RECORDS_PER_WORK_UNIT = 16;
    /** In payload bytes, which is several times the size of the files. */
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 16 << 20;

    private final EventLoop loop;
    private final long closeNanos;
    private final AtomicLong processWorkCount;
    private final AtomicLong epochWorkCount = new AtomicLong();
    private final AtomicInteger openCursorCount = new AtomicInteger();
    private volatile long lastCursorCloseNanos;
    private Duration expectedUploadTime;
    private boolean isSubmitted;
    private long sampledProcessWorkCount;
    private long sampledEpochWorkCount;

    /** {@code previousUploadTime} is that of the group's previous epoch, which had at least half the byte limit. */
    StagingMonitor(EventLoop loop, AtomicLong processWorkCount, Duration previousUploadTime) {
        this.loop = loop;
        closeNanos = loop.getNanoTime();
        this.processWorkCount = processWorkCount;
        expectedUploadTime = previousUploadTime.multipliedBy(2);
        sampledProcessWorkCount = processWorkCount.get();
    }

    /** Returns the inputs to pass to the stager instead of {@code inputs}. */
    List<StagingInput> observeInputs(List<StagingInput> inputs) {
        isSubmitted = true;
        long payloadBytes =
                inputs.stream().mapToLong(StagingInput::payloadBytes).sum();
        expectedUploadTime =
                Comparators.max(expectedUploadTime, Duration.ofSeconds(payloadBytes / MIN_UPLOAD_BYTES_PER_SECOND));
        return inputs.stream()
                .map(input -> new StagingInput(
                        input.recordCount(),
                        input.payloadBytes(),
                        () -> new ObservedCursor(input.cursors().get())))
                .toList();
    }

    /** Returns the step, and whether it has advanced since the previous call. */
    StagingStatus.Builder sampleStatus() {
        long processCount = processWorkCount.get();
        long epochCount = epochWorkCount.get();
        StagingStatus.Builder status = StagingStatus.newBuilder();
        if (epochCount == 0) {
            status.setStep(isSubmitted ? StagingStep.STAGING_STEP_QUEUED : StagingStep.STAGING_STEP_READING_LOGS)
                    .setIsAdvancing(processCount != sampledProcessWorkCount);
        } else if (openCursorCount.get() > 0) {
            status.setStep(StagingStep.STAGING_STEP_ENCODING).setIsAdvancing(epochCount != sampledEpochWorkCount);
        } else {
            status.setStep(StagingStep.STAGING_STEP_UPLOADING)
                    .setIsAdvancing(getUploadTime().compareTo(expectedUploadTime) < 0
                            || (sampledEpochWorkCount > 0 && epochCount != sampledEpochWorkCount));
        }
        sampledProcessWorkCount = processCount;
        sampledEpochWorkCount = epochCount;
        return status;
    }

    /** Returns the time since the epoch was closed. */
    Duration getStagingTime() {
        return loop.getElapsed(closeNanos);
    }

    /** Returns the time since the stager stopped reading records. */
    Duration getUploadTime() {
        return epochWorkCount.get() == 0 || openCursorCount.get() > 0
                ? Duration.ZERO
                : loop.getElapsed(lastCursorCloseNanos);
    }

    /** It may be called from any thread. */
    void countWork() {
        epochWorkCount.incrementAndGet();
        processWorkCount.incrementAndGet();
    }

    private final class ObservedCursor implements RecordCursor {
        private final RecordCursor cursor;
        private int recordCount;

        ObservedCursor(RecordCursor cursor) {
            this.cursor = cursor;
            openCursorCount.incrementAndGet();
            countWork();
        }

        @Override
        public boolean next() {
            if (++recordCount % RECORDS_PER_WORK_UNIT == 0) {
                countWork();
            }
            return cursor.next();
        }

        @Override
        public int getSlice() {
            return cursor.getSlice();
        }

        @Override
        public long getOffset() {
            return cursor.getOffset();
        }

        @Override
        public RecordEncoding getEncoding() {
            return cursor.getEncoding();
        }

        @Override
        public ByteBuffer getPayload() {
            return cursor.getPayload();
        }

        @Override
        public void close() {
            lastCursorCloseNanos = loop.getNanoTime();
            openCursorCount.decrementAndGet();
            cursor.close();
        }
    }
}
