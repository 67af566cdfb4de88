package io.epochsink.coordinator.raft;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A TCP proxy for the connections that one node opens to another. While it is blocked, it forwards nothing. */
final class LinkProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int targetPort;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private boolean blocked;
    private volatile RateLimiter byteRate;

    LinkProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                startThread(() -> connect(client));
            }
        });
    }

    String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    synchronized void setBlocked(boolean blocked) {
        this.blocked = blocked;
        notifyAll();
    }

    void setBytesPerSecond(double bytesPerSecond) {
        byteRate = RateLimiter.create(bytesPerSecond);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        setBlocked(false);
    }

    private void connect(Socket client) throws IOException, InterruptedException {
        waitUntilUnblocked();
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            startThread(() -> forward(server, client));
            forward(client, server);
        } finally {
            sockets.remove(client);
        }
    }

    private void forward(Socket source, Socket target) throws IOException, InterruptedException {
        try (target) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                waitUntilUnblocked();
                if (byteRate != null) {
                    byteRate.acquire(count);
                }
                target.getOutputStream().write(buffer, 0, count);
            }
            waitUntilUnblocked();
        }
    }

    private synchronized void waitUntilUnblocked() throws InterruptedException {
        while (blocked) {
            wait();
        }
    }

    private static void startThread(SocketTask task) {
        Thread thread = new Thread(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException expected) {
                // A socket was closed, which ends the connection.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private interface SocketTask {
        void run() throws IOException, InterruptedException;
    }
}
