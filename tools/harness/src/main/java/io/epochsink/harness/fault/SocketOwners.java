package io.epochsink.harness.fault;

import com.google.common.base.Splitter;
import io.epochsink.harness.cluster.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds which of a cluster's processes opened a loopback connection, through Linux's /proc. */
final class SocketOwners {
    private static final List<Path> SOCKET_TABLES = List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    private SocketOwners() {}

    static void checkSupported() {
        if (SOCKET_TABLES.stream().noneMatch(Files::isReadable)) {
            throw new IllegalStateException("Network faults need Linux: none of " + SOCKET_TABLES + " is readable");
        }
    }

    static Optional<ClusterProcess> findOwner(int clientPort, int serverPort, List<ClusterProcess> processes) {
        return SOCKET_TABLES.stream()
                .filter(Files::isReadable)
                .flatMap(table -> findInode(table, clientPort, serverPort).stream())
                .findFirst()
                .flatMap(inode -> processes.stream()
                        .filter(process -> hasSocket(process, Path.of("socket:[" + inode + "]")))
                        .findFirst());
    }

    private static Optional<String> findInode(Path table, int clientPort, int serverPort) {
        String localSuffix = ":%04X".formatted(clientPort);
        String remoteSuffix = ":%04X".formatted(serverPort);
        try (Stream<String> lines = Files.lines(table)) {
            return lines.filter(line -> line.contains(localSuffix))
                    .map(line -> Splitter.on(' ').omitEmptyStrings().splitToList(line))
                    .filter(columns -> columns.get(LOCAL_ADDRESS_COLUMN).endsWith(localSuffix)
                            && columns.get(REMOTE_ADDRESS_COLUMN).endsWith(remoteSuffix))
                    .map(columns -> columns.get(INODE_COLUMN))
                    .findFirst();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + table, e);
        }
    }

    private static boolean hasSocket(ClusterProcess process, Path socket) {
        Optional<ProcessHandle> handle = process.findHandle();
        if (handle.isEmpty()) {
            return false;
        }
        try (DirectoryStream<Path> matches = Files.newDirectoryStream(
                Path.of("/proc", Long.toString(handle.get().pid()), "fd"), link -> isLinkTo(link, socket))) {
            return matches.iterator().hasNext();
        } catch (IOException | DirectoryIteratorException e) {
            // The process has exited.
            return false;
        }
    }

    private static boolean isLinkTo(Path link, Path target) {
        try {
            return Files.readSymbolicLink(link).equals(target);
        } catch (IOException e) {
            // The descriptor has been closed.
            return false;
        }
    }
}
