package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.JobWatermark;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Damaged stored records give an error that names them, and never another exception or a wrong position. */
class StoredRecordFuzzTest extends SimulatedTableTest {
    private static final int MUTATION_COUNT = 300;

    private final Random random = new Random(1);

    @Test
    void damagedLedgerEntryIsRefused() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Watermark watermark = committer.loadWatermark(job);
        byte[] original = fixture.storage.getObject(watermark.ledgerLocation());

        for (int index = 0; index < MUTATION_COUNT; index++) {
            fixture.storage.putObject(watermark.ledgerLocation(), mutateBytes(original));
            assertThatThrownBy(() ->
                            PositionReader.readPosition(fixture.storage, watermark, Checkpoint.getDefaultInstance()))
                    .isInstanceOf(DamagedFileException.class)
                    .hasMessageContaining("does not match its digest");
        }
    }

    @Test
    void damagedWatermarkIsParsedOrRefused() {
        committer.commitEpoch(startJob());
        byte[] original = fixture.loadTable()
                .properties()
                .get("epochsink.watermark.parcels")
                .getBytes(StandardCharsets.UTF_8);
        int refusalCount = 0;

        for (int index = 0; index < 10 * MUTATION_COUNT; index++) {
            try {
                JobWatermark watermark =
                        JobWatermark.parseJson("parcels", new String(mutateBytes(original), StandardCharsets.UTF_8));
                assertThat(watermark.decodeDigest().size()).isEqualTo(32);
            } catch (InvalidJobException e) {
                assertThat(e).hasMessageContaining("epochsink.watermark.parcels");
                refusalCount++;
            }
        }

        assertThat(refusalCount).isPositive();
    }

    /** Truncates the bytes or flips one bit. */
    private byte[] mutateBytes(byte[] original) {
        int position = random.nextInt(original.length);
        if (random.nextInt(4) == 0) {
            return Arrays.copyOf(original, position);
        }
        byte[] mutated = original.clone();
        mutated[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return mutated;
    }
}
