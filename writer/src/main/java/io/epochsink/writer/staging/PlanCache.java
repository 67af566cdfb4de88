package io.epochsink.writer.staging;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.writer.record.RecordDecoderFactory;

/** Keeps the latest plan of each job, within a memory limit. An evicted plan is compiled again. It is thread-safe. */
final class PlanCache {
    private static final int PLAN_BYTES_PER_COLUMN = 1 << 10;

    private record Entry(JobSpec spec, TableLayout layout, StagingPlan plan) {}

    private final Cache<String, Entry> entriesByJob;

    private final RecordDecoderFactory decoders;

    PlanCache(long maxBytes, RecordDecoderFactory decoders) {
        this.decoders = decoders;
        entriesByJob = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes / PLAN_BYTES_PER_COLUMN)
                .<String, Entry>weigher((job, entry) -> entry.plan().root().getColumnCount())
                .build();
    }

    /** Within a round the messages are the same instances, so the comparisons return at once. */
    StagingPlan getPlan(Align align) {
        JobSpec spec = align.getSpec();
        TableLayout layout = align.getLayout();
        Entry cached = entriesByJob.getIfPresent(spec.getName());
        StagingPlan plan =
                cached != null && cached.spec().equals(spec) && cached.layout().equals(layout)
                        ? cached.plan()
                        : StagingPlan.compilePlan(spec, layout, decoders);
        entriesByJob.put(spec.getName(), new Entry(spec, layout, plan));
        return plan;
    }
}
