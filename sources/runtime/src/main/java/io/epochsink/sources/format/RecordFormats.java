package io.epochsink.sources.format;

import com.google.common.cache.CacheBuilder;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.RecordSchema;
import io.epochsink.sources.schema.SchemaRegistry;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RecordDecoderFactory;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** The schemas and registries of one process, shared by its sources and its decoders. It is thread-safe. */
public final class RecordFormats implements RecordDecoderFactory {
    private final Map<String, String> clientProperties;
    private final Map<URI, SchemaRegistry> registries = new ConcurrentHashMap<>();
    private final Map<FormatOptions, JobFormat> formats = CacheBuilder.newBuilder()
            .maximumSize(Limits.MAX_JOBS)
            .<FormatOptions, JobFormat>build()
            .asMap();

    /** {@code clientProperties} are the Kafka client properties, which hold the registries' credentials. */
    public RecordFormats(Map<String, String> clientProperties) {
        this.clientProperties = Map.copyOf(clientProperties);
    }

    /** Throws {@link SourceException} if the table lacks a mapped column, which would make every record a bad record. */
    public static void checkMappedColumns(JobSpec spec, TableLayout layout) {
        List<ColumnMapping> mappings =
                SourceSpecs.parseOptions(spec.getSource()).format().mappings();
        Schema schema = mappings.isEmpty() ? new Schema() : SchemaParser.fromJson(layout.getSchemaJson());
        for (ColumnMapping mapping : mappings) {
            if (schema.asStruct().field(mapping.column()) == null) {
                throw new SourceException("source.mapping names the column " + mapping.column() + ", which table "
                        + spec.getTable() + " lacks");
            }
        }
    }

    @Override
    public RecordDecoder createDecoder(JobSpec spec, TableLayout layout) {
        return new SourceDecoder(
                spec,
                layout,
                getFormat(SourceSpecs.parseOptions(spec.getSource()).format()));
    }

    public PayloadEncoder createEncoder(FormatOptions options) {
        return new PayloadEncoder(getFormat(options));
    }

    private JobFormat getFormat(FormatOptions options) {
        return formats.computeIfAbsent(options, this::createFormat);
    }

    private JobFormat createFormat(FormatOptions options) {
        if (options.format() == FormatOptions.Format.JSON) {
            return new JobFormat(options, null, null);
        }
        if (options.registryUrl().isPresent()) {
            return new JobFormat(
                    options,
                    registries.computeIfAbsent(
                            options.registryUrl().get(), url -> new SchemaRegistry(url, clientProperties)),
                    null);
        }
        return new JobFormat(options, null, RecordSchema.parseSchema(options.format(), options.schemaTexts()));
    }
}
