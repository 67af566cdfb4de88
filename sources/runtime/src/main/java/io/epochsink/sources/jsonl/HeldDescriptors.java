package io.epochsink.sources.jsonl;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Opens and limits the descriptors that the {@link RemovalCheck}s of a process hold. It is thread-safe. */
final class HeldDescriptors {
    /** A network file system can answer with a cached size for a file that another machine has extended and deleted. */
    private static final Set<String> LOCAL_FILE_SYSTEMS =
            Set.of("apfs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs");

    /** A descriptor takes a few hundred bytes, so they fill about 1% of the heap. */
    private static final int HEAP_BYTES_PER_DESCRIPTOR = 32 << 10;

    private final Semaphore permits;

    /** Three quarters of the process's limit are left to connections, logs and reads. */
    HeldDescriptors() {
        long processLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : 0;
        permits = new Semaphore(
                (int) Math.min(processLimit / 4, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DESCRIPTOR));
    }

    /**
     * Returns null at the limit, or if the file system is not local. The caller closes any other result, and calls {@link
     * #releasePermit}.
     *
     * @throws IOException if {@code path} no longer names the inode of {@code version}
     */
    @Nullable
    FileChannel tryOpen(Path path, FileVersion version) throws IOException {
        if (!permits.tryAcquire()) {
            return null;
        }
        FileChannel descriptor = null;
        try {
            descriptor = isLocal(path) ? openInode(path, version) : null;
            return descriptor;
        } finally {
            if (descriptor == null) {
                permits.release();
            }
        }
    }

    void releasePermit() {
        permits.release();
    }

    private static FileChannel openInode(Path path, FileVersion version) throws IOException {
        FileChannel descriptor = FileChannel.open(path);
        try {
            if (!Objects.equals(FileVersion.readVersion(path).key(), version.key())) {
                throw new IOException("it was replaced during a read");
            }
            return descriptor;
        } catch (IOException e) {
            descriptor.close();
            throw e;
        }
    }

    private static boolean isLocal(Path path) throws NoSuchFileException {
        try {
            return LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(path).type());
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException e) {
            // A container can lack the mount table.
            return false;
        }
    }
}
