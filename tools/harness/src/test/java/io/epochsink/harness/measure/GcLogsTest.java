package io.epochsink.harness.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GcLogsTest {
    @Test
    void reportsTheMinimumInTheIntervalOfTheLargestProcess(@TempDir Path directory) throws IOException {
        Path leader = Files.writeString(directory.resolve("leader"), """
                [1ms] Using G1
                [1000ms] GC(0) Pause Young (Normal) (G1 Evacuation Pause) 20M->7M(128M) 2.1ms
                [2000ms] GC(1) Pause Young (Concurrent Start) (G1 Humongous Allocation) 120M->90M(128M) 4.1ms
                [2100ms] GC(2) Concurrent Mark Cycle 30.5ms
                [3000ms] GC(3) Pause Young (Mixed) (G1 Evacuation Pause) 110M->50M(128M) 3.0ms
                [4000ms] GC(4) Pause Young (Normal) (G1 Evacuation Pause) 110M->4""");
        Path follower =
                Files.writeString(directory.resolve("follower"), "[2500ms] GC(0) Pause Remark 40M->30M(128M) 2.0ms\n");
        List<Path> files = List.of(leader, follower);

        assertThat(GcLogs.readRetainedHeapBytes(files, 2_000_000, 4_000_000)).isEqualTo(50 << 20);
        assertThat(GcLogs.readRetainedHeapBytes(files, 5_000_000, 6_000_000)).isZero();
    }
}
