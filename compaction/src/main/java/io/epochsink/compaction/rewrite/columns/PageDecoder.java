package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.ColumnEntries;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.io.api.Binary;

/** Decodes the pages of one column chunk, of either version and any encoding. */
final class PageDecoder {
    /** The levels and offsets that a {@link ColumnVector} has for each entry. */
    private static final long FLAT_ENTRY_BYTES = 1 + Integer.BYTES;

    private static final long REPEATED_ENTRY_BYTES = 3 * FLAT_ENTRY_BYTES;

    private final ParquetColumn column;
    private final PageReader pages;
    private final ColumnVector dictionary;
    private final DecodingMemory memory;
    /** The last row of the previous page of a repeated column, which the next page may continue. */
    private final ColumnVector openRow;

    private long remainingEntryCount;
    private long reservedPageBytes;

    /** The caller releases what the dictionary and the last page have reserved of {@code memory}. */
    PageDecoder(ParquetColumn column, PageReader pages, DecodingMemory memory) throws IOException {
        this.memory = memory;
        this.column = column;
        this.pages = pages;
        openRow = new ColumnVector(column);
        remainingEntryCount = pages.getTotalValueCount();
        dictionary = new ColumnVector(new ColumnEntries.Shape(column.getValueWidth(), false, 0, 0));
        DictionaryPage page = pages.readDictionaryPage();
        if (page != null) {
            memory.reserveBytes(page.getBytes().size());
            memory.reserveBytes(FLAT_ENTRY_BYTES * page.getDictionarySize());
            page.getBytes().writeAllTo(dictionary.values);
            dictionary.definitionLevels.writeRepeated(0, page.getDictionarySize());
            dictionary.indexRows();
        }
    }

    /** Replaces the rows of {@code target} by the next ones: those that are known to be complete after another page. */
    void readPage(ColumnVector target) throws IOException {
        memory.releaseBytes(reservedPageBytes);
        long otherBytes = memory.getReservedBytes();
        target.clearRows();
        if (openRow.getRowCount() > 0) {
            memory.reserveBytes(openRow.getSizeBytes());
            target.appendRange(openRow, 0, 1);
            openRow.clearRows();
        }
        do {
            appendPage(target);
        } while (mayContinueLastRow() && target.getRowCount() < 2);
        if (mayContinueLastRow()) {
            target.moveLastRow(openRow);
            memory.reserveBytes(openRow.getSizeBytes());
        }
        reservedPageBytes = memory.getReservedBytes() - otherBytes;
    }

    private boolean mayContinueLastRow() {
        return openRow.isRepeated && remainingEntryCount > 0;
    }

    private void appendPage(ColumnVector target) throws IOException {
        DataPage page = pages.readPage();
        if (page instanceof DataPageV1 first) {
            checkLevelEncoding(first.getRlEncoding(), target.shape.maxRepetitionLevel());
            checkLevelEncoding(first.getDlEncoding(), target.shape.maxDefinitionLevel());
            decodePage(first.getBytes(), page.getValueCount(), first.getValueEncoding(), target);
        } else if (page instanceof DataPageV2 second) {
            BytesInput content = BytesInput.concat(
                    prefixLength(second.getRepetitionLevels()),
                    prefixLength(second.getDefinitionLevels()),
                    second.getData());
            decodePage(content, page.getValueCount(), second.getDataEncoding(), target);
        } else {
            throw new ParquetDecodingException("column " + column.descriptor() + " has fewer rows than its row group");
        }
        remainingEntryCount -= page.getValueCount();
    }

    /** Some readers obey the declared encoding, and others assume RLE. parquet-java declares BIT_PACKED for absent levels. */
    @SuppressWarnings("deprecation")
    private void checkLevelEncoding(Encoding encoding, int maxLevel) {
        if (encoding != Encoding.RLE && (maxLevel > 0 || encoding != Encoding.BIT_PACKED)) {
            throw new ParquetDecodingException("a page of column %s declares the level encoding %s, expected RLE"
                    .formatted(column.getName(), encoding));
        }
    }

    /** Copies {@code bytes} only if they are not contiguous. */
    static ByteBuffer toBuffer(BytesInput bytes) throws IOException {
        return bytes.toInputStream().slice((int) bytes.size()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Consumes the next page, and returns whether there was one. */
    boolean skipPage() {
        return pages.readPage() != null;
    }

    /** Converts the levels of a version 2 page to the layout of version 1. */
    private static BytesInput prefixLength(BytesInput levels) {
        return levels.size() == 0 ? levels : BytesInput.concat(BytesInput.fromInt((int) levels.size()), levels);
    }

    private void decodePage(BytesInput content, int entryCount, Encoding encoding, ColumnVector target)
            throws IOException {
        memory.reserveBytes(content.size());
        memory.reserveBytes(entryCount * (target.isRepeated ? REPEATED_ENTRY_BYTES : FLAT_ENTRY_BYTES));
        ByteBuffer source = toBuffer(content);
        int firstEntry = target.getEntryCount();
        target.decodeLevels(source, entryCount);
        if (encoding == Encoding.PLAIN) {
            memory.reserveBytes(target.shape.isBoolean() ? entryCount : 0);
            target.decodePlainValues(source, entryCount);
        } else {
            decodeValues(source, target.countValues(firstEntry), encoding, target.values);
        }
        target.indexRows();
    }

    private void decodeValues(ByteBuffer source, int valueCount, Encoding encoding, ByteSink target)
            throws IOException {
        if (valueCount == 0) {
            return;
        }
        ValueReaderBuffers.reserveBuffers(encoding, source, valueCount, memory);
        memory.reserveBytes((long) valueCount * dictionary.valueWidth);
        if (encoding.usesDictionary()) {
            int bitWidth = source.get();
            var ids = new RunLengthBitPackingHybridDecoder(bitWidth, ByteBufferInputStream.wrap(source));
            for (int index = 0; index < valueCount; index++) {
                int id = Objects.checkIndex(ids.readInt(), dictionary.getRowCount());
                int start = dictionary.getValueOffset(id);
                int length = dictionary.getValueOffset(id + 1) - start;
                if (dictionary.valueWidth == 0) {
                    memory.reserveBytes(length);
                }
                target.write(dictionary.values.getArray(), start, length);
            }
        } else {
            ValuesReader reader = encoding.getValuesReader(column.descriptor(), ValuesType.VALUES);
            reader.initFromPage(valueCount, ByteBufferInputStream.wrap(source));
            for (int index = 0; index < valueCount; index++) {
                copyValue(reader, target);
            }
        }
    }

    private void copyValue(ValuesReader reader, ByteSink target) throws IOException {
        switch (column.getTypeName()) {
            case BOOLEAN -> target.write(reader.readBoolean() ? 1 : 0);
            case INT32 -> target.writeInt(reader.readInteger());
            case INT64 -> target.writeLong(reader.readLong());
            case FLOAT -> target.writeInt(Float.floatToRawIntBits(reader.readFloat()));
            case DOUBLE -> target.writeLong(Double.doubleToRawLongBits(reader.readDouble()));
            default -> {
                Binary value = reader.readBytes();
                if (dictionary.valueWidth == 0) {
                    memory.reserveBytes((long) Integer.BYTES + value.length());
                    target.writeInt(value.length());
                }
                value.writeTo(target);
            }
        }
    }
}
