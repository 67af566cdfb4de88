package io.epochsink.parquet;

import io.epochsink.storage.ObjectStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Reads the pages of a file that {@link ParquetFileWriter} wrote, and verifies their checksums. */
final class ParquetInput {
    /** A larger file is read one row group at a time. */
    static final int MAX_WHOLE_READ_BYTES = 8 << 20;

    private static final int TRAILER_BYTES = 8;

    private final ObjectStorage storage;
    private final ParquetMerger.Input input;
    /** The whole file if it is small, and otherwise empty. */
    private final byte[] content;

    private final FileMetaData footer;

    ParquetInput(ObjectStorage storage, ParquetMerger.Input input) throws IOException {
        this.storage = storage;
        this.input = input;
        long size = input.sizeBytes();
        content = size <= MAX_WHOLE_READ_BYTES ? storage.getObject(input.location()) : new byte[0];
        if (size <= MAX_WHOLE_READ_BYTES && content.length != size) {
            throw new IOException("it has " + content.length + " bytes, but " + size + " were expected");
        }
        int footerBytes = PhysicalType.wrapBytes(readRange(size - TRAILER_BYTES, TRAILER_BYTES))
                .getInt();
        footer = Util.readFileMetaData(
                new ByteArrayInputStream(readRange(size - TRAILER_BYTES - footerBytes, footerBytes)));
        if (!ParquetFileWriter.CREATED_BY.equals(footer.getCreated_by())) {
            throw new ForeignFileException(input.location(), footer.getCreated_by());
        }
        long rowCount =
                footer.getRow_groups().stream().mapToLong(RowGroup::getNum_rows).sum();
        if (rowCount != input.rowCount()) {
            throw new IOException("it has " + rowCount + " rows, but " + input.rowCount() + " were expected");
        }
    }

    FileMetaData getFooter() {
        return footer;
    }

    String getSchemaJson() throws IOException {
        for (KeyValue entry : footer.getKey_value_metadata()) {
            if (entry.getKey().equals(ParquetFileWriter.SCHEMA_KEY)) {
                return entry.getValue();
            }
        }
        throw new IOException("its footer has no " + ParquetFileWriter.SCHEMA_KEY);
    }

    /** {@code layout} and {@code writer} must have this file's schema. */
    void copyRowGroup(RowGroup rowGroup, ParquetLayout layout, ParquetFileWriter writer) throws IOException {
        NestedLevels previousLevels = null;
        byte[] bytes = readRange(rowGroup.getFile_offset(), rowGroup.getTotal_compressed_size());
        for (int columnIndex = 0; columnIndex < rowGroup.getColumnsSize(); columnIndex++) {
            ColumnMetaData chunk = rowGroup.getColumns().get(columnIndex).getMeta_data();
            int offset = Math.toIntExact(chunk.getData_page_offset() - rowGroup.getFile_offset());
            int end = Math.toIntExact(offset + chunk.getTotal_compressed_size());
            long entryCount = 0;
            ChunkValidator validator = new ChunkValidator(layout.getColumns().get(columnIndex));
            while (offset < end) {
                ByteArrayInputStream stream = new ByteArrayInputStream(bytes, offset, end - offset);
                PageHeader header = Util.readPageHeader(stream);
                int pageStart = end - stream.available();
                checkPage(header, bytes, pageStart);
                byte[] page = PageCodec.decompressPage(
                        chunk.getCodec(),
                        bytes,
                        pageStart,
                        header.getCompressed_page_size(),
                        header.getUncompressed_page_size());
                validator.checkPage(page, header.getData_page_header().getNum_values());
                writer.appendPage(
                        columnIndex, page, header.getData_page_header().getNum_values(), rowGroup.getTotal_byte_size());
                entryCount += header.getData_page_header().getNum_values();
                offset = pageStart + header.getCompressed_page_size();
            }
            if (entryCount != chunk.getNum_values()) {
                throw new IOException("the pages of column " + chunk.getPath_in_schema() + " have " + entryCount
                        + " values, but the footer says " + chunk.getNum_values());
            }
            previousLevels = validator.finishChunk(rowGroup.getNum_rows(), previousLevels);
        }
        writer.finishRows(rowGroup.getNum_rows());
    }

    private static void checkPage(PageHeader header, byte[] bytes, int pageStart) throws IOException {
        if (!header.isSetData_page_header() || header.getData_page_header().getEncoding() != Encoding.PLAIN) {
            throw new IOException("it has a page that is not a plain-encoded data page");
        }
        CRC32 checksum = new CRC32();
        checksum.update(bytes, pageStart, header.getCompressed_page_size());
        if ((int) checksum.getValue() != header.getCrc()) {
            throw new IOException("a page does not match its checksum");
        }
    }

    private byte[] readRange(long offset, long length) throws IOException {
        if (offset < 0 || length <= 0 || offset + length > input.sizeBytes()) {
            throw new IOException("it is not a Parquet file: it refers to " + length + " bytes at offset " + offset);
        }
        return content.length > 0
                ? Arrays.copyOfRange(content, (int) offset, (int) (offset + length))
                : storage.getRange(input.location(), offset, Math.toIntExact(length));
    }
}
