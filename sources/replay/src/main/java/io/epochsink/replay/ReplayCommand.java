package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Multiset;
import io.epochsink.admin.AdminClient;
import io.epochsink.admin.ConnectionOptions;
import io.epochsink.admin.JobFile;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.format.PayloadEncoder;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.format.SchemaFileTag;
import io.epochsink.sources.kafka.RecordRestorer;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.PropertiesFiles;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.definition.TableDefinition;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code job replay-dead-letters} command. */
@Command(description = "Saves the job's dead letters that now fit its table, each once. Repeating it is harmless.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReplayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The job's name, or the last job file of a deleted job.")
    private String jobNameOrFile;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Only those whose reason contains this text.")
    private String reason = "";

    @Option(
            names = "--type",
            paramLabel = "CODE",
            split = ",",
            description = "Only those of this type, such as unknown_field. Repeatable.")
    private List<String> typeCodes = new ArrayList<>();

    @Option(
            names = "--slice",
            paramLabel = "NAME",
            description = "Only those of this file or Kafka partition. Repeatable.")
    private List<String> slices = new ArrayList<>();

    @Option(names = "--from-epoch", paramLabel = "N", description = "Only those of this or a later epoch.")
    private long firstEpoch;

    @Option(names = "--dry-run", description = "Only count them.")
    private boolean isDryRun;

    @Option(names = "--list", description = "Only print those that are not replayed, as JSON Lines.")
    private boolean isListing;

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
        Predicate<DeadLetter> isSelected = createFilter();
        Map<String, String> catalogProperties = catalogOptions.loadProperties();
        try (AdminClient admin = connection.openForChange();
                CatalogClient catalog = new CatalogClient(catalogProperties);
                ObjectStorage sharedStorage = ObjectStorage.create(catalogProperties)) {
            JobDetails job = readJob(admin);
            JobSpec spec = job.getSpec();
            ObjectStorage storage = sharedStorage.withProperties(
                    () -> catalog.getStorageProperties(TableDefinition.parseIdentifier(spec.getTable())));
            // First, because it follows the main table and so must not be the newer of the two.
            LoadedTable deadLetters =
                    loadDeadLetterTable(catalog, sharedStorage, DeadLetterTable.getTableName(spec.getTable()));
            ReplayTarget target = new ReplayTarget(
                    spec, new TableClient(catalog, storage, spec.getTable()), storage, admin::runTableRequest);
            DeadLetterReader reader = new DeadLetterReader(deadLetters, storage, spec.getName());
            DeadLetterClassifier classifier = new DeadLetterClassifier(reader, target.getWatermark());
            PartitionedScan scan = new PartitionedScan(reader, target, classifier, firstEpoch, isSelected);
            if (isListing) {
                scan.forEachPass(letters -> printUnreplayed(letters, target, classifier));
            } else {
                printResults(replayDeadLetters(job, scan));
            }
        }
        return 0;
    }

    /** The cluster has no definition of a deleted job. For any other, it has the current one. */
    private JobDetails readJob(AdminClient admin) {
        Optional<JobDetails> named = admin.findJob(jobNameOrFile);
        if (named.isPresent()) {
            return named.get();
        }
        Path file = Path.of(jobNameOrFile);
        checkArgument(
                Files.isRegularFile(file),
                "no job is named '%s'; for a deleted job, give its job file instead of its name",
                jobNameOrFile);
        JobSpec spec = JobFile.read(file).buildSpec(Instant.now());
        return admin.findJob(spec.getName())
                .filter(current -> current.getSpec().getTable().equals(spec.getTable()))
                .orElseGet(() -> RequiredMappings.describeDeletedJob(spec));
    }

    private Predicate<DeadLetter> createFilter() {
        List<DeadLetterReason> types = typeCodes.stream()
                .map(code -> DeadLetterReason.findByCode(code)
                        .orElseThrow(() -> new ParameterException(
                                command.commandLine(),
                                "--type is '%s', expected one of %s"
                                        .formatted(
                                                code,
                                                Stream.of(DeadLetterReason.values())
                                                        .map(DeadLetterReason::getCode)
                                                        .toList()))))
                .toList();
        return letter -> (letter.reason().contains(reason)
                        || SchemaFileTag.parseText(letter.reason(), /* hasSchemaFile= */ true)
                                .filter(reason::equals)
                                .isPresent())
                && (types.isEmpty() || types.contains(letter.getType()))
                && (slices.isEmpty() || slices.contains(letter.slice()));
    }

    /** Fails if the manifest list of the table's head is damaged. */
    private static LoadedTable loadDeadLetterTable(CatalogClient catalog, ObjectStorage storage, String name) {
        TableClient client = new TableClient(
                catalog,
                storage.withProperties(() -> catalog.getStorageProperties(TableDefinition.parseIdentifier(name))),
                name);
        LoadedTable table = ReplayTarget.loadTable(client);
        client.readManifests(table);
        return table;
    }

    private void printUnreplayed(Iterable<DeadLetter> letters, ReplayTarget target, DeadLetterClassifier classifier) {
        for (DeadLetter letter : letters) {
            if (!target.isReplayed(letter) && classifier.findOrigin(letter) != DeadLetterClassifier.Origin.SUPERSEDED) {
                command.commandLine()
                        .getOut()
                        .println(JsonNodeFactory.instance
                                .objectNode()
                                .put("slice_name", letter.slice())
                                .put("source_offset", letter.offset())
                                .put("epoch", letter.epoch())
                                .put("type", letter.getType().getCode())
                                .put("reason", letter.reason()));
            }
        }
    }

    private void printResults(Multiset<Replay.Result> results) {
        PrintWriter output = command.commandLine().getOut();
        output.printf(
                "%s %d dead letters. %d were saved earlier, %d still do not fit, and %d are incomplete.%n",
                isDryRun ? "Would save" : "Saved",
                results.count(Replay.Result.SAVED),
                results.count(Replay.Result.SAVED_EARLIER),
                results.count(Replay.Result.REFUSED),
                results.count(Replay.Result.INCOMPLETE));
        if (results.contains(Replay.Result.SUPERSEDED)) {
            output.printf(
                    "Skipped %d from before the table was recreated or restored, or the job restarted from the beginning.%n",
                    results.count(Replay.Result.SUPERSEDED));
        }
        checkState(
                !results.contains(Replay.Result.INPUT_RELEASED),
                "%s dead letters were skipped, because a rollback has removed their epochs and all earlier ones of the job, so another job may save those records; read them from the source with a new job, and delete them from the dead-letter table",
                results.count(Replay.Result.INPUT_RELEASED));
        checkState(
                !results.contains(Replay.Result.MAYBE_ROLLED_BACK),
                "%s dead letters were skipped, because they were saved earlier and the table's history does not show whether that was rolled back; if the table has their rows, run epochsink table confirm-replays TABLE",
                results.count(Replay.Result.MAYBE_ROLLED_BACK));
        checkState(
                !results.contains(Replay.Result.UNKNOWN_ORIGIN),
                "%s dead letters were skipped, because they may be from before the table was recreated or restored, or the job restarted from the beginning; see 'Replaying dead letters' in docs/records.md",
                results.count(Replay.Result.UNKNOWN_ORIGIN));
        checkState(
                !results.contains(Replay.Result.OTHER_SCHEMA_FILE),
                "%s dead letters were skipped, because they match another schema file than the job's or may do so, and the job's could read their values as other fields; if it is right for them, repeat the command with --reason and the schema file in their reason, or --reason '%s' if that has none",
                results.count(Replay.Result.OTHER_SCHEMA_FILE),
                SchemaFileTag.UNKNOWN_TEXT);
    }

    private Multiset<Replay.Result> replayDeadLetters(JobDetails job, PartitionedScan scan) throws IOException {
        JobSpec spec = job.getSpec();
        SourceOptions source = SourceSpecs.parseOptions(spec.getSource());
        checkArgument(
                source instanceof KafkaOptions || source instanceof JsonlOptions,
                "job %s has a source of type %s; expected kafka or jsonl",
                spec.getName(),
                spec.getSource().getType());
        Map<String, String> kafkaProperties = kafkaPropertiesFile == null
                ? Map.of()
                : PropertiesFiles.readProperties("--kafka-properties", kafkaPropertiesFile);
        RecordFormats formats = RecordFormats.createForReplay(kafkaProperties);
        String currentTag =
                formats.findSchemaFileTag(source).map(SchemaFileTag::getText).orElse("");
        PayloadEncoder payloads =
                formats.createEncoder(source, scan.target().getTable().getLayout(spec));
        try (BatchEncoder encoder = new BatchEncoder(spec, formats);
                RecordRestorer restorer =
                        source instanceof KafkaOptions kafka ? new RecordRestorer(kafka, kafkaProperties) : null) {
            Replay replay = new Replay(job, scan.target(), encoder, isDryRun);
            scan.forEachPass(letters -> replay.replayDeadLetters(
                    letters,
                    scan.classifier(),
                    letter -> SchemaFileTag.parseText(letter.reason(), !currentTag.isEmpty())
                            .filter(tag -> !tag.equals(currentTag) && !reason.contains(tag))
                            .isPresent(),
                    letter -> restorer == null
                            ? Optional.of(ByteBuffers.toByteArray(letter.value()))
                            : restorer.restoreRecord(letter.slice(), letter.offset(), letter.value())
                                    .flatMap(payloads::encodeRecord)));
            return replay.getResults();
        }
    }
}
