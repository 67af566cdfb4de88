package io.epochsink.writer.record;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;

/** Creates the decoders of payloads whose format the job's source defines. It is thread-safe. */
public interface RecordDecoderFactory {
    /** For a client whose sources append only JSON and typed rows. */
    RecordDecoderFactory NONE = (spec, layout) -> {
        throw new IllegalStateException("The client has no decoder for the source of job " + spec.getName());
    };

    /** Returns a decoder for one table schema. An unchecked exception of it makes the writer read its source again. */
    RecordDecoder createDecoder(JobSpec spec, TableLayout layout);
}
