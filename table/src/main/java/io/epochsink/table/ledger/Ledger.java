package io.epochsink.table.ledger;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.v1.AbandonedEpoch;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerFloor;
import io.epochsink.table.v1.StoreState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * One job's ledger directory. An entry's name holds its epoch and digest, so entries of epochs that were never
 * committed lie beside the chain without being part of it.
 */
public final class Ledger {
    private static final int SKIP_BITS = 6;

    /** An entry's first skip reference is its last ancestor at a multiple of this. */
    static final long SKIP_EPOCH_COUNT = 1 << SKIP_BITS;

    private static final int SKIP_LEVELS = 3;
    private static final int NAME_DIGEST_BYTES = 12;
    /** RFC 1952, section 2.3. */
    private static final int GZIP_MTIME_OFFSET = 4;

    private static final String FLOOR_NAME = "floor";
    private static final String ABANDONED_NAME = "abandoned";
    private static final Pattern ENTRY_NAME = Pattern.compile("([0-9]{12})-[0-9a-f]+\\.pb\\.gz");

    private final ObjectStorage storage;
    private final String directory;

    public Ledger(ObjectStorage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    /** Returns the ledger that holds the entry at {@code entryLocation}. */
    public static Ledger openAt(ObjectStorage storage, String entryLocation) {
        return new Ledger(storage, entryLocation.substring(0, entryLocation.lastIndexOf('/') + 1));
    }

    public static EntryReference createReference(long epoch, ByteString digest) {
        return EntryReference.newBuilder().setEpoch(epoch).setDigest(digest).build();
    }

    public static StoreState parseState(Checkpoint checkpoint) {
        return StoredMessages.parseMessage(
                "the store state of epoch " + checkpoint.getEpoch(),
                checkpoint.getStoreState(),
                StoreState.parser(),
                StoreState::getFormatVersion);
    }

    /** Returns the location of the entry of an epoch after 0. */
    public static String getEntryLocation(Checkpoint checkpoint) {
        return getEntryLocation(
                parseState(checkpoint).getDirectory(), createReference(checkpoint.getEpoch(), checkpoint.getDigest()));
    }

    /** Returns the store state after {@code entry}, whose digest is {@code digest}. */
    public static StoreState computeState(LedgerEntry entry, ByteString digest) {
        StoreState.Builder state = entry.getPreviousState().toBuilder();
        EntryReference self = createReference(entry.getEpoch(), digest);
        if (entry.hasDeadLetters()) {
            state.setLastDeadLetters(self);
        }
        int multipleCount = Math.min(SKIP_LEVELS, Long.numberOfTrailingZeros(entry.getEpoch()) / SKIP_BITS);
        for (int level = 0; level < multipleCount; level++) {
            if (level < state.getSkipReferencesCount()) {
                state.setSkipReferences(level, self);
            } else {
                state.addSkipReferences(self);
            }
        }
        return state.build();
    }

    public static byte[] encodeEntry(LedgerEntry entry) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new FastGzipStream(content)) {
            gzip.write(entry.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the ledger entry of epoch " + entry.getEpoch(), e);
        }
        return content.toByteArray();
    }

    /**
     * Returns an encoding of the same entry that has another digest, and thus another location, for each {@code copyIndex}
     * above 0. Only the modification time in the gzip header differs, which no reader uses.
     */
    static byte[] createEntryCopy(byte[] encodedEntry, int copyIndex) {
        return ByteBuffer.wrap(encodedEntry.clone())
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(GZIP_MTIME_OFFSET, copyIndex)
                .array();
    }

    public static ByteString computeDigest(byte[] encodedEntry) {
        return ByteString.copyFrom(Hashing.sha256().hashBytes(encodedEntry).asBytes());
    }

    public String getDirectory() {
        return directory;
    }

    public String getEntryLocation(EntryReference reference) {
        return getEntryLocation(directory, reference);
    }

    /** Returns the epoch in the name of an entry, or nothing if {@code location} is not an entry of this ledger. */
    public OptionalLong parseEpoch(String location) {
        Matcher name = ENTRY_NAME.matcher(location.substring(location.startsWith(directory) ? directory.length() : 0));
        return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }

    /** Throws {@link InvalidJobException} if the entry is missing, and {@link DamagedFileException} if the read does not match its digest. */
    public LedgerEntry readEntry(EntryReference reference) {
        String location = getEntryLocation(reference);
        String description = "the ledger entry of epoch " + reference.getEpoch() + " at " + location;
        byte[] content;
        try {
            content = storage.getObject(location);
        } catch (NotFoundException e) {
            throw new InvalidJobException("Cannot read " + description + ": it is missing");
        }
        if (!computeDigest(content).equals(reference.getDigest())) {
            throw new DamagedFileException(
                    location,
                    content,
                    "the ledger entry of epoch " + reference.getEpoch() + " does not match its digest");
        }
        return decodeEntry(description, content);
    }

    /** Returns the entries of {@code epoch} that match their names, whether they were committed or not. */
    public List<LedgerEntry> readAttempts(long epoch) {
        return List.copyOf(readAttemptsByLocation(epoch).values());
    }

    public Map<String, LedgerEntry> readAttemptsByLocation(long epoch) {
        Map<String, LedgerEntry> entries = new LinkedHashMap<>();
        storage.listObjects(getEntryPrefix(directory, epoch)).forEachRemaining(object -> {
            byte[] content = storage.getObject(object.location());
            if (getEntryLocation(createReference(epoch, computeDigest(content))).equals(object.location())) {
                entries.put(object.location(), decodeEntry(object.location(), content));
            } else if (content.length < object.sizeBytes()) {
                throw new DamagedFileException(object.location(), content, "the response is truncated");
            }
        });
        return entries;
    }

    /** Returns the epochs above {@code epoch} that have an entry, in descending order. */
    public List<Long> listEpochsAbove(long epoch) {
        return Streams.stream(storage.listObjects(directory, getEntryPrefix(directory, epoch + 1)))
                .flatMapToLong(object -> parseEpoch(object.location()).stream())
                .distinct()
                .boxed()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Returns the epoch of each entry from {@code firstEpoch} on, in ascending order. It lists a page only when that is needed. */
    PrimitiveIterator.OfLong iterateEpochs(long firstEpoch) {
        return Streams.stream(storage.listObjects(directory, getEntryPrefix(directory, firstEpoch)))
                .map(object -> parseEpoch(object.location()))
                .filter(OptionalLong::isPresent)
                .mapToLong(OptionalLong::getAsLong)
                .iterator();
    }

    private static LedgerEntry decodeEntry(String description, byte[] content) {
        try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(content))) {
            return StoredMessages.parseMessage(
                    description, ByteString.readFrom(gzip), LedgerEntry.parser(), LedgerEntry::getFormatVersion);
        } catch (IOException e) {
            throw new InvalidJobException("Cannot read " + description + ": " + e.getMessage());
        }
    }

    /** Returns the first epoch whose entry must exist. */
    public long readFloor() {
        String location = directory + FLOOR_NAME;
        byte[] content;
        try {
            content = storage.getObject(location);
        } catch (NotFoundException e) {
            return 1;
        }
        LedgerFloor floor;
        try {
            floor = LedgerFloor.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new DamagedFileException(location, content, e.toString());
        }
        if (floor.getFirstEpoch() == 0 && floor.getFormatVersion() <= StoredMessages.FORMAT_VERSION) {
            throw new DamagedFileException(location, content, "first_epoch is missing");
        }
        return StoredMessages.parseMessage(
                        location, floor.toByteString(), LedgerFloor.parser(), LedgerFloor::getFormatVersion)
                .getFirstEpoch();
    }

    public void writeFloor(long firstEpoch) {
        LedgerFloor floor = LedgerFloor.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setFirstEpoch(firstEpoch)
                .build();
        storage.putObject(directory + FLOOR_NAME, floor.toByteArray());
    }

    /** Replaces the record of an earlier abandoned epoch. */
    public void writeAbandonedEpoch(long epoch, List<Long> closeUnixMillis) {
        AbandonedEpoch abandoned = AbandonedEpoch.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setEpoch(epoch)
                .addAllClosedAtUnixMs(closeUnixMillis)
                .build();
        storage.putObject(directory + ABANDONED_NAME, abandoned.toByteArray());
    }

    /** Returns whether it is proven that {@code entry} was never committed. A missing or damaged record proves nothing. */
    public boolean isAbandoned(LedgerEntry entry) {
        try {
            AbandonedEpoch abandoned = AbandonedEpoch.parseFrom(storage.getObject(directory + ABANDONED_NAME));
            return abandoned.getFormatVersion() <= StoredMessages.FORMAT_VERSION
                    && abandoned.getEpoch() == entry.getEpoch()
                    && abandoned.getClosedAtUnixMsList().contains(entry.getClosedAtUnixMs());
        } catch (NotFoundException | InvalidProtocolBufferException e) {
            return false;
        }
    }

    /** Returns the reference that the chain of {@code start} has at {@code epoch}, in O(log distance) reads. */
    public EntryReference findAncestor(EntryReference start, long epoch) {
        EntryReference reference = start;
        while (reference.getEpoch() > epoch) {
            LedgerEntry entry = readEntry(reference);
            reference = createReference(entry.getEpoch() - 1, entry.getPreviousDigest());
            for (EntryReference skip : entry.getPreviousState().getSkipReferencesList()) {
                if (skip.getEpoch() >= epoch) {
                    reference = skip;
                }
            }
        }
        return reference;
    }

    private static String getEntryPrefix(String directory, long epoch) {
        return directory + Strings.padStart(Long.toString(epoch), 12, '0') + "-";
    }

    private static String getEntryLocation(String directory, EntryReference reference) {
        return getEntryPrefix(directory, reference.getEpoch())
                + HexFormat.of().formatHex(reference.getDigest().toByteArray(), 0, NAME_DIGEST_BYTES)
                + ".pb.gz";
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(ByteArrayOutputStream output) throws IOException {
            super(output, 8192);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
