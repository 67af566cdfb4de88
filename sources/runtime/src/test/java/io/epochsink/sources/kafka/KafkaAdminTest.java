package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class KafkaAdminTest {
    private static final Node FIRST = new Node(1, "127.0.0.1", 1);
    private static final Node SECOND = new Node(2, "127.0.0.1", 2);

    /** No client is created, because no request is made. */
    @Test
    void keepsOnlyANewClientOfTheSameBrokers() {
        KafkaAdmin admin = new KafkaAdmin(Map.of());
        long startNanos = System.nanoTime();
        assertThat(admin.setBootstrapServers(List.of(FIRST, SECOND), startNanos))
                .isTrue();

        assertThat(admin.setBootstrapServers(List.of(SECOND, FIRST), startNanos + 1))
                .isFalse();
        assertThat(admin.setBootstrapServers(List.of(SECOND), startNanos + 2)).isTrue();
        assertThat(admin.setBootstrapServers(
                        List.of(SECOND), startNanos + Duration.ofSeconds(6).toNanos()))
                .isTrue();
    }
}
