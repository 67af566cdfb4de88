package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.TokenBucket;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedulers of three nodes, whose tables ask for one call a second each. */
class CatalogSchedulerTest {
    private static final Duration CALL_LATENCY = Duration.ofMillis(300);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<CatalogScheduler> schedulers =
            Stream.generate(() -> new CatalogScheduler(loop)).limit(3).toList();
    private final List<Table> tables = new ArrayList<>();
    private final Random random = new Random(1);
    private TokenBucket catalogTokens = new TokenBucket(1e9, 1e9);
    private double allowedPerSecond = 1e9;
    private int acceptedCount;
    private int refusedCount;

    private final class Table {
        final String name = "table" + tables.size();
        final CatalogScheduler scheduler = schedulers.get(tables.size() % schedulers.size());
        final Alarm alarm = new Alarm(loop, this::sendCall);
        boolean isAlwaysRefused;
        double refusalProbability;
        long lastCallNanos;
        long maxGapMillis;

        void sendCall() {
            if (!scheduler.checkPermit(name, alarm)) {
                return;
            }
            scheduler.recordCall(name);
            long startNanos = loop.getNanoTime();
            if (isAlwaysRefused || random.nextDouble() < refusalProbability || !catalogTokens.tryAcquireTokens(1)) {
                refusedCount++;
                scheduler.recordOutcome(name, new CallOutcome.Throttled(Duration.ZERO));
                alarm.wakeAt(startNanos + RETRY_DELAY.toNanos());
                return;
            }
            acceptedCount++;
            maxGapMillis = Math.max(maxGapMillis, loop.getElapsed(lastCallNanos).toMillis());
            lastCallNanos = startNanos;
            loop.schedule(CALL_LATENCY, () -> {
                scheduler.recordOutcome(name, new CallOutcome.Conflict());
                schedulers.forEach(node -> node.recordCommit(name));
                alarm.wakeAt(startNanos + Duration.ofSeconds(1).toNanos());
            });
        }
    }

    @Test
    void tablesShareTheAcceptedRateEvenly() {
        startTables(20);

        limitCatalog(5);
        loop.advance(Duration.ofMinutes(2));

        assertThat(acceptedCount).isGreaterThan(550);
        assertThat(refusedCount).isLessThan(acceptedCount / 2);
        assertThat(tables).allSatisfy(table -> assertThat(table.maxGapMillis).isLessThan(7_500));
    }

    @Test
    void limitBelowOneCallPerNodeAndSecondCausesFewRefusals() {
        startTables(8);

        limitCatalog(2);
        loop.advance(Duration.ofMinutes(2));

        assertThat(refusedCount).isLessThan(acceptedCount / 2);
        assertThat(acceptedCount).isGreaterThan(200);
    }

    @Test
    void fullRateOfFewTablesReturnsWithinTwelveSeconds() {
        startTables(20);
        limitCatalog(5);
        loop.advance(Duration.ofSeconds(40));

        limitCatalog(1e9);
        loop.advance(Duration.ofSeconds(12));
        acceptedCount = 0;
        loop.advance(Duration.ofSeconds(2));

        assertThat(acceptedCount).isGreaterThanOrEqualTo(38);
    }

    @Test
    void fullRateReturnsSoonAfterTheLimitEnds() {
        startTables(300);
        limitCatalog(20);
        loop.advance(Duration.ofSeconds(60));

        limitCatalog(1e9);
        loop.advance(Duration.ofSeconds(4));
        acceptedCount = 0;
        loop.advance(Duration.ofSeconds(2));

        assertThat(acceptedCount).isGreaterThan(550);
    }

    @Test
    void tablesThatAreAlwaysRefusedDoNotStarveTheOthers() {
        startTables(30);
        tables.subList(6, 30).forEach(table -> table.isAlwaysRefused = true);
        loop.advance(Duration.ofSeconds(90));
        tables.forEach(table -> table.maxGapMillis = 0);

        loop.advance(Duration.ofSeconds(30));

        assertThat(tables.subList(0, 6))
                .allSatisfy(table -> assertThat(table.maxGapMillis).isEqualTo(1_000));
    }

    @Test
    void firstRefusalsOfSomeTablesDoNotStallAnotherOfTheirNode() {
        startTables(12);
        List.of(0, 3, 6).forEach(index -> tables.get(index).isAlwaysRefused = true);

        loop.advance(Duration.ofSeconds(60));

        assertThat(tables.get(9).maxGapMillis).isLessThan(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void tablesThatAreOftenRefusedDelayOthersOnlyAtFirst(int earlierOutageSeconds) {
        startTables(48);
        if (earlierOutageSeconds > 0) {
            tables.forEach(table -> table.isAlwaysRefused = true);
            loop.advance(Duration.ofSeconds(earlierOutageSeconds));
            tables.forEach(table -> table.isAlwaysRefused = false);
            loop.advance(Duration.ofSeconds(10));
            tables.forEach(table -> table.maxGapMillis = 0);
        }
        tables.subList(0, 30).forEach(table -> table.refusalProbability = 0.75);
        List<Table> healthyTables = tables.subList(30, 48);

        loop.advance(Duration.ofSeconds(30));
        assertThat(healthyTables)
                .allSatisfy(table -> assertThat(table.maxGapMillis).isLessThanOrEqualTo(7_000));

        tables.forEach(table -> table.maxGapMillis = 0);
        loop.advance(Duration.ofSeconds(60));
        assertThat(healthyTables)
                .allSatisfy(table -> assertThat(table.maxGapMillis).isEqualTo(1_000));
    }

    @Test
    void oneRefusedTableDelaysNoOther() {
        startTables(30);
        tables.get(0).isAlwaysRefused = true;

        loop.advance(Duration.ofSeconds(30));

        assertThat(tables.subList(1, 30))
                .allSatisfy(table -> assertThat(table.maxGapMillis).isEqualTo(1_000));
    }

    @Test
    void outageLeavesNoLimit() {
        startTables(20);
        limitCatalog(0);
        loop.advance(Duration.ofSeconds(6));

        limitCatalog(1e9);
        loop.advance(Duration.ofSeconds(1));

        assertThat(acceptedCount).isEqualTo(20);
    }

    private void startTables(int count) {
        for (int index = 0; index < count; index++) {
            Table table = new Table();
            tables.add(table);
            table.alarm.wakeAt(Duration.ofSeconds(1).toNanos() * index / count);
        }
        refillTokens();
        loop.advance(Duration.ofSeconds(10));
    }

    private void limitCatalog(double requestsPerSecond) {
        allowedPerSecond = requestsPerSecond;
        catalogTokens = new TokenBucket(requestsPerSecond, requestsPerSecond);
        acceptedCount = 0;
    }

    private void refillTokens() {
        catalogTokens.addTokens(allowedPerSecond / 100);
        loop.schedule(Duration.ofMillis(10), this::refillTokens);
    }
}
