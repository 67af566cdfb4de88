package io.epochsink.coordinator.pool;

import io.epochsink.protocol.v1.PoolOverview;
import io.epochsink.protocol.v1.PoolProcessOverview;
import java.util.Collection;
import java.util.Comparator;

/** Describes a pool for {@code pool status}. */
final class PoolOverviews {
    private PoolOverviews() {}

    static PoolOverview createOverview(PoolStatus status, Collection<PoolProcess> processes) {
        PoolOverview.Builder overview = PoolOverview.newBuilder()
                .setName(status.pool())
                .setCapacityCores(status.capacityCores())
                .setLoadCores(status.loadCores())
                .setSpareCores(status.spareCores())
                .setMissingWriterCount(status.missingWriterCount());
        for (PoolProcess process : processes.stream()
                .sorted(Comparator.comparing(each -> each.name))
                .toList()) {
            PoolProcessOverview.Builder entry = overview.addProcessesBuilder()
                    .setName(process.name)
                    .setZone(process.zone)
                    .setRelease(process.stream.getRelease())
                    .setCapacityCores(process.capacityCores);
            process.getShares()
                    .forEach(share -> entry.addJobsBuilder()
                            .setJob(share.getJob())
                            .setWriterCount(share.getWriterCount())
                            .setLoadCores(share.getLoadCores())
                            .setRecordsPerSecond(share.getRecordsPerSecond())
                            .setError(share.getError()));
        }
        return overview.build();
    }
}
