package io.epochsink.harness.history;

/** Something that a writer sent or was told. The arrays of one event are parallel. */
@SuppressWarnings("ArrayRecordComponent") // A run has millions of events, which are never compared.
public sealed interface WriterEvent {
    /** One writer during one life of its process. */
    record Writer(String id, String process) {
        @Override
        public String toString() {
            return id + " (" + process + ")";
        }
    }

    Writer writer();

    long timeMicros();

    record Join(Writer writer, long timeMicros, long sequence) implements WriterEvent {}

    record Refusal(Writer writer, long timeMicros, String code) implements WriterEvent {}

    record Align(
            Writer writer, long timeMicros, String round, long sequence, long resumeEpoch, int[] slices, long[] offsets)
            implements WriterEvent {}

    /** Recorded before the report is sent, so every report that a coordinator received is in the history. */
    record Report(
            Writer writer,
            long timeMicros,
            String round,
            long epoch,
            long scheduledCloseMillis,
            int[] slices,
            long[] startOffsets,
            long[] endOffsets,
            long logBytes)
            implements WriterEvent {}

    /** The offsets that a job's Kafka consumer group was found to have. */
    record GroupOffsets(Writer writer, long timeMicros, int[] slices, long[] offsets) implements WriterEvent {}

    /** The source had every record below {@code offsets} at this time. */
    record SourceEnds(Writer writer, long timeMicros, int[] slices, long[] offsets) implements WriterEvent {}

    /** The update that adds the job's second topic is about to be sent. */
    record AddingTopic(Writer writer, long timeMicros) implements WriterEvent {}

    /** The update that adds the job's second topic has returned. */
    record AddedTopic(Writer writer, long timeMicros) implements WriterEvent {}

    record Saved(Writer writer, long timeMicros, String round, long epoch, int[] slices, long[] endOffsets)
            implements WriterEvent {}
}
