package io.epochsink.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ByteSink;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueStatisticsTest {
    private static final byte[] EDGE_BYTES = {0, 0, 1, 127, -128, -1};

    /** The values of a page differ in their length, or in one byte at any index. */
    @ParameterizedTest
    @ValueSource(strings = {"binary", "fixed[3]", "uuid", "fixed[19]", "decimal(20,0)", "decimal(38,0)"})
    void boundsOfSimilarByteStringsAreExact(String type) {
        Schema schema = new Schema(Types.NestedField.required(1, "value", Types.fromPrimitiveString(type)));
        LeafColumn column = new ParquetLayout(schema, Map.of()).getColumns().get(0);
        Comparator<byte[]> order =
                type.startsWith("decimal") ? Comparator.comparing(BigInteger::new) : Arrays::compareUnsigned;
        int width = column.valueWidth();
        Random random = new Random(1);
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] common = new byte[26];
            for (int index = 0; index < common.length; index++) {
                common[index] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
            }
            List<byte[]> values = new ArrayList<>();
            ByteSink page = new ByteSink(0);
            for (int count = random.nextInt(4); count >= 0; count--) {
                byte[] value = Arrays.copyOf(common, width == 0 ? random.nextInt(common.length) : width);
                if (value.length > 0 && random.nextBoolean()) {
                    value[random.nextInt(value.length)] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
                }
                if (width == 0) {
                    page.writeInt(value.length);
                }
                page.write(value);
                values.add(value);
            }
            ValueStatistics statistics = new ValueStatistics(column);

            statistics.addPage(values.size(), page.toByteArray(), page.getSize());

            assertThat(statistics.getMinimum()).isEqualTo(Collections.min(values, order));
            assertThat(statistics.getMaximum()).isEqualTo(Collections.max(values, order));
        }
    }
}
