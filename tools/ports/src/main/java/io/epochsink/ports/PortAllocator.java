package io.epochsink.ports;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Gives a cluster named loopback ports that stay free while their process is down.
 *
 * <p>The ports lie outside the ephemeral range, so no outgoing connection takes one. Each is reserved against
 * other clusters by a file that names the cluster's directory, for as long as that directory exists.
 */
public final class PortAllocator {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 32_000;
    private static final int MAX_ATTEMPTS = 1_000;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    /** Not below {@code java.io.tmpdir}, which differs among the JVMs that share the machine's ports. */
    private static final Path RESERVATIONS = Path.of("/tmp", "epochsink-ports-" + System.getProperty("user.name"));

    private final Path clusterDirectory;
    private final Map<String, Integer> ports;

    public PortAllocator(Path clusterDirectory) {
        this(clusterDirectory, Map.of());
    }

    public PortAllocator(Path clusterDirectory, Map<String, Integer> existingPorts) {
        this.clusterDirectory = clusterDirectory;
        this.ports = new LinkedHashMap<>(existingPorts);
    }

    /** Returns the port with this name, and reserves one if there is none. */
    public int getPort(String name) {
        return ports.computeIfAbsent(name, unused -> reservePort(clusterDirectory));
    }

    public String getAddress(String name) {
        return "127.0.0.1:" + getPort(name);
    }

    public Map<String, Integer> getPorts() {
        return new LinkedHashMap<>(ports);
    }

    public void releasePorts() throws IOException {
        for (int port : ports.values()) {
            Files.deleteIfExists(RESERVATIONS.resolve(Integer.toString(port)));
        }
    }

    /** Synchronized because a file lock excludes only other processes. */
    private static synchronized int reservePort(Path clusterDirectory) {
        try {
            int[] candidates = listCandidatePorts();
            Path lockFile = Files.createDirectories(RESERVATIONS).resolve("lock");
            try (var channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
                    int port = candidates[ThreadLocalRandom.current().nextInt(candidates.length)];
                    Path reservation = RESERVATIONS.resolve(Integer.toString(port));
                    boolean reserved =
                            Files.exists(reservation) && Files.exists(Path.of(Files.readString(reservation)));
                    if (!reserved && canBind(port)) {
                        Files.writeString(reservation, clusterDirectory.toString());
                        return port;
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot reserve a port in " + RESERVATIONS + ": " + e, e);
        }
        throw new IllegalStateException("No free loopback port from " + FIRST_PORT + " to " + END_PORT);
    }

    /** Other systems' ephemeral ranges start above {@link #END_PORT}. If Linux's covers every port, any will have to do. */
    private static int[] listCandidatePorts() throws IOException {
        int[] allPorts = IntStream.range(FIRST_PORT, END_PORT).toArray();
        if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
            return allPorts;
        }
        List<Integer> range = Pattern.compile("\\s+")
                .splitAsStream(Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).strip())
                .map(Integer::valueOf)
                .toList();
        int[] outsidePorts = IntStream.of(allPorts)
                .filter(port -> port < range.get(0) || port > range.get(1))
                .toArray();
        return outsidePorts.length > 0 ? outsidePorts : allPorts;
    }

    private static boolean canBind(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
