package io.epochsink.writer.log;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A disk whose files a test can inspect, damage and restore. */
public final class MemoryLogDisk implements LogDisk {
    public final NavigableMap<String, byte[]> files = new TreeMap<>();
    /** An append beyond this total is cut short and fails. */
    public long capacityBytes = Long.MAX_VALUE;

    public int syncCount;
    Runnable beforeAppend = () -> {};
    Runnable beforeDelete = () -> {};

    public long getUsedBytes() {
        return files.values().stream().mapToLong(bytes -> bytes.length).sum();
    }

    public MemoryLogDisk copy() {
        MemoryLogDisk copy = new MemoryLogDisk();
        files.forEach((name, bytes) -> copy.files.put(name, bytes.clone()));
        return copy;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void append(String name, byte[] bytes, int start, int length) throws IOException {
        beforeAppend.run();
        int writtenLength = (int) Math.max(0, Math.min(length, capacityBytes - getUsedBytes()));
        byte[] previous = files.getOrDefault(name, new byte[0]);
        byte[] content = Arrays.copyOf(previous, previous.length + writtenLength);
        System.arraycopy(bytes, start, content, previous.length, writtenLength);
        files.put(name, content);
        if (writtenLength < length) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public FileReader openFile(String name) throws IOException {
        return new MemoryFileReader(files, name);
    }

    @Override
    public void delete(String name) {
        beforeDelete.run();
        files.remove(name);
    }

    @Override
    public void sync() {
        syncCount++;
    }

    @Override
    public void close() {}
}
