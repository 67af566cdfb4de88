package io.epochsink.table.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.StoreState;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger with the retained epochs 5,000 to 44,999, of which 9,599 and 9,600 end an abandoned branch. */
class BranchEndReaderTest {
    private static final String DIRECTORY = "s3://lake/ledger/";
    private static final long LAST_EPOCH = 44_999;

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    /** The first epoch of each listing of a range of epochs. */
    private final List<Long> listedEpochs = new CopyOnWriteArrayList<>();

    private volatile Consumer<Long> beforeListing = epoch -> {};
    private final Ledger ledger = new Ledger(createStorage(), DIRECTORY);
    private final BranchEndReader reader = new BranchEndReader(executor, Set.of());

    @BeforeEach
    void storeEntries() {
        LongStream.rangeClosed(5_000, LAST_EPOCH)
                .forEach(epoch -> objects.put("%s%012d-0.pb.gz".formatted(DIRECTORY, epoch), new byte[0]));
        objects.remove(objects.lastKey());
        for (long epoch : List.of(9_599L, 9_600L, LAST_EPOCH)) {
            byte[] content = Ledger.encodeEntry(
                    LedgerEntry.newBuilder().setFormatVersion(1).setEpoch(epoch).build());
            storeEntry(epoch, content);
        }
    }

    @AfterEach
    void stopThreads() {
        executor.shutdownNow();
    }

    @Test
    void findsTheLastEpochOnlyIfItIsUncommitted() {
        assertThat(readEpochs(LAST_EPOCH - 1)).containsExactly(LAST_EPOCH, 9_600L, 9_599L);
        assertThat(readEpochs(LAST_EPOCH)).containsExactly(9_600L, 9_599L);
    }

    @Test
    void listsRangesInParallel() {
        CountDownLatch startedListings = new CountDownLatch(16);
        beforeListing = epoch -> {
            if (epoch > 26_000) {
                startedListings.countDown();
                assertThat(Uninterruptibles.awaitUninterruptibly(startedListings, 1, TimeUnit.MINUTES))
                        .isTrue();
            }
        };

        assertThat(readEpochs(LAST_EPOCH)).containsExactly(9_600L, 9_599L);
        assertThat(startedListings.getCount()).isZero();
    }

    @Test
    void repetitionListsNoCompleteRangeAgain() {
        AtomicBoolean hasFailed = new AtomicBoolean();
        beforeListing = epoch -> {
            if (epoch > 30_000 && epoch < 40_000 && !hasFailed.getAndSet(true)) {
                throw new IllegalStateException("injected error");
            }
        };
        assertThatThrownBy(() -> readEpochs(LAST_EPOCH)).hasMessageContaining("injected error");
        listedEpochs.clear();

        assertThat(readEpochs(LAST_EPOCH)).containsExactly(9_600L, 9_599L);
        assertThat(listedEpochs).filteredOn(epoch -> epoch < 44_000).hasSize(1);
    }

    @Test
    void cancellationEndsTheListing() {
        assertThatThrownBy(() -> reader.readBranchEnds(ledger, LAST_EPOCH, () -> !listedEpochs.isEmpty()))
                .isInstanceOf(CancellationException.class);

        assertThat(listedEpochs).hasSize(1);
    }

    /** The abandoned branch has the epochs 1 to 300, and each later epoch of the chain has a copy. */
    @Test
    void longBranchIsReadOnlyNearItsEndsAlthoughNoEntryCountFallsThere() {
        objects.clear();
        storeBranch("abandoned", 300, 0);
        storeBranch("committed", 340, 301);

        assertThat(readEpochs(340)).contains(300L).noneMatch(epoch -> epoch >= 64 && epoch < 256);
    }

    /** {@code firstCopiedEpoch} is 0 for a branch without copies. */
    private void storeBranch(String name, long lastEpoch, long firstCopiedEpoch) {
        StoreState state = StoreState.getDefaultInstance();
        for (long epoch = 1; epoch <= lastEpoch; epoch++) {
            LedgerEntry entry = LedgerEntry.newBuilder()
                    .setFormatVersion(1)
                    .setClusterUuid(name)
                    .setEpoch(epoch)
                    .setPreviousState(state)
                    .build();
            byte[] content = Ledger.encodeEntry(entry);
            storeEntry(epoch, content);
            if (firstCopiedEpoch > 0 && epoch >= firstCopiedEpoch) {
                storeEntry(epoch, Ledger.createEntryCopy(content, 1));
            }
            state = Ledger.computeState(entry, Ledger.computeDigest(content));
        }
    }

    private void storeEntry(long epoch, byte[] content) {
        objects.put(ledger.getEntryLocation(Ledger.createReference(epoch, Ledger.computeDigest(content))), content);
    }

    private List<Long> readEpochs(long committedEpoch) {
        return reader.readBranchEnds(ledger, committedEpoch, () -> false).stream()
                .map(SavedPosition::epoch)
                .toList();
    }

    private ObjectStorage createStorage() {
        return Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
            String location = (String) arguments[0];
            if (method.getName().equals("getObject")) {
                return objects.get(location);
            }
            if (arguments.length == 1) {
                return listObjects(location, location + "~");
            }
            String startAfter = (String) arguments[1];
            long epoch = Long.parseLong(startAfter.substring(DIRECTORY.length(), startAfter.length() - 1));
            listedEpochs.add(epoch);
            beforeListing.accept(epoch);
            return listObjects(startAfter, location + "~");
        });
    }

    private Iterator<StoredObject> listObjects(String startAfter, String end) {
        return Iterators.transform(
                objects.subMap(startAfter, end).entrySet().iterator(),
                object -> new StoredObject(object.getKey(), object.getValue().length, Instant.EPOCH));
    }
}
