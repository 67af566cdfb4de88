import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.data.RowData;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.source.IcebergSource;
import org.apache.iceberg.flink.source.StreamingStartingStrategy;

/**
 * Prints the keys of a table's rows, and stops with a savepoint after a number of them.
 *
 * <p>Arguments: the catalog's properties file, the table, the row count, the directory for savepoints, and the savepoint to resume from, if any.
 */
public class FlinkFollower {
    private static final AtomicLong ROW_COUNT = new AtomicLong();

    /** Several discovery intervals, in which rows beyond the expected ones would arrive. */
    private static final Duration STOP_DELAY = Duration.ofSeconds(3);

    public static void main(String[] arguments) {
        try {
            followTable(arguments);
            System.exit(0);
        } catch (Exception error) {
            error.printStackTrace(System.out);
            System.exit(1);
        }
    }

    private static void followTable(String[] arguments) throws Exception {
        Properties properties = new Properties();
        properties.load(Files.newBufferedReader(Path.of(arguments[0])));
        Map<String, String> catalog = new HashMap<>();
        properties.forEach((key, value) -> catalog.put((String) key, (String) value));
        TableLoader tableLoader = TableLoader.fromCatalog(
                CatalogLoader.rest("history", new org.apache.hadoop.conf.Configuration(false), catalog),
                TableIdentifier.parse(arguments[1]));
        Configuration settings = new Configuration();
        for (String key : new String[] {"rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host"}) {
            settings.setString(key, "127.0.0.1");
        }
        if (arguments.length > 4) {
            settings.setString("execution.state-recovery.path", arguments[4]);
        }
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
        // Otherwise Kryo copies each row, which needs access to internals of the JDK.
        environment.getConfig().enableObjectReuse();
        IcebergSource<RowData> source = IcebergSource.forRowData()
                .tableLoader(tableLoader)
                .streaming(true)
                .streamingStartingStrategy(StreamingStartingStrategy.INCREMENTAL_FROM_EARLIEST_SNAPSHOT)
                .monitorInterval(Duration.ofMillis(500))
                .build();
        environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "events", TypeInformation.of(RowData.class))
                .uid("events")
                .map(new KeyPrinter())
                .sinkTo(new DiscardingSink<>());
        JobClient job = environment.executeAsync();
        var result = job.getJobExecutionResult();
        while (ROW_COUNT.get() < Long.parseLong(arguments[2])) {
            result.getNow(null);
            Thread.sleep(100);
        }
        Thread.sleep(STOP_DELAY.toMillis());
        System.out.println("savepoint "
                + job.stopWithSavepoint(false, arguments[3], SavepointFormatType.CANONICAL).get());
    }

    public static class KeyPrinter implements MapFunction<RowData, Long> {
        @Override
        public Long map(RowData row) {
            System.out.println("row " + row.getString(0) + " " + row.getLong(1));
            return ROW_COUNT.incrementAndGet();
        }
    }
}
