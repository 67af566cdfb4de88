package io.epochsink.harness.part;

import com.google.common.collect.Lists;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.part.RecordCommand.CatalogRecord;
import io.epochsink.harness.reader.FileChanges;
import io.epochsink.harness.reader.FileLister;
import io.epochsink.harness.reader.ShardAssigner;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The options that select the snapshots to scan, and divide their files among shards. */
@SuppressWarnings("NullAway.Init") // picocli sets required options.
class ListingOptions {
    @Option(names = "--record", required = true, paramLabel = "FILE", description = "The output of 'record'.")
    private Path recordFile;

    @Option(names = "--shard-count", paramLabel = "N", description = "Default: 1.")
    private int shardCount = 1;

    @Option(
            names = "--final-only",
            description = "Takes only the last snapshot. That still verifies every record, but does not check P3.")
    private boolean finalOnly;

    int getShardCount() {
        return shardCount;
    }

    /** Reads the manifests, and passes the shards of each snapshot to {@code output}. */
    void listFiles(TableAccess access, Consumer<List<FileChanges>> output) {
        var assigner = new ShardAssigner(shardCount);
        Consumer<FileChanges> splitter = changes -> output.accept(assigner.splitChanges(changes));
        CatalogRecord record = Json.readFile(recordFile, CatalogRecord.class);
        record.snapshots().stream()
                .collect(Collectors.groupingBy(RecordedSnapshot::table, TreeMap::new, Collectors.toList()))
                .forEach((table, snapshots) -> {
                    if (!finalOnly) {
                        new FileLister(access, table, Kind.INCREMENTAL)
                                .listChanges(Lists.transform(snapshots, RecordedSnapshot::parseSnapshot), splitter);
                    }
                    FileLister.listFinalState(
                            access,
                            snapshots.get(snapshots.size() - 1),
                            Optional.ofNullable(record.deadLetterSnapshots().get(table)),
                            splitter);
                });
    }
}
