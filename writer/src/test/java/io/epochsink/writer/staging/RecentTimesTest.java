package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentTimesTest {
    @ParameterizedTest
    @CsvSource({"1000, 30", "1000, 1800", "10, 2", "10, 1800"})
    void minorityOfFastClocksNeverLeadsAndAnOrderedStreamIsNotDelayed(int fastInterval, long leadSeconds) {
        RecentTimes times = new RecentTimes();
        long expectedMicros = 0;
        for (long index = 1; index <= 5_000; index++) {
            long micros = index * 5_000;
            boolean isFast = index % fastInterval == 0;
            times.addTime(isFast ? micros + TimeUnit.SECONDS.toMicros(leadSeconds) : micros);
            expectedMicros = isFast ? expectedMicros : micros;
            assertThat(times.getSupportedMicros()).isEqualTo(expectedMicros);
        }
    }
}
