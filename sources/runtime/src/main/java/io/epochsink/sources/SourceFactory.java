package io.epochsink.sources;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.generator.GeneratorSource;
import io.epochsink.sources.jsonl.JsonlSource;
import io.epochsink.sources.jsonl.SourceFiles;
import io.epochsink.sources.kafka.KafkaClusters;
import io.epochsink.sources.options.GeneratorOptions;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.sources.spi.Source;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.staging.MemoryBudget;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;

/** Opens the source that a job names, and owns the threads and clients that the sources of a process share. */
final class SourceFactory implements AutoCloseable {
    private final PollLoop generatorLoop;
    private final int threadCount;
    private final SourceFiles files;
    private final PollLoop statusLoop = new PollLoop("source-status", 1, Duration.ofSeconds(1));
    private final KafkaClusters kafkaClusters;
    private final RecordFormats formats;

    SourceFactory(Map<String, String> kafkaProperties, int threadCount, SourceFiles files) {
        this.files = files;
        this.generatorLoop = new PollLoop("generator", threadCount, GeneratorSource.POLL_INTERVAL);
        this.threadCount = threadCount;
        this.formats = new RecordFormats(kafkaProperties);
        this.kafkaClusters = new KafkaClusters(
                kafkaProperties, threadCount, MemoryBudget.ofProcess().getFetchBytes(), formats);
    }

    /** Returns the loop that publishes the errors of the sources. */
    PollLoop getStatusLoop() {
        return statusLoop;
    }

    RecordFormats getFormats() {
        return formats;
    }

    synchronized Source openSource(Assignment assignment) {
        JobSpec spec = assignment.spec();
        SourceOptions options = SourceSpecs.parseOptions(spec.getSource());
        if (options instanceof GeneratorOptions) {
            return new GeneratorSource(assignment, generatorLoop, InstantSource.system());
        }
        if (options instanceof JsonlOptions jsonl) {
            return JsonlSource.openSource(jsonl, threadCount, files);
        }
        if (options instanceof KafkaOptions kafka) {
            return kafkaClusters.openSource(spec.getName(), assignment.jobUuid(), kafka);
        }
        throw new SourceException("The writer command cannot read a source of type "
                + spec.getSource().getType() + "; only a program that embeds the writer library can join this job");
    }

    @Override
    public synchronized void close() {
        statusLoop.close();
        generatorLoop.close();
        kafkaClusters.close();
    }
}
