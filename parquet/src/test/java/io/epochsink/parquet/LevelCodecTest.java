package io.epochsink.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LevelCodecTest {
    @Property
    void decodesWhatItEncoded(
            @ForAll List<@IntRange(min = 1, max = 12) Integer> runLengths,
            @ForAll @IntRange(min = 1, max = 255) int maxLevel) {
        ByteSink levels = new ByteSink(0);
        for (int index = 0; index < runLengths.size(); index++) {
            levels.writeRepeated(index * 37 % (maxLevel + 1), runLengths.get(index));
        }
        ByteSink encoded = new ByteSink(0);
        LevelCodec.encodeLevels(levels.getArray(), levels.getSize(), maxLevel, encoded);

        ByteBuffer source = PhysicalType.wrapBytes(encoded.toByteArray());
        ByteSink decoded = new ByteSink(0);
        LevelCodec.decodeLevels(source, levels.getSize(), maxLevel, decoded);
        assertThat(decoded.toByteArray()).isEqualTo(levels.toByteArray());
        assertThat(source.hasRemaining()).isFalse();
    }
}
