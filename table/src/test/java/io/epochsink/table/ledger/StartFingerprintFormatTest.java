package io.epochsink.table.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.FileRemoval;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.v1.LedgerEntry;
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

    @Test
    void storedSliceHasItsRemoval() throws IOException {
        byte[] bytes =
                Resources.toByteArray(Resources.getResource("io/epochsink/table/version-1/slice-with-removal.bin"));
        LedgerEntry entry =
                LedgerEntry.newBuilder().addSlices(LedgerSlice.parseFrom(bytes)).build();

        assertThat(PositionReader.toPosition(entry, ByteString.EMPTY).slices())
                .containsExactly(Slice.parseFrom(bytes))
                .extracting(Slice::getRemoval)
                .containsExactly(FileRemoval.newBuilder()
                        .setEndOffset(5)
                        .addLineHashes(7)
                        .addLineHashes(-9)
                        .build());
    }
}
