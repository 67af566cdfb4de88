package io.epochsink.harness.part;

import io.epochsink.harness.history.Observation;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.SnapshotScanner.Shard;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.reader.TableReader;
import io.epochsink.harness.util.Json;
import io.epochsink.storage.CatalogOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads one shard of the tables' files. */
@Command(
        name = "scan",
        description = "Reads one shard of the files of each recorded snapshot, compares every row with its regenerated"
                + " event, and writes which events it found.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class ScanCommand implements Callable<Integer> {
    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Mixin
    private final CatalogOptions catalogOptions = new CatalogOptions();

    @Option(names = "--record", required = true, paramLabel = "FILE", description = "The output of 'record'.")
    private Path recordFile;

    @Option(names = "--shard-index", paramLabel = "I", description = "From 0 (default: 0).")
    private int shardIndex;

    @Option(names = "--shard-count", paramLabel = "N", description = "Default: 1.")
    private int shardCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Default: two for each core.")
    private int threadCount = 2 * Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--final-only",
            description = "Reads only the last snapshot. That still verifies every record, but does not check P3.")
    private boolean finalOnly;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Gzipped if it ends in .gz.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException {
        RunPlan plan = planOption.readPlan();
        RecordCommand.CatalogRecord record = Json.readFile(recordFile, RecordCommand.CatalogRecord.class);
        List<Observation> observations = new ArrayList<>();
        try (var access = new TableAccess(catalogOptions.loadProperties(), threadCount)) {
            for (String table : plan.getTables()) {
                var reader = new TableReader(access, table, plan.createAllLoads(), new Shard(shardIndex, shardCount));
                List<RecordedSnapshot> snapshots = record.snapshots().stream()
                        .filter(snapshot -> snapshot.table().equals(table))
                        .toList();
                if (!finalOnly) {
                    reader.scanNextSnapshots(snapshots, observations::add);
                }
                if (!snapshots.isEmpty()) {
                    observations.addAll(reader.scanFinalState(
                            snapshots.get(snapshots.size() - 1),
                            Optional.ofNullable(record.deadLetterSnapshots().get(table))));
                }
            }
        }
        Json.writeLines(outputFile, observations);
        return 0;
    }
}
