package io.epochsink.simulation.writer;

import com.google.common.primitives.Bytes;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.writer.log.LogDisk;
import io.epochsink.writer.log.MemoryFileReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One writer's log directory, which survives its process. File contents are immutable, so a copy is a backup. */
public final class SimulatedDisk implements LogDisk {
    private final Scheduler scheduler;
    private Map<String, byte[]> files = new TreeMap<>();
    private Map<String, byte[]> syncedFiles = Map.of();
    private Map<String, byte[]> backup = Map.of();
    private boolean full;

    public SimulatedDisk(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public boolean isFull() {
        return full;
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    /** Each file keeps any length from its synced one on, and a file that was deleted since the sync may be back. */
    public void losePower() {
        files.replaceAll((name, content) -> {
            int syncedLength = Math.min(content.length, syncedFiles.getOrDefault(name, new byte[0]).length);
            return Arrays.copyOf(content, scheduler.getRandom().nextInt(syncedLength, content.length + 1));
        });
        syncedFiles.forEach((name, content) -> {
            if (scheduler.drawChance(0.5)) {
                files.putIfAbsent(name, content);
            }
        });
    }

    public void erase() {
        files.clear();
    }

    public void takeBackup() {
        backup = new TreeMap<>(files);
    }

    public void restoreBackup() {
        files = new TreeMap<>(backup);
    }

    public void flipBit() {
        if (!files.isEmpty()) {
            files.computeIfPresent(scheduler.drawElement(listFiles()), (name, content) -> {
                byte[] damaged = content.clone();
                if (damaged.length > 0) {
                    damaged[scheduler.getRandom().nextInt(damaged.length)] ^=
                            (byte) (1 << scheduler.getRandom().nextInt(Byte.SIZE));
                }
                return damaged;
            });
        }
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void append(String name, byte[] bytes, int start, int length) throws IOException {
        int writtenLength = full ? scheduler.getRandom().nextInt(length + 1) : length;
        files.merge(name, Arrays.copyOfRange(bytes, start, start + writtenLength), Bytes::concat);
        if (full) {
            throw new IOException("No space left on the simulated disk");
        }
    }

    @Override
    public FileReader openFile(String name) throws IOException {
        return new MemoryFileReader(files, name);
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    @Override
    public void sync() {
        syncedFiles = new TreeMap<>(files);
    }

    @Override
    public void close() {}
}
