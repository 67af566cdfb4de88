package io.epochsink.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairSharesTest {
    @Test
    void largeDemandsShareWhatSmallDemandsLeave() {
        assertThat(FairShares.computeLevel(100, LongStream.of(500, 4, 26, Long.MAX_VALUE)))
                .isEqualTo(35);
        assertThat(FairShares.computeLevel(100, LongStream.of(70, 30))).isEqualTo(100);
        assertThat(FairShares.computeLevel(1, LongStream.of(5, 5))).isZero();
    }

    @Test
    void wholeDemandsAreMetInOrderAndSmallOnesAlways() {
        assertThat(FairShares.divideWholeDemands(100, new long[] {40, 40, 40, 3}))
                .containsExactly(40, 40, 0, 3);
        assertThat(FairShares.divideWholeDemands(100, new long[] {500, 40, 3})).containsExactly(97, 0, 3);
        assertThat(FairShares.divideWholeDemands(100, new long[] {90, 10})).containsExactly(90, 10);
    }

    @Test
    void holdersThatAlternateConvergeToEqualSharesAndLeaveOneFree() {
        SharedMemory memory = new SharedMemory(1_210);
        SharedMemory.Account small = memory.openAccount();
        small.setDemandBytes(10);
        small.setHeldBytes(10);
        List<SharedMemory.Account> large =
                Stream.generate(memory::openAccount).limit(3).toList();
        for (int round = 0; round < 2; round++) {
            for (SharedMemory.Account account : large) {
                account.setDemandBytes(Long.MAX_VALUE);
                account.setHeldBytes(account.computeLimitBytes(0));
                assertThat(memory.getUsedBytes() + account.getHeldBytes()).isLessThanOrEqualTo(1_210);
            }
        }

        assertThat(large).extracting(SharedMemory.Account::getHeldBytes).containsOnly(300L);
        large.forEach(SharedMemory.Account::close);
        assertThat(small.computeLimitBytes(0)).isEqualTo(605);
    }
}
