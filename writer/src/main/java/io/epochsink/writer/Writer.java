package io.epochsink.writer;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Slice;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One writer of one job. It joins, reconnects and rejoins by itself until it is closed. It is thread-safe. */
public interface Writer {
    /** Returns the name of the writer's job. */
    String getJobName();

    /** Returns the writer's id, which is unique in its job. */
    String getWriterId();

    /**
     * Asks the coordinator to add slices that {@link Assignment#jobSlices} lacks; they are assigned in a new round. The
     * request is lost if the writer is not a member at that time, so repeat it until an assignment lists the slices.
     */
    void addSlices(List<Slice> slices);

    /** For the {@code jsonl} source. {@code filePrefixes} are the first bytes of some of the files, by slice name. */
    default void addSlices(List<Slice> slices, Map<String, ByteString> filePrefixes) {
        addSlices(slices);
    }

    /** For the {@code kafka} and {@code jsonl} sources, which set the fields of {@code listing} that describe new slices. */
    default void addListedSlices(AddSlices listing) {
        addSlices(listing.getSlicesList(), listing.getFilePrefixesMap());
    }

    /**
     * States that at {@code time} the source had no slice that the {@link Assignment#jobSlices} of {@code assignment}
     * lack. Read the clock before listing. The saved-through time of a job without a fixed slice count needs this call,
     * from any one writer, besides {@link SliceWriter#markEndOffset}. Repeat it as often, because that time and the source
     * time advance only with it.
     */
    void markSlicesListed(Assignment assignment, Instant time);

    /**
     * For the {@code jsonl} source, whose files become slices only with their first record. The source time advances as if
     * the listing were from {@code timeWithoutEmptyInput}, when none of the files that may still get earlier events existed.
     */
    default void markSlicesListed(Assignment assignment, Instant time, Instant timeWithoutEmptyInput) {
        markSlicesListed(assignment, timeWithoutEmptyInput);
    }

    /**
     * Asks the coordinator to give {@code slice} another identity, after verifying that the source still has the slice's
     * saved records. Like {@link #addSlices}, repeat it until an assignment has a slice writer with that identity.
     */
    void changeIdentity(SliceWriter slice, String identity);

    /**
     * Revokes this writer's slice writers, because the source has changed records that are appended but not saved. The
     * next assignment reads from the saved offsets. It has no effect between rounds, so repeat it until they are revoked.
     */
    void discardUnsavedRecords();

    /**
     * Stops the job, because its source cannot be read correctly. If the writer is between rounds, the request is sent
     * in the next one.
     */
    void failJob(String reason);

    /**
     * Shows in the job's status why the source delivers no records, without stopping the job. An empty {@code message}
     * or the next assignment clears it.
     */
    void setSourceError(String message);

    /** Returns the writer's current counters. */
    WriterStatistics getStatistics();

    /**
     * Stops accepting records, waits up to {@code timeout} until those that were appended are saved, and leaves the
     * job, so that its slices move at once. A zero timeout gives the quickest hand-over.
     *
     * @return completes with whether every appended record is known to be saved, also those of revoked slice writers. The
     *     next owners read the others again.
     */
    CompletableFuture<Boolean> close(Duration timeout);
}
