package io.epochsink.coordinator.table;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CallOutcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Learns from a table's commit calls when an extra call is worth making: a hedge, or a read during a call.
 *
 * <p>A catalog that serves one call at a time never answers a later call before an earlier one. So a hedge that
 * overtakes shows that calls overlap, whatever their latencies are, and only that adds tokens for further hedges.
 */
final class CallPolicy {
    private static final int MAX_CALLS_IN_FLIGHT = 4;
    private static final int MAX_CALLS_IN_FLIGHT_WITH_NEW_JOBS = 6;

    /** Eager scheduling needs more tokens than this, and so at least two hedges that have overtaken. */
    private static final int EAGER_RESERVE = 16;

    /** Eager scheduling triples the calls, so it must not exhaust a catalog's rate limit again and again. */
    private static final ExponentialBackoff EAGER_BACKOFF =
            new ExponentialBackoff(Duration.ofMinutes(1), Duration.ofMinutes(30));

    /** After this long without throttling, {@link #EAGER_BACKOFF} starts again. */
    private static final Duration EAGER_BACKOFF_RESET_DELAY = Duration.ofMinutes(30);

    /** Calls are doubled only if that shortens the wait of this many jobs. */
    private static final int MIN_JOBS_FOR_DOUBLED_CALLS = 8;

    /** Each further hedge on one base needs this many more tokens, so that a wrong guess queues only one call. */
    private static final int RESERVE_PER_HEDGE = 8;
    /** Hedging a call that is this fast gains nothing that is noticeable within an epoch. */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(100);

    private static final Duration INITIAL_HEDGE_DELAY = Duration.ofMillis(250);
    private static final double HEDGE_QUANTILE = 0.25;
    private static final int MIN_SAMPLE_COUNT = 5;
    private static final int POLLS_PER_HEDGE_DELAY = 4;
    private static final int NEW_JOB_HEDGES_PER_HEDGE_DELAY = 4;

    /** A slow catalog gets earlier hedges, but still fewer calls per second than one that answers within an epoch. */
    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(600);
    /** A hedge repeats the catalog's whole work, so it must be expected to end the attempt this much earlier. */
    private static final Duration MIN_HEDGE_GAIN = Duration.ofMillis(30);

    private static final int MIN_GAIN_SAMPLE_COUNT = 48;
    /** Where calls overlap, about 40% of hedges overtake, which adds 2.4 tokens for each one taken. */
    private static final CallBudget.Settings HEDGE_BUDGET = new CallBudget.Settings(
            /* initialTokens= */ 8,
            /* tokensPerSuccess= */ 6,
            /* maxTokens= */ 32,
            /* initialProbeInterval= */ 256,
            /* maxProbeInterval= */ 2_048);

    private static final CallBudget.Settings POLL_BUDGET = new CallBudget.Settings(
            /* initialTokens= */ 64,
            /* tokensPerSuccess= */ 32,
            /* maxTokens= */ 256,
            /* initialProbeInterval= */ 8,
            /* maxProbeInterval= */ 128);

    /**
     * A commit call that has been sent.
     *
     * @param predecessorNumber the latest call that was sent so much earlier that it also reached the catalog earlier
     */
    record Call(long number, long startNanos, long predecessorNumber) {}

    private final EventLoop loop;
    private final CommitSettings settings;
    private final CallBudget hedgeBudget;
    private final CallBudget pollBudget;
    private final Queue<Duration> recentLatencies = EvictingQueue.create(128);
    private final Map<Long, Call> callsInFlight = new HashMap<>();
    private Duration hedgeDelay = INITIAL_HEDGE_DELAY;
    private Duration typicalLatency = INITIAL_HEDGE_DELAY;
    private boolean isHedgeGainSufficient = true;
    private long callCount;
    private long eagerStartNanos;
    private int eagerSuspensionCount;

    CallPolicy(EventLoop loop, CommitSettings settings) {
        this.loop = loop;
        this.settings = settings;
        eagerStartNanos = loop.getNanoTime();
        hedgeBudget = new CallBudget(loop, () -> typicalLatency, HEDGE_BUDGET);
        pollBudget = new CallBudget(loop, () -> typicalLatency, POLL_BUDGET);
    }

    long getCallCount() {
        return callCount;
    }

    int getCallsInFlight() {
        return callsInFlight.size();
    }

    /** Returns how long after the last of {@code racingCallCount} calls another is sent; empty if none is. */
    Optional<Duration> findHedgeDelay(int racingCallCount) {
        boolean allowed = switch (settings.hedging()) {
            case OFF -> false;
            case ALWAYS -> true;
            case ADAPTIVE ->
                isHedgeGainSufficient && hedgeBudget.isAvailable((racingCallCount - 1) * RESERVE_PER_HEDGE);
        };
        return allowed && racingCallCount < MAX_CALLS_IN_FLIGHT ? Optional.of(hedgeDelay) : Optional.empty();
    }

    /**
     * Returns whether a shared table's commit starts before all jobs are ready. That pays only where calls overlap, so
     * that the later jobs can join in a hedge.
     */
    boolean isEager() {
        return settings.hedging() != HedgingMode.OFF
                && isHedgeGainSufficient
                && hedgeBudget.isAvailable(EAGER_RESERVE)
                && loop.getNanoTime() - eagerStartNanos >= 0;
    }

    /** Like {@link #findHedgeDelay}, for a request with jobs that the racing ones lack. */
    Optional<Duration> findHedgeDelayForNewJobs(int racingCallCount) {
        return isEager() && racingCallCount < MAX_CALLS_IN_FLIGHT_WITH_NEW_JOBS
                ? Optional.of(hedgeDelay.dividedBy(NEW_JOB_HEDGES_PER_HEDGE_DELAY))
                : findHedgeDelay(racingCallCount);
    }

    /** Returns whether the first request on a base is sent twice at once, and polls are twice as frequent. */
    boolean allowsDoubledCalls(int jobCount) {
        return jobCount >= MIN_JOBS_FOR_DOUBLED_CALLS && isEager();
    }

    /** Returns the interval of reads while a call is in flight; empty if the table is read only after replies. */
    Optional<Duration> findPollInterval() {
        return settings.pollDuringCalls() && pollBudget.isAvailable(0)
                ? Optional.of(hedgeDelay.dividedBy(POLLS_PER_HEDGE_DELAY))
                : Optional.empty();
    }

    /**
     * Returns the call that the first call on a new base should wait for. In a catalog that serializes calls, a queued
     * request gains no time, lacks the epochs that become ready meanwhile, and shuts out other clients.
     */
    Optional<Call> findBlockingCall() {
        return settings.hedging() == HedgingMode.ADAPTIVE && hedgeBudget.isExhausted()
                ? Optional.ofNullable(callsInFlight.get(callCount))
                : Optional.empty();
    }

    Call startCall(boolean hedge) {
        if (hedge) {
            hedgeBudget.acquireToken();
        }
        long predecessorNumber = callCount;
        while (callsInFlight.containsKey(predecessorNumber)
                && loop.getElapsed(callsInFlight.get(predecessorNumber).startNanos())
                                .compareTo(MIN_HEDGE_DELAY)
                        < 0) {
            predecessorNumber--;
        }
        Call call = new Call(++callCount, loop.getNanoTime(), predecessorNumber);
        callsInFlight.put(call.number(), call);
        return call;
    }

    void endCall(Call call, CallOutcome outcome) {
        callsInFlight.remove(call.number());
        if (outcome instanceof CallOutcome.Throttled) {
            hedgeBudget.clearTokens();
            pollBudget.clearTokens();
            suspendEagerScheduling();
        } else if (!(outcome instanceof CallOutcome.Failed)) {
            // Only against the predecessor: one call that was lost must not make every later one an overtaker.
            if (callsInFlight.containsKey(call.predecessorNumber())) {
                hedgeBudget.addTokens();
            }
            recordLatency(loop.getElapsed(call.startNanos()));
        }
    }

    void recordPoll() {
        pollBudget.acquireToken();
    }

    /** A read showed a commit at least one poll interval before any reply did. */
    void recordEarlySettlement(Duration lead) {
        if (lead.compareTo(hedgeDelay.dividedBy(POLLS_PER_HEDGE_DELAY)) >= 0) {
            pollBudget.addTokens();
        }
    }

    String describePolicy() {
        boolean hedging = settings.hedging() == HedgingMode.ALWAYS
                || (settings.hedging() == HedgingMode.ADAPTIVE && isHedgeGainSufficient && !hedgeBudget.isExhausted());
        return (hedging ? "hedging after " + hedgeDelay.toMillis() + " ms" : "one call at a time")
                + (settings.pollDuringCalls() && !pollBudget.isExhausted() ? ", polling during calls" : "");
    }

    private void suspendEagerScheduling() {
        Duration allowedDuration = loop.getElapsed(eagerStartNanos);
        if (allowedDuration.compareTo(EAGER_BACKOFF_RESET_DELAY) >= 0) {
            eagerSuspensionCount = 0;
        }
        if (!allowedDuration.isNegative()) {
            eagerStartNanos = loop.getNanoTime()
                    + EAGER_BACKOFF.getDelay(eagerSuspensionCount++).toNanos();
        }
    }

    private void recordLatency(Duration latency) {
        recentLatencies.add(latency);
        if (recentLatencies.size() >= MIN_SAMPLE_COUNT) {
            List<Duration> sorted = recentLatencies.stream().sorted().toList();
            typicalLatency = Comparators.max(MIN_HEDGE_DELAY, sorted.get((int) (HEDGE_QUANTILE * sorted.size())));
            hedgeDelay = Comparators.min(typicalLatency, MAX_HEDGE_DELAY);
            isHedgeGainSufficient = sorted.size() < MIN_GAIN_SAMPLE_COUNT
                    || estimateHedgeGain(sorted).compareTo(MIN_HEDGE_GAIN) >= 0;
        }
    }

    /** Returns the mean time that a hedge saves, over all pairs of a call that would be hedged and any other. */
    private Duration estimateHedgeGain(List<Duration> latencies) {
        long[] latencyNanos = latencies.stream().mapToLong(Duration::toNanos).toArray();
        long gainNanos = 0;
        int pairCount = 0;
        for (long firstNanos : latencyNanos) {
            long remainingNanos = firstNanos - hedgeDelay.toNanos();
            if (remainingNanos > 0) {
                for (long hedgeNanos : latencyNanos) {
                    gainNanos += Math.max(0, remainingNanos - hedgeNanos);
                }
                pairCount += latencyNanos.length;
            }
        }
        return Duration.ofNanos(gainNanos / Math.max(1, pairCount));
    }
}
