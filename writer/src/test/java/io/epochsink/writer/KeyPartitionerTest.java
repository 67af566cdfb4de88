package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;

class KeyPartitionerTest {
    @Property
    void sliceEqualsIcebergsBucket(@ForAll String key, @ForAll @IntRange(min = 1, max = 20_000) int sliceCount) {
        assertThat(KeyPartitioner.getSlice(key, sliceCount))
                .isEqualTo(Transforms.<String>bucket(sliceCount)
                        .bind(Types.StringType.get())
                        .apply(key));
    }
}
