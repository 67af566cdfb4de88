package io.epochsink.writer.record;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import java.util.function.Function;

/** Creates the decoders of payloads whose format the job's source defines. It is thread-safe. */
public interface RecordDecoderFactory {
    /** For a client whose sources append only JSON and typed rows. */
    RecordDecoderFactory NONE = (spec, layout, root) -> {
        throw new IllegalStateException("The client has no decoder for the source of job " + spec.getName());
    };

    /**
     * Returns a thread-safe function that creates the decoder of a row builder with {@code root}, which has the schema of
     * {@code layout}. An unchecked exception of a decoder makes the writer read its source again.
     */
    Function<RowBuilder, RecordDecoder> prepareDecoders(JobSpec spec, TableLayout layout, Field root);
}
