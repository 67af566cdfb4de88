package io.epochsink.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.LogSnapshot;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PeriodsTest {
    private static final String ROLLBACK_PREFIX = "rollback ";

    @Test
    void hourIsCompleteAtTheFirstStatePastItsLateness() {
        assertThat(findIndexesByHour("08:30", "09:04", "", "09:05", "09:30", "11:10"))
                .isEqualTo(Map.of(8, 3L, 9, 5L, 10, 5L));
    }

    @Test
    void backfillOpensAnHourAgain() {
        assertThat(findIndexesByHour("07:30", "10:10", "", "08:30")).isEqualTo(Map.of(7, 1L));
        assertThat(findIndexesByHour("07:30", "10:10", "", "08:30", "09:30")).isEqualTo(Map.of(7, 1L, 8, 4L));
    }

    @Test
    void stateBeforeARollbackIsNotListed() {
        assertThat(findIndexesByHour("07:30", "08:10", ROLLBACK_PREFIX + "08:07", "09:10"))
                .isEqualTo(Map.of(8, 3L));
    }

    /** An empty source time stands for a snapshot without one. */
    private static Map<Integer, Long> findIndexesByHour(String... sourceTimes) {
        List<LogSnapshot> snapshots = new ArrayList<>();
        for (String time : sourceTimes) {
            LogSnapshot.Builder snapshot = LogSnapshot.newBuilder()
                    .setId(snapshots.size())
                    .setChange(
                            time.startsWith(ROLLBACK_PREFIX)
                                    ? LogSnapshot.Change.CHANGE_ROLLBACK
                                    : LogSnapshot.Change.CHANGE_APPEND);
            if (!time.isEmpty()) {
                snapshot.putSummary(
                        TableVersion.SOURCE_TIME_PROPERTY,
                        "2027-01-07T%s:00Z".formatted(time.replace(ROLLBACK_PREFIX, "")));
            }
            snapshots.add(snapshot.build());
        }
        Map<Integer, Long> indexes = new TreeMap<>();
        Periods.findCompleteHours(snapshots, Duration.ofMinutes(5))
                .forEach((hour, state) ->
                        indexes.put(hour.atOffset(ZoneOffset.UTC).getHour(), state.getId()));
        return indexes;
    }
}
