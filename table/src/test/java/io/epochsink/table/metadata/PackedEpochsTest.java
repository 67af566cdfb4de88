package io.epochsink.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PackedEpochsTest {
    @Test
    void readsTheStoredFormat() {
        assertThat(PackedEpochs.unpackEpochs("eJzLyk8ysDXXyQJSBramhkYGAC6xBKw="))
                .isEqualTo(Map.of("job0", 7L, "job00", 5_120L));
    }
}
