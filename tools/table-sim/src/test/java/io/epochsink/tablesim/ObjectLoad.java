package io.epochsink.tablesim;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures a running simulator with bursts of 7 KB requests, one request at a time per connection. Arguments: PORT
 * SIMULATOR_PID PUT|GET CONNECTIONS REQUESTS_PER_BURST BURSTS. A burst starts every second, or when the last one ends.
 */
public final class ObjectLoad {
    private static final int OBJECT_BYTES = 7_000;
    private static final String KEY_PREFIX = "/warehouse/analytics/events/data/job-with-a-typical-name/";

    private ObjectLoad() {}

    public static void main(String[] arguments) throws Exception {
        ProcessHandle simulator = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
        boolean isPut = arguments[2].equals("PUT");
        int connectionCount = Integer.parseInt(arguments[3]);
        int burstSize = Integer.parseInt(arguments[4]);
        List<Connection> connections = new ArrayList<>();
        for (int index = 0; index < connectionCount; index++) {
            connections.add(new Connection(Integer.parseInt(arguments[0])));
        }
        ExecutorService threads = Executors.newFixedThreadPool(connectionCount);
        for (int burst = 0; burst < Integer.parseInt(arguments[5]); burst++) {
            AtomicInteger nextIndex = new AtomicInteger(burst * burstSize);
            int endIndex = (burst + 1) * burstSize;
            Duration startCpu = simulator.info().totalCpuDuration().orElseThrow();
            long startNanos = System.nanoTime();
            connections.stream()
                    .map(connection -> CompletableFuture.runAsync(
                            () -> connection.sendRequests(isPut, nextIndex, endIndex), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
            long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
            Thread.sleep(Math.max(0, 1_000 - elapsedMillis));
            Duration cpu = simulator.info().totalCpuDuration().orElseThrow().minus(startCpu);
            System.out.printf(
                    "burst %d: %d ms, %d requests/s, %.0f us of simulator CPU per request%n",
                    burst,
                    elapsedMillis,
                    burstSize * 1_000L / Math.max(1, elapsedMillis),
                    cpu.toNanos() / 1e3 / burstSize);
        }
        threads.shutdown();
    }

    private static final class Connection {
        private final byte[] body = new byte[OBJECT_BYTES];
        private final OutputStream output;
        private final DataInputStream input;

        Connection(int port) throws IOException {
            Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
            socket.setTcpNoDelay(true);
            output = new BufferedOutputStream(socket.getOutputStream(), 2 * OBJECT_BYTES);
            input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            new Random().nextBytes(body);
        }

        void sendRequests(boolean isPut, AtomicInteger nextIndex, int endIndex) {
            try {
                for (int index = nextIndex.getAndIncrement(); index < endIndex; index = nextIndex.getAndIncrement()) {
                    String path = KEY_PREFIX
                            + UUID.nameUUIDFromBytes(Integer.toString(index).getBytes(UTF_8)) + ".parquet";
                    int bodySize = isPut ? OBJECT_BYTES : 0;
                    output.write(((isPut ? "PUT " : "GET ") + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: "
                                    + "x".repeat(250) + "\r\nContent-Length: " + bodySize + "\r\n\r\n")
                            .getBytes(US_ASCII));
                    output.write(body, 0, bodySize);
                    output.flush();
                    String head = readHead();
                    if (!head.startsWith("HTTP/1.1 200")) {
                        throw new IOException("Unexpected response: " + head);
                    }
                    input.readFully(body, 0, OBJECT_BYTES - bodySize);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private String readHead() throws IOException {
            StringBuilder head = new StringBuilder();
            while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
                head.append((char) input.readUnsignedByte());
            }
            return head.toString();
        }
    }
}
