package io.epochsink.parquet;

import io.epochsink.protocol.v1.InlineRows;
import java.util.ArrayList;
import java.util.List;

/** Encodes the {@link InlineRows} of one partition as one file. Row groups are copied, and all row blocks follow them. */
public final class InlineFileWriter {
    private final ParquetLayout layout;
    private final ParquetFileWriter writer;
    private final List<RowBlock> blocks = new ArrayList<>();

    public InlineFileWriter(ParquetLayout layout) {
        this.layout = layout;
        writer = new ParquetFileWriter(layout);
    }

    /** Throws {@link IllegalArgumentException} if {@code rows} is malformed. */
    public void addRows(InlineRows rows) {
        if (rows.hasRowGroupChecksum()) {
            writer.writeRowGroup(RowGroupCodec.decodeRowGroup(rows, layout), rows.getRowCount());
        } else {
            blocks.addAll(RowBlockCodec.decodeBlocks(rows, layout));
        }
    }

    /** Completes the file. The writer cannot be used afterwards. */
    public EncodedFile finishFile() {
        writer.writeBlocks(blocks);
        blocks.clear();
        return writer.finishFile();
    }
}
