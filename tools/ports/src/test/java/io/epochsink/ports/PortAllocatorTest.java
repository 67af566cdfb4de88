package io.epochsink.ports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortAllocatorTest {
    @Test
    void returnsTheSamePortForTheSameName(@TempDir Path directory) {
        var ports = new PortAllocator(directory);
        int port = ports.getPort("raft");

        assertThat(ports.getAddress("raft")).isEqualTo("127.0.0.1:" + port);
        assertThat(new PortAllocator(directory, ports.getPorts()).getPort("raft"))
                .isEqualTo(port);
    }

    /** Without reservations, 1,000 draws from 22,000 ports would repeat about 22 of them. */
    @Test
    void neverReturnsAPortThatIsReservedButNotBound(@TempDir Path directory) throws IOException {
        List<PortAllocator> allocators =
                Stream.generate(() -> new PortAllocator(directory)).limit(10).toList();

        List<Integer> ports = allocators.stream()
                .flatMap(allocator -> IntStream.range(0, 100).mapToObj(index -> allocator.getPort("port-" + index)))
                .toList();

        assertThat(ports).hasSize(1_000).doesNotHaveDuplicates();
        for (PortAllocator allocator : allocators) {
            allocator.releasePorts();
        }
    }
}
