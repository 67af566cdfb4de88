package io.epochsink.compaction.rewrite;

import java.util.List;
import org.apache.iceberg.DataFile;

/**
 * A data file of a task's input.
 *
 * @param file without column statistics
 * @param weightBytes see {@link FileGrouper#computeWeightBytes}
 */
record LiveFile(DataFile file, Encoding encoding, long weightBytes) {
    enum Encoding {
        /** A staged file, or a concatenation of staged files. */
        PLAIN,
        /** It needs no rewrite for its encoding. */
        FINAL,
        /** Another client's file. It is never rewritten, because it may depend on a name mapping or on partition values. */
        FOREIGN
    }

    long getSizeBytes() {
        return file.fileSizeInBytes();
    }

    long getDataSequenceNumber() {
        return file.dataSequenceNumber();
    }

    boolean isPlain() {
        return encoding == Encoding.PLAIN;
    }

    static long sumBytes(List<LiveFile> files) {
        return files.stream().mapToLong(LiveFile::getSizeBytes).sum();
    }
}
