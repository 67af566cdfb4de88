package io.epochsink.harness.fault;

import io.epochsink.harness.util.WallClock;
import io.epochsink.runtime.DaemonThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards loopback connections to one server. While a direction is blocked, its bytes and its end of stream are held
 * and arrive later, as TCP's retransmissions do when a partition heals.
 */
final class TcpProxy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TcpProxy.class);
    private static final int CHUNK_BYTES = 32_768;
    private static final int MAX_QUEUED_CHUNKS = 1_024;
    private static final int BACKLOG = 1_024;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ServerSocket listener;
    private final int serverPort;
    private final String serverId;
    private final Links links;
    private final ExecutorService threads = Executors.newCachedThreadPool(DaemonThreads.createFactory("proxy"));
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** The state of the links between processes, by their ids. */
    interface Links {
        /** Returns the id of the process that has this connection open; empty for any other program. */
        String identifyClient(int clientPort, int serverPort);

        boolean isBlocked(String from, String to);

        Duration getDelay(String from, String to);
    }

    /** No bytes mean the end of the stream. */
    @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
    private record Chunk(byte[] bytes, long dueMicros) {}

    TcpProxy(int listenPort, int serverPort, String serverId, Links links) throws IOException {
        this.listener = new ServerSocket(listenPort, BACKLOG, InetAddress.getLoopbackAddress());
        this.serverPort = serverPort;
        this.serverId = serverId;
        this.links = links;
        threads.execute(this::acceptConnections);
    }

    /** Resets the connections for whose client id and server id {@code matcher} holds. */
    void resetConnections(BiPredicate<String, String> matcher) {
        connections.stream()
                .filter(connection -> matcher.test(connection.clientId, serverId))
                .forEach(Connection::closeSockets);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        connections.forEach(Connection::closeSockets);
        threads.shutdownNow();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                threads.execute(() -> new Connection(client).connectToServer());
            }
        } catch (IOException e) {
            LOG.debug("The proxy of {} has stopped", serverId, e);
        }
    }

    private final class Connection {
        private final Socket client;
        private final Socket server = new Socket();
        private final String clientId;
        private final AtomicInteger openDirectionCount = new AtomicInteger(2);

        Connection(Socket client) {
            this.client = client;
            this.clientId = links.identifyClient(client.getPort(), client.getLocalPort());
        }

        void connectToServer() {
            connections.add(this);
            waitUntilUnblocked(clientId, serverId);
            try {
                server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
                server.setTcpNoDelay(true);
                client.setTcpNoDelay(true);
                startDirection(client, server, clientId, serverId);
                startDirection(server, client, serverId, clientId);
            } catch (IOException e) {
                waitUntilUnblocked(serverId, clientId);
                closeSockets();
            }
        }

        private void startDirection(Socket source, Socket sink, String from, String to) {
            BlockingQueue<Chunk> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
            threads.execute(() -> runUntilInterrupted(() -> readChunks(source, queue, from, to)));
            threads.execute(() -> runUntilInterrupted(() -> writeChunks(queue, sink, from, to)));
        }

        private void readChunks(Socket source, BlockingQueue<Chunk> queue, String from, String to)
                throws InterruptedException {
            byte[] buffer = new byte[CHUNK_BYTES];
            int length;
            do {
                try {
                    length = Math.max(0, source.getInputStream().read(buffer));
                } catch (IOException e) {
                    length = 0;
                }
                long dueMicros = WallClock.getMicros() + WallClock.toMicros(links.getDelay(from, to));
                queue.put(new Chunk(Arrays.copyOf(buffer, length), dueMicros));
            } while (length > 0);
        }

        /** Keeps draining the queue after an error, so that the reading thread ends too. */
        private void writeChunks(BlockingQueue<Chunk> queue, Socket sink, String from, String to)
                throws InterruptedException {
            Chunk chunk;
            do {
                chunk = queue.take();
                Thread.sleep(Math.max(0, chunk.dueMicros() - WallClock.getMicros()) / 1_000);
                waitUntilUnblocked(from, to);
                try {
                    if (chunk.bytes().length > 0) {
                        sink.getOutputStream().write(chunk.bytes());
                    } else {
                        sink.shutdownOutput();
                    }
                } catch (IOException e) {
                    waitUntilUnblocked(to, from);
                    closeSockets();
                }
            } while (chunk.bytes().length > 0);
            if (openDirectionCount.decrementAndGet() == 0) {
                closeSockets();
            }
        }

        private void waitUntilUnblocked(String from, String to) {
            while (links.isBlocked(from, to)) {
                WallClock.sleepFor(POLL_INTERVAL);
            }
        }

        void closeSockets() {
            connections.remove(this);
            try (client;
                    server) {
                LOG.trace("Closing the connection from {} to {}", clientId, serverId);
            } catch (IOException e) {
                LOG.debug("Cannot close the connection from {} to {}", clientId, serverId, e);
            }
        }
    }

    private interface BlockingTask {
        void run() throws InterruptedException;
    }

    private static void runUntilInterrupted(BlockingTask task) {
        try {
            task.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
