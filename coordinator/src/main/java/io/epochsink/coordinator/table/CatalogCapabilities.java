package io.epochsink.coordinator.table;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns which optional features of a request the table's catalog supports.
 *
 * <p>A reply's status proves nothing: catalogs refuse a feature with 400, 409 or 500, or acknowledge and ignore it. So a
 * retry omits every optional feature of the call that it follows. If that retry is applied on the same base, each omitted feature counts one refusal. A later request has at most one feature with refusals, so its result is attributed to that feature alone.
 */
final class CatalogCapabilities {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCapabilities.class);

    /** How many refusals in a row turn a feature off. */
    private static final int REFUSAL_THRESHOLD = 3;

    private static final ExponentialBackoff PROBE_BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(10), Duration.ofMinutes(10));

    enum Feature {
        SEVERAL_SNAPSHOTS("several snapshots in a request"),
        SNAPSHOT_REMOVAL("removing snapshots"),
        TAGS("tags"),
        /** A load returns more snapshots than the head. No request depends on it. */
        FULL_HISTORY("full history");

        private final String description;

        Feature(String description) {
            this.description = description;
        }
    }

    private static final class FeatureStatus {
        boolean wasAccepted;
        int refusalCount;
        long probeNanos;
    }

    private record SentRequest(long snapshotId, List<CommitIntent> intents) {}

    /** What a request asserts, explicitly or through its sequence numbers. */
    private record Base(long headSnapshotId, SequenceNumber lastSequenceNumber) {
        Base(TableVersion version) {
            this(version.headSnapshotId(), version.lastSequenceNumber());
        }
    }

    private final String table;
    private final EventLoop loop;
    private final Map<Feature, FeatureStatus> statusByFeature = new EnumMap<>(Feature.class);
    private long appliedRequestCount;

    // The calls on one base.
    private @Nullable Base base;
    private final Queue<SentRequest> sentRequests = EvictingQueue.create(16);
    private final Set<Feature> endedFeatures = EnumSet.noneOf(Feature.class);
    private final Set<Long> endedPlainRequests = new HashSet<>();

    CatalogCapabilities(String table, EventLoop loop) {
        this.table = table;
        this.loop = loop;
    }

    /** Returns whether the next request may hold {@code intents}. */
    boolean allowsRequest(List<CommitIntent> intents) {
        Set<Feature> features = getFeatures(intents);
        return allowsProbe(intents)
                && Collections.disjoint(features, endedFeatures)
                && features.stream()
                                .filter(feature -> getFeatureStatus(feature).refusalCount > 0)
                                .count()
                        <= 1;
    }

    /** Returns whether no feature of {@code intents} is turned off at present. */
    boolean allowsProbe(List<CommitIntent> intents) {
        return getFeatures(intents).stream()
                .noneMatch(
                        feature -> isRefused(feature) && loop.getNanoTime() - getFeatureStatus(feature).probeNanos < 0);
    }

    boolean isRefused(Feature feature) {
        return getFeatureStatus(feature).refusalCount >= REFUSAL_THRESHOLD;
    }

    /** Returns how many of the sent requests a view has shown to be applied. */
    long getAppliedRequestCount() {
        return appliedRequestCount;
    }

    /** Returns what to run when the call has ended, whatever its outcome. */
    Runnable recordCall(TableView view, List<CommitIntent> intents, long snapshotId) {
        view.findVersion().ifPresent(version -> setBase(new Base(version)));
        Base callBase = base;
        sentRequests.add(new SentRequest(snapshotId, intents));
        return () -> {
            if (Objects.equals(callBase, base)) {
                Set<Feature> features = getFeatures(intents);
                endedFeatures.addAll(features);
                if (features.isEmpty() && endedPlainRequests.size() < 2) {
                    endedPlainRequests.add(snapshotId);
                }
            }
        };
    }

    void observeVersion(TableVersion version) {
        Base previous = base;
        Base next = new Base(version);
        if (previous == null
                || previous.equals(next)
                || next.lastSequenceNumber().isBefore(previous.lastSequenceNumber())) {
            return;
        }
        sentRequests.stream()
                .filter(request -> version.snapshots().containsKey(request.snapshotId()))
                .findFirst()
                .ifPresent(applied -> recordAppliedRequest(applied, previous, version));
        setBase(next);
    }

    void populateStatus(TableStatus.Builder status) {
        for (Feature feature : Feature.values()) {
            String state = getFeatureStatus(feature).wasAccepted ? "supported" : "untested";
            status.addCapabilitiesBuilder()
                    .setFeature(feature.description)
                    .setState(isRefused(feature) ? "refused" : state);
        }
    }

    private void setBase(Base next) {
        if (!next.equals(base)) {
            base = next;
            sentRequests.clear();
            endedFeatures.clear();
            endedPlainRequests.clear();
        }
    }

    private void recordAppliedRequest(SentRequest applied, Base previous, TableVersion version) {
        appliedRequestCount++;
        Set<Feature> features = getFeatures(applied.intents());
        Set<Feature> ignored = getFeatures(applied.intents().stream()
                .filter(intent -> wasIgnored(intent, version))
                .toList());
        features.forEach(
                feature -> recordResult(feature, feature == Feature.SEVERAL_SNAPSHOTS || !ignored.contains(feature)));
        // If a request without optional features has failed too, the catalog was failing for another reason.
        if (Set.of(applied.snapshotId()).containsAll(endedPlainRequests)) {
            Sets.difference(endedFeatures, features).forEach(feature -> recordResult(feature, false));
        }
        if (previous.headSnapshotId() != -1) {
            recordResult(Feature.FULL_HISTORY, version.snapshots().containsKey(previous.headSnapshotId()));
        }
    }

    private static boolean wasIgnored(CommitIntent intent, TableVersion version) {
        if (intent instanceof CommitIntent.Expiry expiry) {
            return version.snapshots().keySet().containsAll(expiry.snapshotIds());
        }
        if (intent instanceof CommitIntent.RestoreReference reference) {
            return !version.references().containsKey(reference.name());
        }
        // The tag may have stayed on the snapshot from which the request was to move it.
        return intent instanceof CommitIntent.GuardTag
                && Optional.ofNullable(version.references().get(CommitIntent.GuardTag.TAG))
                        .map(tag -> version.snapshots().get(tag.snapshotId()))
                        .filter(tagged -> tagged.origin() == SnapshotInfo.Origin.GUARD)
                        .isEmpty();
    }

    private void recordResult(Feature feature, boolean isAccepted) {
        FeatureStatus current = getFeatureStatus(feature);
        current.wasAccepted |= isAccepted;
        current.refusalCount = isAccepted ? 0 : IntMath.saturatedAdd(current.refusalCount, 1);
        if (isRefused(feature)) {
            current.probeNanos = loop.getNanoTime()
                    + PROBE_BACKOFF
                            .getDelay(current.refusalCount - REFUSAL_THRESHOLD)
                            .toNanos();
        }
        if (current.refusalCount == REFUSAL_THRESHOLD) {
            LOG.warn(
                    "Table {}: the catalog does not support {}; commits continue without it",
                    table,
                    feature.description);
        }
    }

    private FeatureStatus getFeatureStatus(Feature feature) {
        return statusByFeature.computeIfAbsent(feature, unused -> new FeatureStatus());
    }

    private static Set<Feature> getFeatures(List<CommitIntent> intents) {
        Set<Feature> features = EnumSet.noneOf(Feature.class);
        if (intents.stream().mapToInt(CommitIntent::getSnapshotCount).sum() > 1) {
            features.add(Feature.SEVERAL_SNAPSHOTS);
        }
        for (CommitIntent intent : intents) {
            if (intent instanceof CommitIntent.Expiry) {
                features.add(Feature.SNAPSHOT_REMOVAL);
            } else if (intent instanceof CommitIntent.GuardTag || intent instanceof CommitIntent.RestoreReference) {
                features.add(Feature.TAGS);
            }
        }
        return features;
    }
}
