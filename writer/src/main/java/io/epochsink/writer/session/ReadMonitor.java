package io.epochsink.writer.session;

import io.epochsink.writer.log.SliceAppender;
import java.util.List;

/** Tells a source error that keeps a writer from reading its slices from one that concerns other input. */
final class ReadMonitor {
    private record Activity(long nextOffset, long caughtUpNanos) {}

    private final List<SliceAppender> appenders;
    private final Activity[] samples;
    private volatile boolean hasUnreadSlice;

    ReadMonitor(List<SliceAppender> appenders) {
        this.appenders = appenders;
        samples = new Activity[appenders.size()];
    }

    /** Called at each close of an epoch. It blocks while the log does. */
    void sampleSlices() {
        boolean isAnyUnread = false;
        for (int index = 0; index < appenders.size(); index++) {
            SliceAppender appender = appenders.get(index);
            Activity activity = new Activity(appender.getNextOffset(), appender.getLastCaughtUpNanos());
            isAnyUnread |= activity.equals(samples[index]);
            samples[index] = activity;
        }
        hasUnreadSlice = isAnyUnread;
    }

    /** Returns whether a slice has neither advanced nor been marked as caught up in the last epoch. */
    boolean hasUnreadSlice() {
        return hasUnreadSlice;
    }
}
