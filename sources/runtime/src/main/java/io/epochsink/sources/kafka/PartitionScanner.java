package io.epochsink.sources.kafka;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.spi.GracePeriod;
import io.epochsink.sources.spi.SliceDiscovery;
import io.epochsink.sources.spi.SliceDiscovery.Scan;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.Assignment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the partitions of a topic that are not slices yet, and detects that the topic was deleted or recreated. */
final class PartitionScanner implements SliceDiscovery.Scanner {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionScanner.class);

    private final String topicName;
    private final StartOffsets startOffsets;
    private final KafkaCluster cluster;
    /** A broker whose metadata lags may not know a topic that exists. */
    private final GracePeriod missingPeriod = new GracePeriod(Duration.ofSeconds(10));

    private volatile Optional<String> lastError = Optional.empty();
    /** A pool moves a job to another process, whose settings may be right, so an error of this one does not stop the job. */
    private volatile boolean isPoolJob;

    private volatile boolean storesStartFingerprints;
    private Optional<BrokerViews> views = Optional.empty();

    PartitionScanner(String topicName, StartOffsets startOffsets, KafkaCluster cluster) {
        this.topicName = topicName;
        this.startOffsets = startOffsets;
        this.cluster = cluster;
    }

    void setAssignment(Assignment assignment) {
        isPoolJob = !assignment.spec().getPool().isEmpty();
        storesStartFingerprints = assignment.stateVersion() >= 5;
    }

    /** Takes what all brokers know, for the next scan. The admin client asks only one, whose metadata may be stale. */
    void setViews(Optional<BrokerViews> views) {
        this.views = views;
    }

    /** Returns why the latest scan failed. */
    Optional<String> findError() {
        return lastError;
    }

    @Override
    public Scan scanSlices(List<Slice> jobSlices) {
        List<Slice> topicSlices = jobSlices.stream()
                .filter(slice ->
                        slice.getName().startsWith(topicName) && slice.getName().lastIndexOf('-') == topicName.length())
                .toList();
        if (isUnchanged(topicSlices)) {
            missingPeriod.reset();
            lastError = Optional.empty();
            return new Scan(List.of(), Map.of(), true);
        }
        try {
            if (topicSlices.isEmpty()) {
                excludeFencedBrokers();
            }
            TopicDescription topic = cluster.getAdmin().describeTopic(topicName);
            missingPeriod.reset();
            List<Slice> newSlices = createNewSlices(topic, topicSlices);
            lastError = Optional.empty();
            String topicId = TopicIdCheck.getTopicId(topic);
            boolean isComplete =
                    views.map(known -> known.getPartitionCount(topicId) > 0).orElse(true);
            return new Scan(newSlices, Map.of(), isComplete);
        } catch (TimestampSearch.UnfinishedException | StartFingerprints.UnreadException e) {
            lastError = Optional.ofNullable(e.getMessage());
        } catch (UnknownTopicOrPartitionException e) {
            if (missingPeriod.recordFault()) {
                throw new SourceException(
                        "Kafka topic " + topicName + (topicSlices.isEmpty() ? " does not exist" : " was deleted"));
            }
        } catch (KafkaException e) {
            String message = KafkaErrors.describeError(topicName, e);
            if (!topicSlices.isEmpty() || isPoolJob) {
                missingPeriod.reset();
            } else if (missingPeriod.recordFault()) {
                // A job that has never reached its brokers probably has the wrong address or security settings.
                throw new SourceException(message);
            }
            lastError = Optional.of(message);
            LOG.warn("{}; retrying", message);
        }
        return Scan.FAILED;
    }

    /** A broker that is cut off from the controller must neither choose a start offset nor deny a new topic. */
    private void excludeFencedBrokers() {
        // Unlike the probe, this request reports why no broker answers.
        var unused = cluster.getAdmin().fetchBrokers();
        cluster.excludeFencedBrokers(topicName);
    }

    /** The views of all jobs take one request for each broker, so a scan that they answer adds none. */
    private boolean isUnchanged(List<Slice> topicSlices) {
        if (views.isEmpty() || topicSlices.isEmpty()) {
            return false;
        }
        String topicId = topicSlices.get(0).getIdentity();
        return views.get().confirmsTopicId(topicName, topicId)
                && views.get().getPartitionCount(topicId) == topicSlices.size();
    }

    private List<Slice> createNewSlices(TopicDescription topic, List<Slice> topicSlices) {
        String topicId = TopicIdCheck.getTopicId(topic);
        topicSlices.forEach(slice -> TopicIdCheck.checkTopicId(topic.name(), slice.getIdentity(), topicId));
        Set<String> knownNames = topicSlices.stream().map(Slice::getName).collect(Collectors.toSet());
        int partitionCount = Math.max(
                topic.partitions().size(),
                views.map(known -> known.getPartitionCount(topicId)).orElse(0));
        List<TopicPartition> newPartitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .filter(partition -> !knownNames.contains(PartitionSlice.formatSliceName(partition)))
                .toList();
        // A partition that is added to a running job starts at 0, so that records already deleted from it are noticed.
        Map<TopicPartition, Long> offsets =
                topicSlices.isEmpty() ? startOffsets.resolveOffsets(newPartitions) : Map.of();
        Map<TopicPartition, Long> fingerprints =
                storesStartFingerprints ? StartFingerprints.readFingerprints(cluster, offsets) : Map.of();
        return newPartitions.stream()
                .map(partition -> Slice.newBuilder()
                        .setName(PartitionSlice.formatSliceName(partition))
                        .setIdentity(topicId)
                        .setStartOffset(offsets.getOrDefault(partition, 0L))
                        .setStartFingerprint(fingerprints.getOrDefault(partition, 0L))
                        .build())
                .toList();
    }
}
