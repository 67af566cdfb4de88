package io.epochsink.sources.jsonl;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinesTest {
    @ParameterizedTest
    @ValueSource(bytes = {'\n', '\r'})
    void findsATerminatorAtEachIndexAmongAnyOtherByte(byte terminator) {
        byte[] bytes = new byte[21];
        for (int filler = Byte.MIN_VALUE; filler <= Byte.MAX_VALUE; filler++) {
            for (int index = 0; index < bytes.length && filler != '\n' && filler != '\r'; index++) {
                Arrays.fill(bytes, (byte) filler);
                bytes[index] = terminator;
                assertThat(Lines.findTerminator(bytes, 0, bytes.length)).isEqualTo(index);
                assertThat(Lines.findTerminator(bytes, 0, index)).isEqualTo(-1);
                assertThat(Lines.findTerminator(bytes, index + 1, bytes.length)).isEqualTo(-1);
            }
        }
    }
}
