package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.sources.options.FileFingerprintLayout;
import io.epochsink.sources.options.KafkaFingerprintLayout;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.util.function.LongUnaryOperator;

/** Lets a writer of an earlier release check offsets that a later one saved. See journal/bug-old-writer-misses-truncation.md. */
public final class LegacyFingerprints {
    private static final int RECORD_HASH_FEATURE_VERSION = 4;

    private LegacyFingerprints() {}

    /** Returns {@code message} with the resume fingerprints that a writer with {@code featureVersion} can decode. */
    public static CoordinatorMessage convertMessage(CoordinatorMessage message, int featureVersion) {
        Align align = message.getAlign();
        String sourceType = align.getSpec().getSource().getType();
        if (featureVersion >= RECORD_HASH_FEATURE_VERSION
                || !(sourceType.equals("kafka") || sourceType.equals("jsonl"))
                || align.getAssignmentsList().stream().allMatch(writer -> writer.getResumeFingerprintsCount() == 0)) {
            return message;
        }
        LongUnaryOperator converter = sourceType.equals("kafka")
                ? createKafkaConverter(align.getSpec())
                : FileFingerprintLayout::removeBlockSum;
        CoordinatorMessage.Builder converted = message.toBuilder();
        for (WriterAssignment.Builder writer : converted.getAlignBuilder().getAssignmentsBuilderList()) {
            for (int index = 0; index < writer.getResumeFingerprintsCount(); index++) {
                writer.setResumeFingerprints(index, converter.applyAsLong(writer.getResumeFingerprints(index)));
            }
        }
        return converted.build();
    }

    private static LongUnaryOperator createKafkaConverter(JobSpec spec) {
        String groupId = ((KafkaOptions) SourceSpecs.parseOptions(spec.getSource())).resolveGroupId(spec.getName());
        return fingerprint -> KafkaFingerprintLayout.convertToLegacyLayout(fingerprint, groupId);
    }
}
