package io.epochsink.writer.log;

import java.io.EOFException;
import java.io.IOException;
import java.util.Map;

/** An open file of a {@link LogDisk} that keeps its files in memory, as the simulation's does. */
public final class MemoryFileReader implements LogDisk.FileReader {
    private final String name;
    private final Map<String, byte[]> files;
    private byte[] content;

    public MemoryFileReader(Map<String, byte[]> files, String name) throws IOException {
        byte[] found = files.get(name);
        if (found == null) {
            throw new IOException("No file is named " + name);
        }
        this.files = files;
        this.name = name;
        content = found;
    }

    @Override
    public long getSize() {
        return content.length;
    }

    @Override
    public void readFully(long position, byte[] target, int length) throws IOException {
        // An open file shows later appends, and stays readable after its deletion.
        content = files.getOrDefault(name, content);
        if (position + length > content.length) {
            throw new EOFException(name);
        }
        System.arraycopy(content, (int) position, target, 0, length);
    }

    @Override
    public void close() {}
}
