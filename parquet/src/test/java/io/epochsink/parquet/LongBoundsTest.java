package io.epochsink.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.EncodedColumnChunk;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UnicodeUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongBoundsTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "text", Types.StringType.get()));

    @Test
    void chunkRetainsOnlyAPrefixOfALongBound() throws IOException {
        EncodedColumnChunk chunk =
                writeValue("x".repeat(1 << 20), "truncate(16)").exportChunk();

        assertThat(chunk.getMinimum().size() + chunk.getMaximum().size()).isLessThan(4_096);
    }

    /** With one leading byte, the prefix ends inside a character. */
    @ParameterizedTest
    @ValueSource(strings = {"x", "€", "😀"})
    void prefixGivesTheBoundsOfTheWholeValue(String character) throws IOException {
        for (String value : new String[] {character.repeat(5_000), "a" + character.repeat(5_000)}) {
            ColumnWriter writer = writeValue(value, "truncate(256)");
            assertThat(writer.exportChunk().getMaximum().isValidUtf8()).isTrue();

            ColumnStatistics statistics = finishFile(writer);

            assertThat(statistics.getLowerBound().toStringUtf8()).isEqualTo(UnicodeUtil.truncateStringMin(value, 256));
            assertThat(statistics.getUpperBound().toStringUtf8()).isEqualTo(UnicodeUtil.truncateStringMax(value, 256));
        }
    }

    /** In this mode, Spark with an older release of Iceberg answers MIN and MAX of a string from the bounds. */
    @Test
    void fullModeHasExactBoundsOrNone() throws IOException {
        String longestExact = "x".repeat(256);
        assertThat(finishFile(writeValue(longestExact, "full")).getUpperBound().toStringUtf8())
                .isEqualTo(longestExact);

        ColumnStatistics statistics = finishFile(writeValue(longestExact + "x", "full"));

        assertThat(statistics.hasLowerBound()).isFalse();
        assertThat(statistics.hasUpperBound()).isFalse();
        assertThat(statistics.getValueCount()).isEqualTo(1);
    }

    private static ColumnWriter writeValue(String value, String metricsMode) throws IOException {
        var layout = new ParquetLayout(SCHEMA, Map.of(TableProperties.DEFAULT_WRITE_METRICS_MODE, metricsMode));
        var writer = new ColumnWriter(layout.getColumns().get(0), layout.getCodec());
        byte[] bytes = value.getBytes(UTF_8);
        ByteSink page = new ByteSink(0);
        page.writeInt(bytes.length);
        page.write(bytes);
        writer.appendPage(page.toByteArray(), 1);
        writer.flushPage(new ColumnWriter.PageBuffers(new ByteSink(0), new ByteSink(0)), false);
        return writer;
    }

    private static ColumnStatistics finishFile(ColumnWriter writer) {
        writer.finishChunk(new ArrayList<>(), 0);
        return writer.createFileStatistics();
    }
}
