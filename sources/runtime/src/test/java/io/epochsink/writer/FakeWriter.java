package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.spi.Source;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The first member of a job. The test plays the coordinator, and decides when a round assigns the added slices. */
public final class FakeWriter implements Writer {
    private final CopyOnWriteArrayList<Slice> addedSlices = new CopyOnWriteArrayList<>();
    private final List<String> failures = new CopyOnWriteArrayList<>();
    private final List<AddSlices> listings = new ArrayList<>();
    private final Map<String, Long> firstLinesHashes = new ConcurrentHashMap<>();
    private volatile Instant listedTime = Instant.MIN;
    private volatile Instant timeWithoutEmptyInput = Instant.MIN;
    private JobSpec spec = JobSpec.getDefaultInstance();
    private volatile boolean hasDiscardedRecords;
    private int stateVersion = 5;

    public static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(5)).until(condition);
    }

    public static Assignment createAssignment(
            JobSpec spec, TableLayout layout, List<Slice> jobSlices, List<? extends SliceWriter> slices) {
        return createAssignment(spec, layout, jobSlices, slices, 3, 4);
    }

    private static Assignment createAssignment(
            JobSpec spec,
            TableLayout layout,
            List<Slice> jobSlices,
            List<? extends SliceWriter> slices,
            long roundNumber,
            int stateVersion) {
        List<SliceWriter> writers = List.copyOf(slices);
        List<Long> offsets = writers.stream().map(SliceWriter::getNextOffset).toList();
        RoundId round = RoundId.newBuilder()
                .setClusterUuid("cluster")
                .setTerm(2)
                .setNumber(roundNumber)
                .setIncarnation("a")
                .build();
        return new Assignment(
                "job-uuid", round, 4, spec, layout, jobSlices, 5, 0, writers, offsets, writers, stateVersion);
    }

    /** Runs a round without slices, waits until the source has added {@code sliceCount}, and assigns none of them. */
    public List<FakeSliceWriter> discoverSlices(Source source, int sliceCount) {
        assignSlices(source, List.of());
        return waitForSlices(sliceCount);
    }

    /** Returns a new slice writer for each added slice, at the slice's start offset. */
    public List<FakeSliceWriter> waitForSlices(int sliceCount) {
        waitUntil(() -> addedSlices.size() >= sliceCount || !failures.isEmpty());
        if (addedSlices.size() != sliceCount) {
            throw new AssertionError("Expected " + sliceCount + " slices, found " + addedSlices + " and " + failures);
        }
        return IntStream.range(0, sliceCount)
                .mapToObj(
                        index -> createSliceWriter(index, addedSlices.get(index).getStartOffset()))
                .toList();
    }

    /** Returns the slice writer of the round after the source has changed the identity of {@code slice}, all of it saved. */
    public FakeSliceWriter waitForNewIdentity(FakeSliceWriter slice) {
        waitUntil(() ->
                !addedSlices.get(slice.getSlice()).getIdentity().equals(slice.getIdentity()) || !failures.isEmpty());
        assertThat(failures).isEmpty();
        return slice.createSuccessor(addedSlices.get(slice.getSlice()));
    }

    public FakeSliceWriter createSliceWriter(int index, long nextOffset) {
        return new FakeSliceWriter(index, addedSlices.get(index), nextOffset);
    }

    public void assignSlices(Source source, List<FakeSliceWriter> slices) {
        assignSlices(source, slices, 3);
    }

    public void assignSlices(Source source, List<FakeSliceWriter> slices, long roundNumber) {
        source.onAssigned(
                this,
                createAssignment(
                        spec, TableLayout.getDefaultInstance(), getAddedSlices(), slices, roundNumber, stateVersion));
    }

    public void setStateVersion(int stateVersion) {
        this.stateVersion = stateVersion;
    }

    public List<Slice> getAddedSlices() {
        return List.copyOf(addedSlices);
    }

    public List<AddSlices> getListings() {
        synchronized (listings) {
            return List.copyOf(listings);
        }
    }

    /** Returns 0 if the source has reported none. */
    public long getFirstLinesHash(String sliceName) {
        return firstLinesHashes.getOrDefault(sliceName, 0L);
    }

    public Instant getListedTime() {
        return listedTime;
    }

    public boolean hasDiscardedRecords() {
        return hasDiscardedRecords;
    }

    public List<String> getFailures() {
        return List.copyOf(failures);
    }

    public void clearFailures() {
        failures.clear();
    }

    public String waitForFailure() {
        waitUntil(() -> !failures.isEmpty());
        return failures.get(0);
    }

    @Override
    public String getJobName() {
        return "parcels";
    }

    @Override
    public String getWriterId() {
        return "writer-0";
    }

    @Override
    public void addSlices(List<Slice> slices) {
        addedSlices.addAll(slices.stream()
                .filter(slice ->
                        addedSlices.stream().noneMatch(added -> added.getName().equals(slice.getName())))
                .toList());
    }

    @Override
    public void addListedSlices(AddSlices listing) {
        synchronized (listings) {
            addSlices(listing.getSlicesList());
            firstLinesHashes.putAll(listing.getFirstLinesHashesMap());
            // A message with only first-line hashes is not a listing.
            if (listing.getSlicesCount() > 0 || listing.getFirstLinesHashesCount() == 0) {
                listings.add(listing);
            }
        }
    }

    @Override
    public void markSlicesListed(Assignment assignment, Instant time) {
        markSlicesListed(assignment, time, time);
    }

    @Override
    public void markSlicesListed(Assignment assignment, Instant time, Instant timeWithoutEmptyInput) {
        this.timeWithoutEmptyInput = timeWithoutEmptyInput;
        listedTime = time;
    }

    public Instant getTimeWithoutEmptyInput() {
        return timeWithoutEmptyInput;
    }

    /** Applies to later assignments. */
    public void setIdleSliceTimeout(Duration timeout) {
        spec = spec.toBuilder().setIdleSliceTimeoutMs((int) timeout.toMillis()).build();
    }

    @Override
    public void changeIdentity(SliceWriter slice, String identity) {
        int index = slice.getSlice();
        addedSlices.set(
                index, addedSlices.get(index).toBuilder().setIdentity(identity).build());
    }

    @Override
    public void discardUnsavedRecords() {
        hasDiscardedRecords = true;
    }

    @Override
    public void failJob(String reason) {
        failures.add(reason);
    }

    @Override
    public void setSourceError(String message) {
        throw new AssertionError("A source must return its errors from findError");
    }

    @Override
    public WriterStatistics getStatistics() {
        return new WriterStatistics(true, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }

    @Override
    public CompletableFuture<Boolean> close(Duration timeout) {
        throw new AssertionError("A source must not close its writer");
    }
}
