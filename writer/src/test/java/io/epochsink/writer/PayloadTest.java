package io.epochsink.writer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.writer.staging.RecordEncoding;
import org.junit.jupiter.api.Test;

class PayloadTest {
    @Test
    void textWithAnUnpairedSurrogateIsABadRecordAndNotAQuestionMark() {
        Payload payload = Payload.ofJson("{\"name\":\"" + (char) 0xD83D + "\"}");

        assertThat(payload.encoding).isEqualTo(RecordEncoding.REJECTED);
        assertThat(new String(payload.bytes, UTF_8)).contains("unpaired UTF-16 surrogate");
    }

    @Test
    void unpairedSurrogateIsFoundAtEveryIndex() {
        for (int index = 0; index <= 20; index++) {
            Payload payload =
                    Payload.ofJson("é".repeat(index / 2) + " ".repeat(index % 2) + "\uD83D" + " ".repeat(20 - index));

            assertThat(new String(payload.bytes, UTF_8)).contains("unpaired UTF-16 surrogate");
        }
    }

    @Test
    void textWithAQuestionMarkAndASurrogatePairIsKept() {
        String json = "{\"name\":\"?\uD83D\uDE00\"}";

        assertThat(Payload.ofJson(json).bytes).isEqualTo(json.getBytes(UTF_8));
    }
}
