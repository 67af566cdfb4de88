package io.epochsink.table.ledger;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.v1.LedgerEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the offsets of some slices where the uncommitted and abandoned branches of ledgers end. That takes a listing of every
 * entry, so its requests run in parallel, and the repetition of a failed search sends only the remaining ones. An instance serves
 * one search and its repetitions. Methods are thread-safe and block.
 */
public final class BranchEndReader {
    /** With a few repeated epochs and the key that follows it, a segment fits one LIST response of 1,000 keys. */
    private static final long SEGMENT_EPOCH_COUNT = 960;

    private static final int MAX_CONCURRENT_READS = 64;

    /** A segment or an epoch of the ledger in {@code directory}. */
    private record ReadKey(String directory, long index) {}

    /**
     * @param repeatedEpochs the epochs with several entries, each with its entry count
     * @param lastEpoch 0 if the segment has no entry
     * @param nextEpoch the first epoch after the segment that has an entry
     */
    private record Segment(Multiset<Long> repeatedEpochs, long lastEpoch, OptionalLong nextEpoch) {}

    /** @param ancestorCount how many entries of the previous multiple of {@link Ledger#SKIP_EPOCH_COUNT} the entries descend from */
    private record Attempts(List<SavedPosition> positions, long ancestorCount) {}

    private final Executor executor;
    private final Set<SliceKey> slices;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
    private final Map<ReadKey, Segment> segments = new ConcurrentHashMap<>();
    private final Map<ReadKey, Attempts> attempts = new ConcurrentHashMap<>();

    public BranchEndReader(Executor executor, Set<SliceKey> slices) {
        this.executor = executor;
        this.slices = slices;
    }

    /**
     * Returns the positions at the highest epoch if it is above {@code committedEpoch}, and at the last epochs of each abandoned
     * branch. They have only the ranges of this reader's slices. Fails once {@code isCancelled} is true.
     */
    public List<SavedPosition> readBranchEnds(Ledger ledger, long committedEpoch, BooleanSupplier isCancelled) {
        return readEpochs(ledger, findBranchEnds(ledger, committedEpoch, isCancelled), isCancelled).stream()
                .flatMap(epoch -> epoch.positions().stream())
                .toList();
    }

    private List<Attempts> readEpochs(Ledger ledger, List<Long> epochs, BooleanSupplier isCancelled) {
        Stream<ReadKey> keys = epochs.stream().map(epoch -> new ReadKey(ledger.getDirectory(), epoch));
        return readInParallel(keys, attempts, key -> readAttempts(ledger, key), isCancelled);
    }

    /**
     * A branch can end at any epoch with several entries, because the next epoch's entries may be copies or start another branch.
     * Skip references show how many branches continue to the next multiple of {@link Ledger#SKIP_EPOCH_COUNT}, and an epoch with
     * no further entry ends none.
     */
    private List<Long> findBranchEnds(Ledger ledger, long committedEpoch, BooleanSupplier isCancelled) {
        TreeMultiset<Long> repeatedEpochs = TreeMultiset.create();
        long lastEpoch = 0;
        OptionalLong nextEpoch = OptionalLong.of(0);
        // The ledger's length is unknown, and most have one segment.
        for (int count = 1; nextEpoch.isPresent(); count = Math.min(4 * count, MAX_CONCURRENT_READS)) {
            long firstIndex = nextEpoch.getAsLong() / SEGMENT_EPOCH_COUNT;
            Stream<ReadKey> keys = LongStream.range(firstIndex, firstIndex + count)
                    .mapToObj(index -> new ReadKey(ledger.getDirectory(), index));
            for (Segment segment : readInParallel(keys, segments, key -> listSegment(ledger, key), isCancelled)) {
                repeatedEpochs.addAll(segment.repeatedEpochs());
                lastEpoch = Math.max(lastEpoch, segment.lastEpoch());
                nextEpoch = segment.nextEpoch();
            }
        }
        List<Long> epochs = new ArrayList<>();
        if (lastEpoch > committedEpoch && !repeatedEpochs.contains(lastEpoch)) {
            epochs.add(lastEpoch);
        }
        List<Long> skipEpochs = repeatedEpochs.elementSet().stream()
                .filter(epoch -> epoch % Ledger.SKIP_EPOCH_COUNT == 0)
                .toList();
        Map<Long, Long> branchCountsByEpoch = new HashMap<>();
        Streams.forEachPair(
                skipEpochs.stream(),
                readEpochs(ledger, skipEpochs, isCancelled).stream(),
                (epoch, entries) -> branchCountsByEpoch.put(epoch, entries.ancestorCount()));
        for (long epoch : repeatedEpochs.descendingMultiset().elementSet()) {
            long nextSkipEpoch = (epoch / Ledger.SKIP_EPOCH_COUNT + 1) * Ledger.SKIP_EPOCH_COUNT;
            if (repeatedEpochs.count(epoch) > branchCountsByEpoch.getOrDefault(nextSkipEpoch, 1L)) {
                epochs.add(epoch);
            }
        }
        return epochs;
    }

    /** Takes a result from {@code earlierResults} if it is there. */
    private <T> List<T> readInParallel(
            Stream<ReadKey> keys,
            Map<ReadKey, T> earlierResults,
            Function<ReadKey, T> reader,
            BooleanSupplier isCancelled) {
        List<CompletableFuture<T>> results = keys.map(key -> earlierResults.containsKey(key)
                        ? CompletableFuture.completedFuture(earlierResults.get(key))
                        : startRead(() -> reader.apply(key), isCancelled))
                .toList();
        // After a failure, the other reads still count as progress.
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
        return results.stream().map(CompletableFuture::join).toList();
    }

    private <T> CompletableFuture<T> startRead(Supplier<T> read, BooleanSupplier isCancelled) {
        permits.acquireUninterruptibly();
        try {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("The search of the ledgers was cancelled");
            }
            return CompletableFuture.supplyAsync(read, executor).whenComplete((result, error) -> permits.release());
        } catch (RuntimeException notStarted) {
            permits.release();
            throw notStarted;
        }
    }

    private Attempts readAttempts(Ledger ledger, ReadKey key) {
        List<LedgerEntry> entries = ledger.readAttempts(key.index());
        Attempts result = new Attempts(
                entries.stream()
                        .map(entry -> SavedPosition.of(PositionReader.toPosition(entry, ByteString.EMPTY))
                                .selectSlices(slices))
                        .toList(),
                entries.stream()
                        .flatMap(entry -> entry.getPreviousState().getSkipReferencesList().stream()
                                .limit(1))
                        .distinct()
                        .count());
        attempts.put(key, result);
        return result;
    }

    private Segment listSegment(Ledger ledger, ReadKey key) {
        Multiset<Long> epochs = HashMultiset.create();
        long lastEpoch = 0;
        OptionalLong nextEpoch = OptionalLong.empty();
        PrimitiveIterator.OfLong entries = ledger.iterateEpochs(key.index() * SEGMENT_EPOCH_COUNT);
        while (nextEpoch.isEmpty() && entries.hasNext()) {
            long epoch = entries.nextLong();
            if (epoch / SEGMENT_EPOCH_COUNT > key.index()) {
                nextEpoch = OptionalLong.of(epoch);
            } else {
                epochs.add(epoch);
                lastEpoch = epoch;
            }
        }
        Segment segment = new Segment(
                ImmutableMultiset.copyOf(Multisets.filter(epochs, epoch -> epochs.count(epoch) > 1)),
                lastEpoch,
                nextEpoch);
        // The last segment can still grow.
        if (nextEpoch.isPresent()) {
            segments.put(key, segment);
        }
        return segment;
    }
}
