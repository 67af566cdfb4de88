package io.epochsink.writer.log;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The files of one writer's log. An implementation is thread-safe. */
public interface LogDisk {
    /** Returns the names of all files, in any order. */
    List<String> listFiles() throws IOException;

    /** Appends to a file, and creates it if it is missing. After a failure, any prefix may have been written. */
    void append(String name, byte[] bytes, int start, int length) throws IOException;

    FileReader openFile(String name) throws IOException;

    /** Deletes a file, if it exists. */
    void delete(String name) throws IOException;

    /** Makes earlier appends durable. It does not block the other methods. */
    void sync() throws IOException;

    /** Releases file handles. */
    void close();

    /** An open file, used by one thread at a time. */
    interface FileReader extends Closeable {
        long getSize() throws IOException;

        /** Fills the first {@code length} bytes of {@code target} from {@code position}, or throws. */
        void readFully(long position, byte[] target, int length) throws IOException;
    }
}
