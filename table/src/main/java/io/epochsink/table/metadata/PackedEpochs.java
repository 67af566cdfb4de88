package io.epochsink.table.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** The value of {@link Summaries#PACKED_EPOCHS}: {@code JOB=EPOCH,...}, compressed with zlib, in Base64. */
final class PackedEpochs {
    /** By the instance of the value, because callers look up every job in every snapshot. */
    private static final LoadingCache<String, Map<String, Long>> CACHE =
            CacheBuilder.newBuilder().weakKeys().softValues().build(CacheLoader.from(PackedEpochs::decodeEpochs));

    private PackedEpochs() {}

    static String packEpochs(Map<String, Long> epochsByJob) {
        byte[] text = Summaries.formatPublishedEpochs(epochsByJob).getBytes(UTF_8);
        return Base64.getEncoder().encodeToString(readBytes(new DeflaterInputStream(new ByteArrayInputStream(text))));
    }

    static Map<String, Long> unpackEpochs(String value) {
        return CACHE.getUnchecked(value);
    }

    private static Map<String, Long> decodeEpochs(String value) {
        byte[] text = readBytes(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(value))));
        return Map.copyOf(Summaries.parseEpochs(new String(text, UTF_8)));
    }

    private static byte[] readBytes(InputStream stream) {
        try (stream) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot convert the summary value " + Summaries.PACKED_EPOCHS, e);
        }
    }
}
