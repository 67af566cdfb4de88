package io.epochsink.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.history.LogDirectory;
import io.epochsink.table.history.LogHead;
import io.epochsink.table.v1.LogSegment;
import io.epochsink.table.v1.LogSnapshot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NotFoundException;

/** Loads tables from their catalog, and their commit logs from storage. Methods are thread-safe, and block. */
final class LogReader implements AutoCloseable {
    private static final int THREAD_COUNT = 32;
    private static final long MAX_CACHED_SEGMENT_BYTES = 64 << 20;
    private static final int MAX_CACHED_TABLE_COUNT = 32;

    /** A walk reads this many segments one by one, and then all others in parallel. */
    private static final int MAX_SEQUENTIAL_READS = 4;

    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final InstantSource clock;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(THREAD_COUNT, DaemonThreads.createFactory("log-reader"));
    private final Cache<TableIdentifier, CatalogTable> tables =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_TABLE_COUNT).build();
    private final Cache<String, LogSegment> segments = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_SEGMENT_BYTES)
            .weigher((String location, LogSegment segment) -> segment.getSerializedSize())
            .build();

    LogReader(Map<String, String> catalogProperties, InstantSource clock) {
        this.clock = clock;
        catalog = new CatalogClient(catalogProperties);
        storage = ObjectStorage.create(catalogProperties, catalog.getCredentials());
    }

    /** Returns nothing if the table does not exist. */
    Optional<StoredTable> findTable(TableIdentifier identifier) {
        return catalog.loadTable(identifier, tables.getIfPresent(identifier)).map(loaded -> {
            tables.put(identifier, loaded);
            return new StoredTable(
                    identifier.toString(),
                    loaded.metadata(),
                    LogDirectory.open(
                            storage.withProperties(() -> catalog.getStorageProperties(identifier)), loaded.metadata()));
        });
    }

    /** Throws {@link InvalidJobException} if the table's properties are invalid, or turn the log off. */
    TableLog readLog(StoredTable stored) {
        TableMetadata table = stored.metadata();
        MaintenanceSettings settings = MaintenanceSettings.parseProperties(table.properties());
        if (!settings.isCommitLogActive()) {
            throw new InvalidJobException(
                    "The commit log of table %s is off; epochsink table status says why".formatted(stored.name()));
        }
        LogDirectory directory = stored.directory();
        Optional<LogHead> head = LogHead.readFrom(table);
        long cutoffMillis = clock.millis() - settings.cleanup().gracePeriod().toMillis();
        List<LogSegment> chain =
                readChain(directory, head.map(LogHead::location).orElse(""), cutoffMillis);
        List<LogSnapshot> snapshots = chain.stream()
                .flatMap(segment -> segment.getSnapshotsList().stream())
                .toList();
        return new TableLog(
                stored.name(),
                table,
                directory,
                head,
                snapshots,
                chain.isEmpty() || chain.get(0).getPreviousLocation().isEmpty(),
                cutoffMillis,
                settings.cleanup().gracePeriod(),
                settings.commitLog().interval());
    }

    Executor getThreads() {
        return threads;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        catalog.close();
        storage.close();
    }

    /** Returns the segments from the last one before {@code cutoffMillis} on, which has the state at that time. */
    private List<LogSegment> readChain(LogDirectory directory, String headLocation, long cutoffMillis) {
        List<LogSegment> newestFirst = new ArrayList<>();
        int readCount = 0;
        String location = headLocation;
        while (!location.isEmpty()) {
            if (segments.getIfPresent(location) == null && ++readCount == MAX_SEQUENTIAL_READS + 1) {
                prefetchSegments(directory, cutoffMillis);
            }
            try {
                newestFirst.add(readSegment(directory, location));
            } catch (NotFoundException e) {
                if (newestFirst.isEmpty()) {
                    throw e;
                }
                // The log was trimmed under a shorter grace period.
                break;
            }
            if (LogDirectory.parseTime(location) < cutoffMillis) {
                break;
            }
            location = newestFirst.get(newestFirst.size() - 1).getPreviousLocation();
        }
        return Lists.reverse(newestFirst);
    }

    /** A segment that fails here may not be part of the log. If it is, the walk reads it again and reports the error. */
    private void prefetchSegments(LogDirectory directory, long cutoffMillis) {
        CompletableFuture.allOf(directory.listSegments().stream()
                        .filter(location -> LogDirectory.parseTime(location) >= cutoffMillis)
                        .map(location -> CompletableFuture.runAsync(() -> readSegment(directory, location), threads))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(failure -> null)
                .join();
    }

    private LogSegment readSegment(LogDirectory directory, String location) {
        LogSegment segment = segments.getIfPresent(location);
        if (segment == null) {
            segment = directory.readSegment(location);
            segments.put(location, segment);
        }
        return segment;
    }
}
