package io.epochsink.harness.part;

import com.google.common.base.Preconditions;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.reader.FileChanges;
import io.epochsink.harness.reader.SnapshotScanner;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.Json;
import io.epochsink.storage.CatalogOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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

    @ArgGroup(multiplicity = "1")
    private Input input;

    @Option(names = "--threads", paramLabel = "N", description = "Default: two for each core.")
    private int threadCount = 2 * Runtime.getRuntime().availableProcessors();

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Gzipped if it ends in .gz.")
    private Path outputFile;

    /** Exactly one field is set. */
    static final class Input {
        @Option(names = "--files", paramLabel = "FILE", description = "This shard's output of 'list-files'.")
        @Nullable
        Path listFile;

        @ArgGroup(exclusive = false)
        @Nullable
        OwnListing ownListing;
    }

    /** Without 'list-files', each shard reads every manifest. */
    static final class OwnListing extends ListingOptions {
        @Option(names = "--shard-index", paramLabel = "I", description = "From 0 (default: 0).")
        private int shardIndex;

        void listShard(TableAccess access, Consumer<FileChanges> output) {
            Preconditions.checkArgument(
                    shardIndex >= 0 && shardIndex < getShardCount(),
                    "--shard-index is %s, expected 0 to %s",
                    shardIndex,
                    getShardCount() - 1);
            listFiles(access, shards -> output.accept(shards.get(shardIndex)));
        }
    }

    @Override
    public Integer call() throws IOException {
        List<Observation> observations = new ArrayList<>();
        try (var access = new TableAccess(catalogOptions.loadProperties(), threadCount)) {
            var scanner = new SnapshotScanner(access, planOption.readPlan().createAllLoads(), observations::add);
            if (input.listFile != null) {
                Json.readLines(input.listFile, FileChanges.class, scanner::startScan);
            } else {
                Objects.requireNonNull(input.ownListing).listShard(access, scanner::startScan);
            }
            scanner.finishScans();
        }
        Json.writeLines(outputFile, observations);
        return 0;
    }
}
