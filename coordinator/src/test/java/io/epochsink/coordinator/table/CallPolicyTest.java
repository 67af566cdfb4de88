package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.CallOutcome;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallPolicyTest {
    private final ManualEventLoop loop = new ManualEventLoop();
    private final CallPolicy policy = new CallPolicy(loop, CommitSettings.DEFAULTS);

    @Test
    void hedgesOnlyWhileLatenciesHaveATail() {
        recordCalls(90, 110, 120, 140, 200);
        assertThat(policy.findHedgeDelay(1)).isEmpty();

        recordCalls(90, 110, 120, 140, 1_000);
        assertThat(policy.findHedgeDelay(1)).contains(Duration.ofMillis(110));
    }

    @Test
    void hedgeDelayOfASlowCatalogIsBounded() {
        recordCalls(900, 1_200, 1_500, 2_000, 10_000);

        assertThat(policy.findHedgeDelay(1)).contains(Duration.ofMillis(600));
    }

    @Test
    void eagerSchedulingNeedsTwoOvertakesAndPausesAfterThrottling() {
        overtakeCall(Duration.ofMillis(200));
        assertThat(policy.isEager()).isFalse();
        overtakeCall(Duration.ofMillis(200));
        assertThat(policy.isEager()).isTrue();

        for (int minutes : new int[] {1, 2, 4}) {
            policy.endCall(policy.startCall(false), new CallOutcome.Throttled(Duration.ZERO));
            policy.endCall(policy.startCall(false), new CallOutcome.Throttled(Duration.ZERO));
            for (int index = 0; index < 8; index++) {
                overtakeCall(Duration.ofMillis(200));
            }
            loop.advance(Duration.ofMinutes(minutes).minusSeconds(10));
            assertThat(policy.isEager()).isFalse();
            loop.advance(Duration.ofSeconds(10));
            assertThat(policy.isEager()).isTrue();
        }
    }

    /** A catalog that serializes calls may receive them in either order. */
    @Test
    void orderOfSimultaneousCallsAddsNoTokens() {
        for (int index = 0; index < 8; index++) {
            overtakeCall(Duration.ZERO);
        }

        assertThat(policy.findHedgeDelay(1)).isEmpty();
    }

    private void overtakeCall(Duration hedgeDelay) {
        CallPolicy.Call first = policy.startCall(false);
        loop.advance(hedgeDelay);
        CallPolicy.Call hedge = policy.startCall(true);
        loop.advance(Duration.ofMillis(200));
        policy.endCall(hedge, new CallOutcome.Acknowledged());
        loop.advance(Duration.ofMillis(200));
        policy.endCall(first, new CallOutcome.Conflict());
    }

    private void recordCalls(int... latencyMillis) {
        for (int index = 0; index < 128; index++) {
            CallPolicy.Call call = policy.startCall(false);
            loop.advance(Duration.ofMillis(latencyMillis[index % latencyMillis.length]));
            policy.endCall(call, new CallOutcome.Acknowledged());
        }
    }
}
