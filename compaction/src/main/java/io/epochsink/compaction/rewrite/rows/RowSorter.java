package io.epochsink.compaction.rewrite.rows;

import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import io.epochsink.storage.ByteSink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalReader;
import org.apache.iceberg.avro.InternalWriter;

/**
 * A stable external merge sort. Each row is held as one array, which the garbage collector need not trace: its sort key,
 * its index in the input, its Avro encoding, and the offset of that encoding.
 */
final class RowSorter implements Closeable {
    /** An array's header and padding, and the references to it during a sort. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final int MAX_MERGED_RUN_COUNT = 256;

    private final long maxBufferedBytes;
    private final SortKeyEncoder keyEncoder;
    private final InternalWriter<StructLike> rowEncoder;
    private final InternalReader<StructLike> rowDecoder;
    private final ByteSink scratch = new ByteSink(0);
    private final BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(scratch, null);
    private final List<byte[]> entries = new ArrayList<>();
    private final Deque<SpillFile> spillFiles = new ArrayDeque<>();
    private final Closer closer = Closer.create();
    private long bufferedBytes;
    private long maxEntryBytes;
    private long rowCount;

    RowSorter(Schema schema, SortOrder order, long maxBufferedBytes) {
        this.maxBufferedBytes = maxBufferedBytes;
        keyEncoder = new SortKeyEncoder(schema, order);
        org.apache.avro.Schema avroSchema = AvroSchemaUtil.convert(schema, "row");
        rowEncoder = InternalWriter.create(avroSchema);
        rowDecoder = InternalReader.create(schema);
        rowDecoder.setSchema(avroSchema);
    }

    /** Returns the size of the row's entry in bytes. */
    int addRow(StructLike row) throws IOException {
        scratch.truncate(0);
        keyEncoder.encodeKey(row, scratch);
        scratch.writeLong(Long.reverseBytes(rowCount++));
        int rowOffset = scratch.getSize();
        rowEncoder.write(row, encoder);
        scratch.writeInt(Integer.reverseBytes(rowOffset));
        entries.add(scratch.toByteArray());
        int entryBytes = scratch.getSize() + ENTRY_OVERHEAD_BYTES;
        maxEntryBytes = Math.max(maxEntryBytes, entryBytes);
        bufferedBytes += entryBytes;
        if (bufferedBytes >= maxBufferedBytes) {
            spillEntries();
        }
        return entryBytes;
    }

    /** Call it once, after the last row was added. */
    void writeSortedRows(RollingWriter writer) throws IOException {
        // A merge holds one entry of each run, so large rows take several passes.
        int maxRunCount =
                (int) Longs.constrainToRange(maxBufferedBytes / Math.max(1, maxEntryBytes), 2, MAX_MERGED_RUN_COUNT);
        if (bufferedBytes + spillFiles.size() * maxEntryBytes > maxBufferedBytes) {
            spillEntries();
        }
        while (spillFiles.size() > maxRunCount) {
            List<SpillFile> merged = Stream.generate(spillFiles::remove)
                    .limit(Math.min(maxRunCount, spillFiles.size() - maxRunCount + 1))
                    .toList();
            writeRun(mergeRuns(merged, List.of()));
            for (SpillFile file : merged) {
                file.close();
            }
        }
        entries.sort(Arrays::compareUnsigned);
        Iterator<byte[]> sorted = mergeRuns(spillFiles, entries);
        BinaryDecoder decoder = null;
        while (sorted.hasNext()) {
            byte[] entry = sorted.next();
            int rowEnd = entry.length - Integer.BYTES;
            int rowOffset = ByteBuffer.wrap(entry).getInt(rowEnd);
            decoder = DecoderFactory.get().binaryDecoder(entry, rowOffset, rowEnd - rowOffset, decoder);
            writer.writeRow(rowDecoder.read(null, decoder));
        }
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private void spillEntries() throws IOException {
        entries.sort(Arrays::compareUnsigned);
        writeRun(entries.iterator());
        entries.clear();
        bufferedBytes = 0;
    }

    private void writeRun(Iterator<byte[]> sorted) throws IOException {
        SpillFile file = closer.register(new SpillFile());
        spillFiles.add(file);
        file.writeEntries(sorted);
    }

    private static Iterator<byte[]> mergeRuns(Collection<SpillFile> files, List<byte[]> sortedEntries)
            throws IOException {
        List<Iterator<byte[]>> runs = new ArrayList<>(List.of(sortedEntries.iterator()));
        for (SpillFile file : files) {
            runs.add(file.readEntries());
        }
        return Iterators.mergeSorted(runs, Arrays::compareUnsigned);
    }
}
