package io.epochsink.flink.job;

import java.nio.file.Path;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;

/**
 * Submits the job that the cutover test replaces, which copies the records {@code {"id":N}} of a topic. Arguments:
 * CONFIGURATION_DIRECTORY CATALOG_PROPERTIES_FILE BOOTSTRAP_SERVERS TOPIC SINK_CLASS. The sink class is also the name
 * of a job, of its consumer group, and of its table in the namespace {@code test}.
 */
public final class KafkaJobSubmitter {
    private static final int PARALLELISM = 2;
    private static final long CHECKPOINT_INTERVAL_MS = 1000;

    private KafkaJobSubmitter() {}

    public static void main(String[] arguments) throws Exception {
        String sinkClass = arguments[4];
        var environment = new StreamExecutionEnvironment(GlobalConfiguration.loadConfiguration(arguments[0]));
        environment.setParallelism(PARALLELISM);
        environment.enableCheckpointing(CHECKPOINT_INTERVAL_MS);
        SinkTable table = SinkTable.loadTable(Path.of(arguments[1]), "test." + sinkClass);
        KafkaSource<String> source = KafkaSource.<String>builder()
                .setBootstrapServers(arguments[2])
                .setTopics(arguments[3])
                .setGroupId(sinkClass)
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build();
        DataStream<RowData> rows = environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "kafka")
                .map(json -> GenericRowData.of(Long.valueOf(json.replaceAll("\\D", ""))), table.getRowType());
        table.addSink(rows, sinkClass);
        environment.executeAsync(sinkClass);
        // The REST client of Flink leaves non-daemon threads.
        System.exit(0);
    }
}
