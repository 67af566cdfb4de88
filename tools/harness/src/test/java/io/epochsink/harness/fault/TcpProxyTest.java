package io.epochsink.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.util.WallClock;
import io.epochsink.ports.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TcpProxyTest implements TcpProxy.Links {
    private volatile boolean blocksClient;
    private volatile boolean hasHeldBytes;

    @Test
    void holdsOneDirectionUntilItHeals(@TempDir Path directory) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        int port = new PortAllocator(directory).getPort("proxy");
        try (var listener = new ServerSocket(0, 1, loopback);
                var proxy = new TcpProxy(port, listener.getLocalPort(), "server", this);
                var client = new Socket(loopback, port);
                Socket server = listener.accept()) {
            blocksClient = true;
            client.getOutputStream().write(1);
            assertThat(WallClock.waitUntil(Duration.ofMinutes(1), () -> hasHeldBytes))
                    .isTrue();
            server.getOutputStream().write(2);
            assertThat(client.getInputStream().read()).isEqualTo(2);
            assertThat(server.getInputStream().available()).isZero();

            blocksClient = false;
            assertThat(server.getInputStream().read()).isEqualTo(1);
            proxy.resetConnections((from, to) -> from.equals("client"));
            assertThat(server.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Override
    public String identifyClient(int clientPort, int serverPort) {
        return "client";
    }

    @Override
    public boolean isBlocked(String from, String to) {
        if (blocksClient && from.equals("client")) {
            hasHeldBytes = true;
            return true;
        }
        return false;
    }

    @Override
    public Duration getDelay(String from, String to) {
        return Duration.ZERO;
    }
}
