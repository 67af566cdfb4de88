package io.epochsink.table.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Later releases must read the checked-in file of each format version. */
class ReplayedOffsetsTest {
    private static final Path VERSION_1 =
            Path.of("src/test/resources/io/epochsink/table/version-1/replayed-offsets-v1.json");

    @Test
    void version1IsRead() throws IOException {
        ReplayedOffsets offsets = ReplayedOffsets.parseJson(Files.readAllBytes(VERSION_1));

        assertThat(LongStream.range(0, 10).filter(offset -> offsets.containsOffset("parcels-0", offset)))
                .containsExactly(3L, 4L, 7L);
        assertThat(offsets.containsOffset("parcels-1", 1L << 32)).isTrue();
        assertThat(offsets.containsOffset("parcels-1", 3)).isFalse();
    }

    @Test
    void laterVersionIsRefused() {
        byte[] json = "{\"format_version\": 2, \"slices\": {}}".getBytes(UTF_8);

        assertThatThrownBy(() -> ReplayedOffsets.parseJson(json))
                .hasMessageContaining("format_version '2', expected 1");
    }
}
