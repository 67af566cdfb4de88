package io.epochsink.coordinator.table.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.TableVersion;
import io.epochsink.testing.ManualEventLoop;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RewriteLeasesTest {
    private static final MaintenanceSettings SETTINGS = MaintenanceSettings.parseProperties(Map.of());

    private final ManualEventLoop loop = new ManualEventLoop();
    private final RewriteLeases leases = new RewriteLeases(loop);

    @Test
    void newLeaseIsNotBelowTheFloorOfAnEarlierCommitter() {
        TableVersion version = createVersion(1, Map.of(Rewrite.LEASE_FLOOR_PROPERTY, "50000"));

        assertThat(leases.issueLease(version, SETTINGS.rewrites())).isEqualTo(50_000);
    }

    @Test
    void revocationSparesTheLeaseOfARunningRewrite() {
        long lease = leases.issueLease(createVersion(1, Map.of()), SETTINGS.rewrites());
        TableVersion later = createVersion(600, Map.of());
        loop.advance(SETTINGS.cleanup().getCheckInterval());

        leases.planRevocation(later, SETTINGS, lease);

        assertThat(leases.planProperties(later)).containsEntry(Rewrite.LEASE_FLOOR_PROPERTY, Long.toString(lease));
    }

    private static TableVersion createVersion(long sequenceNumber, Map<String, String> properties) {
        return new TableVersion(
                "table",
                new SequenceNumber(sequenceNumber),
                -1,
                Map.of(),
                Map.of(),
                properties,
                Map.of(),
                Map.of(),
                List.of(),
                0,
                "");
    }
}
