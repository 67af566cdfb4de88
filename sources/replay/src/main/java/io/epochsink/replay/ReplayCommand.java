package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.ConnectionOptions;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.PayloadEncoder;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.kafka.RecordRestorer;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.PropertiesFiles;
import io.epochsink.table.catalog.CatalogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code job replay-dead-letters} command. */
@Command(description = "Saves the job's dead letters that now fit its table, each once. Repeating it is harmless.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReplayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME")
    private String job;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Only those whose reason contains this text.")
    private String reason = "";

    @Option(
            names = "--slice",
            paramLabel = "NAME",
            description = "Only those of this file or Kafka partition. Repeatable.")
    private List<String> slices = new ArrayList<>();

    @Option(names = "--from-epoch", paramLabel = "N", description = "Only those of this or a later epoch.")
    private long firstEpoch;

    @Option(names = "--dry-run", description = "Only count them.")
    private boolean isDryRun;

    @Option(names = "--kafka-properties", paramLabel = "FILE", description = "As for the job's writers.")
    private @Nullable Path kafkaPropertiesFile;

    @Mixin
    private CatalogOptions catalogOptions;

    @Mixin
    private ConnectionOptions connection;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        JobSpec spec;
        try (AdminClient client = connection.openForQuery()) {
            spec = client.getJob(job).getSpec();
        }
        Replay.Counts counts = replayDeadLetters(spec);
        command.commandLine()
                .getOut()
                .printf(
                        "%s %d dead letters. %d were saved earlier, %d still do not fit, and %d are incomplete.%n",
                        isDryRun ? "Would save" : "Saved",
                        counts.savedCount(),
                        counts.earlierCount(),
                        counts.refusedCount(),
                        counts.incompleteCount());
        return 0;
    }

    private Replay.Counts replayDeadLetters(JobSpec spec) throws IOException {
        SourceOptions source = SourceSpecs.parseOptions(spec.getSource());
        checkArgument(
                source instanceof KafkaOptions || source instanceof JsonlOptions,
                "job %s has a source of type %s; expected kafka or jsonl",
                job,
                spec.getSource().getType());
        Map<String, String> catalogProperties = catalogOptions.loadProperties();
        Map<String, String> kafkaProperties = kafkaPropertiesFile == null
                ? Map.of()
                : PropertiesFiles.readProperties("--kafka-properties", kafkaPropertiesFile);
        RecordFormats formats = new RecordFormats(kafkaProperties);

        try (CatalogClient catalog = new CatalogClient(catalogProperties);
                ObjectStorage storage = ObjectStorage.create(catalogProperties);
                BatchEncoder encoder = new BatchEncoder(spec, formats);
                RecordRestorer restorer =
                        source instanceof KafkaOptions kafka ? new RecordRestorer(kafka, kafkaProperties) : null;
                CloseableIterable<Record> rows =
                        readRows(new ReplayOperations(catalog, storage, DeadLetterTable.getTableName(spec.getTable()))
                                .getTable())) {
            ReplayOperations table = new ReplayOperations(catalog, storage, spec.getTable());
            PayloadEncoder payloads = formats.createEncoder(
                    source,
                    TableLayout.newBuilder()
                            .setSchemaJson(SchemaParser.toJson(table.current().schema()))
                            .build());
            return new Replay(spec, table, encoder, isDryRun)
                    .replayRows(
                            rows,
                            letter -> restorer == null
                                    ? Optional.of(ByteBuffers.toByteArray(letter.value()))
                                    : restorer.restoreRecord(letter.slice(), letter.offset(), letter.value())
                                            .flatMap(payloads::encodeRecord));
        }
    }

    private CloseableIterable<Record> readRows(Table deadLetters) {
        return CloseableIterable.filter(
                IcebergGenerics.read(deadLetters)
                        .where(Expressions.and(
                                Expressions.equal("job", job), Expressions.greaterThanOrEqual("epoch", firstEpoch)))
                        .build(),
                row -> ((String) row.getField("reason")).contains(reason)
                        && (slices.isEmpty() || slices.contains((String) row.getField("slice_name"))));
    }
}
