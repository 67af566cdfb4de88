package io.epochsink.flink.job;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.events.EventModel;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.iceberg.DistributionMode;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.FlinkSchemaUtil;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.sink.FlinkSink;
import org.apache.iceberg.flink.sink.IcebergSink;

/**
 * Submits one Flink job per job spec to a running cluster. Arguments: CONFIGURATION_DIRECTORY CATALOG_PROPERTIES_FILE
 * SINK_CLASS SPEC_FILE..., where SINK_CLASS is {@code IcebergSink} or {@code FlinkSink} and a spec is binary protobuf.
 * A job emits nothing until the file SPEC_FILE.load appears.
 */
public final class JobSubmitter {
    private JobSubmitter() {}

    public static void main(String[] arguments) throws Exception {
        Configuration configuration = GlobalConfiguration.loadConfiguration(arguments[0]);
        CatalogLoader catalog = CatalogLoader.rest(
                "table-sim", new org.apache.hadoop.conf.Configuration(false), readProperties(Path.of(arguments[1])));
        for (String specFile : List.of(arguments).subList(3, arguments.length)) {
            submitJob(Path.of(specFile), configuration, catalog, arguments[2]);
        }
        // The REST client of Flink leaves non-daemon threads.
        System.exit(0);
    }

    private static void submitJob(Path specFile, Configuration configuration, CatalogLoader catalog, String sinkClass)
            throws Exception {
        JobSpec spec = JobSpec.parseFrom(Files.readAllBytes(specFile));
        StreamExecutionEnvironment environment = new StreamExecutionEnvironment(configuration);
        environment.setParallelism(spec.getWriterCount());
        environment.enableCheckpointing(spec.getEpochIntervalMs());
        TableLoader tableLoader = TableLoader.fromCatalog(catalog, TableIdentifier.parse(spec.getTable()));
        tableLoader.open();
        Table table = tableLoader.loadTable();
        DataStream<RowData> events = environment
                .addSource(new IdleSource(), "idle", Types.BOOLEAN)
                .transform(
                        "generator",
                        InternalTypeInfo.of(FlinkSchemaUtil.convert(table.schema())),
                        new EventGenerator(
                                EventModel.fromSpec(spec).getOptions().sliceCount(), Path.of(specFile + ".load")));
        // Without a shuffle, each writer is chained to its generator, as it would be to a Kafka source.
        switch (sinkClass) {
            case "IcebergSink" ->
                IcebergSink.forRowData(events)
                        .table(table)
                        .tableLoader(tableLoader)
                        .distributionMode(DistributionMode.NONE)
                        .append();
            case "FlinkSink" ->
                FlinkSink.forRowData(events)
                        .table(table)
                        .tableLoader(tableLoader)
                        .distributionMode(DistributionMode.NONE)
                        .append();
            default ->
                throw new IllegalArgumentException(
                        "The sink class is " + sinkClass + ", expected IcebergSink or FlinkSink");
        }
        environment.executeAsync(spec.getName());
    }

    private static Map<String, String> readProperties(Path file) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        return properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(name -> name, properties::getProperty));
    }
}
