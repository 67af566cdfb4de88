package io.epochsink.coordinator.table.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitIntent.RestoreReference;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the tags and branches that our snapshot expiry removed.
 *
 * <p>No requirement of a request can assert that a snapshot has no reference, and a catalog removes the references of
 * an expired snapshot. So one that is created after the base of a request was loaded is lost. The table's metadata log
 * has the version that held it, and its files stay for the grace period.
 */
final class ReferenceRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceRestorer.class);

    /** How many earlier versions a new sequencer compares, to find what its predecessor's last requests removed. */
    private static final int INITIAL_VERSION_COUNT = 8;

    /** A read can be damaged although the file is intact, so one failure does not abandon a reference. */
    private static final int MAX_ATTEMPTS = 6;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** The part of one version of the table's metadata that is compared. {@code ownHead} is its head, if it is ours. */
    private record Version(
            String location, SequenceNumber lastSequenceNumber, Optional<SnapshotInfo> ownHead, List<String> names) {
        Version(String location, TableVersion version) {
            this(
                    location,
                    version.lastSequenceNumber(),
                    version.findHead().filter(SnapshotInfo::isOwnCommit),
                    List.copyOf(Sets.difference(version.references().keySet(), Set.of(CommitIntent.GuardTag.TAG))));
        }
    }

    /** The commit of {@code head} removed the reference. */
    private record Removal(RestoreReference intent, SnapshotInfo head, int failureCount, long retryNanos) {}

    private final PlannerContext context;
    private final CallSlot reads;
    private final NavigableMap<String, Removal> removals = new TreeMap<>();

    /** The uncompared versions that are known, by location. Most were loaded from the catalog, and need no read. */
    private final Map<String, Optional<Version>> versions = new HashMap<>();

    private @Nullable String comparedLocation;
    private Optional<Version> comparedVersion = Optional.empty();

    ReferenceRestorer(PlannerContext context) {
        this.context = context;
        reads = new CallSlot(context, "read an earlier version of the table's metadata");
    }

    /** Compares consecutive versions up to {@code current}. */
    void advanceState(TableVersion current, MaintenanceSettings settings) {
        List<String> log = current.metadataLog();
        if (settings.expiry().enabled()
                && !log.isEmpty()
                && !log.get(log.size() - 1).equals(comparedLocation)) {
            versions.put(log.get(log.size() - 1), Optional.of(new Version(log.get(log.size() - 1), current)));
            compareVersions(log);
        }
        // A pending removal blocks the sweep that would raise the floor, so it also lapses with time.
        long cutoffMillis =
                current.findHead().map(SnapshotInfo::timestampMillis).orElse(0L)
                        - settings.cleanup().gracePeriod().toMillis();
        removals.values()
                .removeIf(removal -> removal.head().timestampMillis() <= cutoffMillis
                        || RestorationFloor.coversSequenceNumber(
                                current, removal.head().sequenceNumber().value()));
    }

    /** Returns the references that a request on {@code base} restores. */
    List<RestoreReference> listIntents(TableVersion base) {
        // An uncompared version may have held the reference again, until its owner dropped it.
        return isCompared(base)
                ? removals.values().stream()
                        .filter(removal -> context.loop().getNanoTime() - removal.retryNanos() >= 0)
                        .map(Removal::intent)
                        .toList()
                : List.of();
    }

    Optional<String> findRemovedName() {
        return removals.keySet().stream().findFirst();
    }

    void recordFailure(BuildResult.Unrestorable reference) {
        LOG.warn("Table {}: cannot restore {}: {}", context.table(), reference.name(), reference.reason());
        long retryNanos = context.loop().getNanoTime() + RETRY_DELAY.toNanos();
        removals.computeIfPresent(
                reference.name(),
                (name, removal) ->
                        new Removal(removal.intent(), removal.head(), removal.failureCount() + 1, retryNanos));
        removals.values().removeIf(removal -> removal.failureCount() >= MAX_ATTEMPTS);
    }

    String getError() {
        return reads.getError();
    }

    private boolean isCompared(TableVersion version) {
        return Objects.equals(Iterables.getLast(version.metadataLog(), ""), comparedLocation);
    }

    private void compareVersions(List<String> log) {
        int firstIndex = comparedLocation == null
                ? Math.max(0, log.size() - 1 - INITIAL_VERSION_COUNT)
                : log.lastIndexOf(comparedLocation) + 1;
        if (firstIndex == 0) {
            comparedVersion = Optional.empty();
        }
        List<String> uncompared = log.subList(firstIndex, log.size());
        versions.keySet().retainAll(uncompared);
        for (String location : uncompared) {
            if (!versions.containsKey(location)) {
                if (reads.isFree()) {
                    reads.startCall(
                            context.store().readVersion(location),
                            found -> versions.put(location, found.map(version -> new Version(location, version))));
                }
                return;
            }
            Optional<Version> version = requireNonNull(versions.get(location));
            version.ifPresent(this::recordRemovals);
            comparedVersion = version;
            comparedLocation = location;
        }
    }

    /** Our requests remove no reference on purpose, so each that vanishes with one of our commits is restored. */
    private void recordRemovals(Version current) {
        current.names().forEach(removals::remove);
        Version previous = comparedVersion.orElse(current);
        current.ownHead()
                .filter(head -> head.sequenceNumber().isAfter(previous.lastSequenceNumber()))
                .ifPresent(head -> previous.names().stream()
                        .filter(name -> !current.names().contains(name))
                        .forEach(name -> {
                            LOG.info(
                                    "Table {}: {} was created while its snapshot was being expired, and is restored",
                                    context.table(),
                                    name);
                            removals.put(
                                    name,
                                    new Removal(
                                            new RestoreReference(name, previous.location()),
                                            head,
                                            0,
                                            context.loop().getNanoTime()));
                        }));
    }
}
