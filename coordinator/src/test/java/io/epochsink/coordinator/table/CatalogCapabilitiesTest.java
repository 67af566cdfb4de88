package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.epochsink.coordinator.table.CatalogCapabilities.Feature;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatalogCapabilitiesTest {
    private static final CommitIntent FENCE = new CommitIntent.Fence(Map.of());
    private static final List<CommitIntent> PLAIN = List.of(FENCE);
    private static final List<CommitIntent> CHAINED = List.of(FENCE, FENCE);
    private static final List<CommitIntent> EXPIRING = List.of(FENCE, new CommitIntent.Expiry(List.of(-2L)));
    private static final List<CommitIntent> CHAINED_AND_EXPIRING = List.of(FENCE, FENCE, EXPIRING.get(1));

    private final ManualEventLoop loop = new ManualEventLoop();
    private final CatalogCapabilities capabilities = new CatalogCapabilities("db.table", loop);
    private final List<Long> snapshotIds = new ArrayList<>(List.of(0L));
    private long lastRequestId;

    @Test
    void refusalOfARequestWithTwoFeaturesIsAttributedToOne() {
        refuseThenApplyPlain(CHAINED_AND_EXPIRING, 1);
        assertThat(capabilities.allowsRequest(CHAINED_AND_EXPIRING)).isFalse();

        applyRequest(CHAINED);
        refuseThenApplyPlain(EXPIRING, 2);

        assertThat(capabilities.allowsRequest(CHAINED)).isTrue();
        assertThat(capabilities.allowsRequest(EXPIRING)).isFalse();
    }

    @Test
    void outageThatAlsoFailsPlainRequestsRefusesNothing() {
        for (int outage = 0; outage < 5; outage++) {
            sendRequest(EXPIRING);
            refuseThenApplyPlain(PLAIN, 1);
        }

        assertThat(capabilities.allowsRequest(CHAINED_AND_EXPIRING)).isTrue();
    }

    @Test
    void removalThatIsAcknowledgedAndIgnoredIsRefused() {
        for (int commit = 0; commit < 3; commit++) {
            applyRequest(List.of(FENCE, new CommitIntent.Expiry(List.of(0L))));
        }

        assertThat(capabilities.isRefused(Feature.SNAPSHOT_REMOVAL)).isTrue();
    }

    @Test
    void probeIntervalDoublesAndStartsAgainOnceTheFeatureWasAccepted() {
        refuseThenApplyPlain(CHAINED, 3);
        assertThat(measureSecondsUntilProbe()).isEqualTo(10);
        refuseThenApplyPlain(CHAINED, 1);
        assertThat(measureSecondsUntilProbe()).isEqualTo(20);

        applyRequest(CHAINED);
        refuseThenApplyPlain(CHAINED, 2);
        assertThat(measureSecondsUntilProbe()).isZero();
        refuseThenApplyPlain(CHAINED, 1);
        assertThat(measureSecondsUntilProbe()).isEqualTo(10);
    }

    private int measureSecondsUntilProbe() {
        int seconds = 0;
        for (; seconds < 1_000 && !capabilities.allowsRequest(CHAINED); seconds++) {
            loop.advance(Duration.ofSeconds(1));
        }
        return seconds;
    }

    private void refuseThenApplyPlain(List<CommitIntent> refused, int count) {
        for (int index = 0; index < count; index++) {
            sendRequest(refused);
            applyRequest(PLAIN);
        }
    }

    private void applyRequest(List<CommitIntent> intents) {
        sendRequest(intents);
        snapshotIds.add(lastRequestId);
        capabilities.observeVersion(createVersion());
    }

    private void sendRequest(List<CommitIntent> intents) {
        Optional<TableVersion> version = Optional.of(createVersion());
        TableView view = Reflection.newProxy(TableView.class, (proxy, findVersion, arguments) -> version);
        capabilities.recordCall(view, intents, ++lastRequestId).run();
    }

    private TableVersion createVersion() {
        Map<Long, SnapshotInfo> snapshots = Maps.toMap(
                snapshotIds,
                id -> new SnapshotInfo(
                        id, -1, new SequenceNumber(id), 0, SnapshotInfo.Origin.OWN, "", Map.of(), false));
        long headId = Collections.max(snapshotIds);
        return new TableVersion(
                "uuid",
                new SequenceNumber(headId),
                headId,
                snapshots,
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                List.of(),
                0,
                "");
    }
}
