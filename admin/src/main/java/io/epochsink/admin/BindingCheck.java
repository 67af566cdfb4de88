package io.epochsink.admin;

import io.epochsink.protocol.v1.JobCheck;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.binding.BindingReport;
import io.epochsink.sources.binding.InitialColumns;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.definition.TableDefinition;
import io.grpc.Status;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/** Checks a job's mappings against its source's schemas and its table. Each method throws {@link AdminException}. */
final class BindingCheck {
    private final JobSpec spec;
    private final Map<String, String> kafkaProperties;
    private final PrintWriter out;
    private final BindingReport report;

    /** Reads the source's schemas, which blocks. */
    BindingCheck(JobSpec spec, Map<String, String> kafkaProperties, PrintWriter out) {
        this.spec = spec;
        this.kafkaProperties = kafkaProperties;
        this.out = out;
        report = BindingReport.readSchemas(spec, kafkaProperties);
    }

    /** Refuses a misspelled mapping. Only writers need to reach the registry, and they repeat the check, so its failure is only printed. */
    static void checkSubmission(JobSpec spec, Map<String, String> kafkaProperties, PrintWriter out) {
        if (SourceSpecs.parseOptions(spec.getSource()).format().mappings().stream()
                .anyMatch(mapping -> mapping.origin() != ColumnMapping.Origin.HEADER
                        && !mapping.path().isEmpty())) {
            new BindingCheck(spec, kafkaProperties, out).checkMappings();
        }
    }

    /** Requires an answer of the registry, unless it needs credentials and the command has none. */
    void checkRegistry() {
        refuseIfPresent(report.findRegistryError()
                .filter(error -> error.getReason() != SchemaException.Reason.UNAUTHORIZED || !kafkaProperties.isEmpty())
                .map(SchemaException::getMessage));
    }

    void checkMappings() {
        report.findRegistryError()
                .ifPresent(error -> out.printf(
                        "The source's fields were not checked, so a misspelled mapping will stop the job. If the registry needs credentials, pass --kafka-properties: %s%n",
                        error.getMessage()));
        refuseIfPresent(report.findMappingError());
    }

    /** Refuses a job without a watermark whose Avro records would share a column. A table that the schema defines separates them. */
    void checkUnions(JobCheck table) {
        if (!table.getHasWatermark() && (table.hasLayout() || spec.getColumnsCount() > 0)) {
            refuseIfPresent(report.findSharingError(table.hasLayout() ? table.getLayout() : createLayout(spec)));
        }
    }

    void printBinding(TableLayout layout) {
        refuseIfPresent(report.findColumnError(layout));
        report.describeBinding(layout).forEach(out::println);
    }

    /** Prints the binding to the table that the job defines. Unless that {@code isCreated}, another one may exist. */
    void printBindingOfNewTable(boolean isCreated) {
        FormatOptions format = SourceSpecs.parseOptions(spec.getSource()).format();
        if (spec.getColumnsCount() > 0) {
            printBinding(createLayout(spec));
        } else if (isCreated
                && format.registryUrl().isEmpty()
                && format.schemaTexts().isEmpty()) {
            refuseIfPresent(Optional.of("table " + spec.getTable() + " " + TableDefinition.NO_COLUMNS_REASON));
        } else if (report.findRegistryError().isEmpty()
                && SourceSpecs.parseOptions(spec.getSource()) instanceof KafkaOptions kafka) {
            try {
                JobSpec derived = spec.toBuilder()
                        .addAllColumns(InitialColumns.deriveColumns(kafka, kafkaProperties))
                        .build();
                if (derived.getColumnsCount() > 0) {
                    printBinding(createLayout(derived));
                }
            } catch (SchemaException | InvalidJobException | AdminException e) {
                String problem = "the source's schema defines no table for this job: " + e.getMessage();
                refuseIfPresent(Optional.of(problem).filter(unused -> isCreated));
                out.println("The table must exist, because " + problem);
            }
        }
    }

    private static TableLayout createLayout(JobSpec job) {
        TableDefinition table = TableDefinition.parse(job);
        return TableLayout.newBuilder()
                .setSchemaJson(SchemaParser.toJson(table.schema()))
                .setPartitionSpecJson(PartitionSpecParser.toJson(table.spec()))
                .build();
    }

    private static void refuseIfPresent(Optional<String> error) {
        if (error.isPresent()) {
            throw new AdminException(Status.Code.FAILED_PRECONDITION, error.get());
        }
    }
}
