package io.epochsink.sources.kafka;

import io.epochsink.sources.options.StartPosition;
import io.epochsink.sources.spi.SourceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Resolves {@code source.start_from} for the partitions of one topic. */
final class StartOffsets {
    private StartOffsets() {}

    /** Blocks. Throws {@link SourceException} if a partition with records has no offset, since a guess could repeat them. */
    static Map<TopicPartition, Long> resolveOffsets(
            StartPosition position, List<TopicPartition> partitions, KafkaAdmin admin) {
        Map<TopicPartition, Long> earliest = admin.fetchOffsets(partitions, OffsetSpec.earliest());
        if (position instanceof StartPosition.Earliest) {
            return earliest;
        }
        // The end is read before the timestamp's offset, so that a record that arrives between the two is not skipped.
        Map<TopicPartition, Long> offsets = admin.fetchOffsets(partitions, OffsetSpec.latest());
        if (position instanceof StartPosition.AtTimestamp timestamp) {
            admin.fetchOffsets(
                            partitions,
                            OffsetSpec.forTimestamp(Math.max(0, timestamp.time().toEpochMilli())))
                    .forEach((partition, offset) -> {
                        if (offset >= 0) {
                            offsets.put(partition, offset);
                        }
                    });
        } else if (position instanceof StartPosition.GroupOffsets group) {
            Map<String, Long> committed = new HashMap<>();
            admin.fetchGroupOffsets(group.groupId(), partitions)
                    .forEach((partition, offset) ->
                            committed.put(PartitionSlice.formatSliceName(partition), offset.offset()));
            replaceEndOffsets(offsets, earliest, committed, "consumer group " + group.groupId());
        } else if (position instanceof StartPosition.ExplicitOffsets explicit) {
            replaceEndOffsets(offsets, earliest, explicit.offsets(), "source.start_from.offsets");
        }
        return offsets;
    }

    private static void replaceEndOffsets(
            Map<TopicPartition, Long> offsets,
            Map<TopicPartition, Long> earliest,
            Map<String, Long> givenOffsets,
            String origin) {
        offsets.replaceAll((partition, endOffset) -> {
            Long given = givenOffsets.get(PartitionSlice.formatSliceName(partition));
            if (given == null && !endOffset.equals(earliest.get(partition))) {
                throw new SourceException(
                        "Kafka partition " + partition + " has records, but " + origin + " has no offset for it");
            }
            return given == null ? endOffset : given;
        });
    }
}
