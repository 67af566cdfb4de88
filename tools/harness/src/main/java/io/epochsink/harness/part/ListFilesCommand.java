package io.epochsink.harness.part;

import com.google.common.collect.Lists;
import io.epochsink.harness.reader.FileChanges;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.Json;
import io.epochsink.storage.CatalogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads the manifests for all shards of a scan. */
@Command(
        name = "list-files",
        description =
                "Reads each manifest of the recorded snapshots once, and writes the input of each shard of 'scan'.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class ListFilesCommand implements Callable<Integer> {
    @Mixin
    private final CatalogOptions catalogOptions = new CatalogOptions();

    @Mixin
    private final ListingOptions listing = new ListingOptions();

    @Option(names = "--threads", paramLabel = "N", description = "Default: eight for each core.")
    private int threadCount = 8 * Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives files-I.jsonl.gz for each shard I.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        Files.createDirectories(outputDirectory);
        List<List<FileChanges>> shardsBySnapshot = new ArrayList<>();
        try (var access = new TableAccess(catalogOptions.loadProperties(), threadCount)) {
            listing.listFiles(access, shardsBySnapshot::add);
        }
        IntStream.range(0, listing.getShardCount())
                .parallel()
                .forEach(index -> Json.writeLines(
                        outputDirectory.resolve("files-" + index + ".jsonl.gz"),
                        Lists.transform(shardsBySnapshot, shards -> shards.get(index))));
        return 0;
    }
}
