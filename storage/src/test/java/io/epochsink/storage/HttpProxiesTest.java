package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import io.epochsink.storage.HttpProxies.ProxyServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpProxiesTest {
    /** Stores one object at the endpoint in its argument. It needs a process of its own for its environment. */
    static final class Uploader {
        private Uploader() {}

        public static void main(String[] arguments) {
            ObjectStorage.create(Map.of(
                            "s3.endpoint",
                            arguments[0],
                            "s3.region",
                            "us-east-1",
                            "s3.access-key-id",
                            "id",
                            "s3.secret-access-key",
                            "secret"))
                    .putObject("s3://bucket/key", new byte[1]);
        }
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "It needs the loopback address 127.0.0.2")
    void uploadUsesHttpsProxyWithItsCredentials() throws IOException {
        try (ServerSocket store = new ServerSocket(0, 1, InetAddresses.forString("127.0.0.2"));
                ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            proxy.setSoTimeout(60_000);
            String storeAddress = "127.0.0.2:" + store.getLocalPort();
            ProcessBuilder builder = new ProcessBuilder(
                            System.getProperty("java.home") + "/bin/java",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Uploader.class.getName(),
                            "https://" + storeAddress)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD);
            builder.environment().clear();
            builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
            builder.environment().put("HTTPS_PROXY", "http://user:p%40ss@127.0.0.1:" + proxy.getLocalPort());
            Process uploader = builder.start();
            try (Socket connection = proxy.accept()) {
                BufferedReader requests =
                        new BufferedReader(new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
                assertThat(readHeader(requests)).startsWith("CONNECT " + storeAddress + " HTTP/1.1");
                connection
                        .getOutputStream()
                        .write(
                                "HTTP/1.1 407 Denied\r\nProxy-Authenticate: Basic realm=\"a\"\r\nContent-Length: 0\r\n\r\n"
                                        .getBytes(StandardCharsets.UTF_8));
                assertThat(readHeader(requests))
                        .contains("Proxy-Authorization: Basic "
                                + Base64.getEncoder().encodeToString("user:p@ss".getBytes(StandardCharsets.UTF_8)));
            } finally {
                uploader.destroyForcibly();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "https://s3.example.com, secure:3128",
        "http://s3.example.com, plain:80",
        "https://internal.example, ''",
        "https://a.INTERNAL.example, ''",
        "https://notinternal.example, secure:3128",
        "https://minio:9000, ''",
        "https://minio:9001, secure:3128",
        "https://10.1.2.3, ''",
        "http://localhost:9000, ''"
    })
    void selectsTheProxyBySchemeAndExclusions(URI target, String expected) {
        Properties systemProperties = new Properties();
        systemProperties.setProperty("http.nonProxyHosts", "other|10.*");
        HttpProxies proxies = new HttpProxies(
                Map.of(
                        "HTTPS_PROXY",
                        "secure:3128",
                        "http_proxy",
                        "http://plain/",
                        "no_proxy",
                        ".internal.example, minio:9000"),
                systemProperties);
        assertThat(proxies.findProxy(target).map(ProxyServer::toString).orElse(""))
                .isEqualTo(expected);
    }

    @Test
    void refusesAnInvalidProxyWithoutPrintingIt() {
        HttpProxies proxies = new HttpProxies(Map.of("HTTPS_PROXY", "http://user:hunter 2@proxy"), new Properties());
        assertThatThrownBy(proxies::listProxies)
                .hasMessageContaining("HTTPS_PROXY")
                .hasMessageNotContaining("hunter")
                .hasNoCause();
    }

    private static List<String> readHeader(BufferedReader requests) {
        return requests.lines().takeWhile(line -> !line.isEmpty()).toList();
    }
}
