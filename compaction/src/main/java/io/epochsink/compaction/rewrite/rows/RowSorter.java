package io.epochsink.compaction.rewrite.rows;

import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import io.epochsink.storage.ByteSink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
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

    private final long maxBufferedBytes;
    private final SortKeyEncoder keyEncoder;
    private final InternalWriter<StructLike> rowEncoder;
    private final InternalReader<StructLike> rowDecoder;
    private final ByteSink scratch = new ByteSink(0);
    private final BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(scratch, null);
    private final List<byte[]> entries = new ArrayList<>();
    private final List<SpillFile> spillFiles = new ArrayList<>();
    private final Closer closer = Closer.create();
    private long bufferedBytes;
    private long rowCount;

    RowSorter(Schema schema, SortOrder order, long maxBufferedBytes) {
        this.maxBufferedBytes = maxBufferedBytes;
        keyEncoder = new SortKeyEncoder(schema, order);
        org.apache.avro.Schema avroSchema = AvroSchemaUtil.convert(schema, "row");
        rowEncoder = InternalWriter.create(avroSchema);
        rowDecoder = InternalReader.create(schema);
        rowDecoder.setSchema(avroSchema);
    }

    void addRow(StructLike row) throws IOException {
        scratch.truncate(0);
        keyEncoder.encodeKey(row, scratch);
        scratch.writeLong(Long.reverseBytes(rowCount++));
        int rowOffset = scratch.getSize();
        rowEncoder.write(row, encoder);
        scratch.writeInt(Integer.reverseBytes(rowOffset));
        entries.add(scratch.toByteArray());
        bufferedBytes += scratch.getSize() + ENTRY_OVERHEAD_BYTES;
        if (bufferedBytes >= maxBufferedBytes) {
            spillEntries();
        }
    }

    /** Call it once, after the last row was added. */
    void writeSortedRows(RollingWriter writer) throws IOException {
        entries.sort(Arrays::compareUnsigned);
        List<Iterator<byte[]>> runs = new ArrayList<>(List.of(entries.iterator()));
        for (SpillFile file : spillFiles) {
            runs.add(file.readEntries());
        }
        Iterator<byte[]> sorted = Iterators.mergeSorted(runs, Arrays::compareUnsigned);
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
        SpillFile file = closer.register(new SpillFile());
        spillFiles.add(file);
        file.writeEntries(entries);
        entries.clear();
        bufferedBytes = 0;
    }
}
