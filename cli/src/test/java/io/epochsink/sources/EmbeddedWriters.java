package io.epochsink.sources;

import io.epochsink.sources.jsonl.SourceFiles;
import io.epochsink.writer.WriterClient;
import io.epochsink.writer.WriterClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The {@code writer} command in this JVM. It is in this package because the host is package-private. */
public final class EmbeddedWriters implements AutoCloseable {
    private final WriterHost host;

    public EmbeddedWriters(String coordinator, Path directory, Map<String, String> catalogProperties)
            throws IOException {
        SourceFactory factory = new SourceFactory(Map.of(), 1, new SourceFiles(List.of(), false));
        WriterClientConfig config = WriterClientConfig.of(List.of(coordinator), directory, catalogProperties);
        host = new WriterHost(WriterClient.open(config, factory.getFormats()), factory, null);
    }

    public void startWriter(String job) {
        host.startWriters(job, "w", 1);
    }

    @Override
    public void close() throws IOException {
        host.close(Duration.ZERO);
    }
}
