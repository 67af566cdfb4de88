package io.epochsink.sources.kafka;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaUpgradeTest extends SingleBrokerTest {
    @Test
    void savesTheEarlierFingerprintLayoutBeforeStateVersion4() throws Exception {
        kafka.createTopic(1);
        kafka.produceValues(0, KafkaFixture.createValues(0, 10));
        Source source = kafka.openSource();
        writer.setStateVersion(3);
        List<FakeSliceWriter> slices = writer.discoverSlices(source, 1);

        writer.assignSlices(source, slices);
        waitUntil(() -> slices.get(0).getNextOffset() == 10);

        long groupHash = Hashing.crc32c().hashString("epochsink-parcels", UTF_8).asInt() & 0x1F_FFFF;
        assertThat(slices.get(0).getFingerprint()).isEqualTo(1L << 21 | groupHash);
    }
}
