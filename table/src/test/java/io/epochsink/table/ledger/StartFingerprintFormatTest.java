package io.epochsink.table.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.v1.LedgerSlice;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StartFingerprintFormatTest {
    /** The slices of the state and of the ledger have the same field numbers. */
    @Test
    void storedSliceHasItsStartFingerprint() throws IOException {
        byte[] bytes = Resources.toByteArray(
                Resources.getResource("io/epochsink/table/version-1/slice-with-start-fingerprint.bin"));

        assertThat(Slice.parseFrom(bytes).getStartFingerprint()).isEqualTo(Long.MAX_VALUE);
        assertThat(LedgerSlice.parseFrom(bytes).getStartFingerprint()).isEqualTo(Long.MAX_VALUE);
    }
}
