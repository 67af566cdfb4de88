package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.PathEvidence;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.binding.BindingReport;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.SourceSpecs;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Checks the mappings that no schema or record has confirmed against the first rows of a replay, as a job does. */
final class RequiredMappings {
    private final List<ColumnMapping> mappings;
    private final List<String> unconfirmedColumns;
    private final Map<String, String> foundPathsByColumn;
    private final BitSet evidenceBits = new BitSet();

    RequiredMappings(JobDetails job) {
        mappings = listMappings(job.getSpec());
        unconfirmedColumns = job.getSpec().getUnconfirmedMappingsList();
        foundPathsByColumn = job.getFoundMappingsMap();
        for (int index = 0; index < mappings.size(); index++) {
            ColumnMapping mapping = mappings.get(index);
            for (int count = 1; count <= PathEvidence.MAX_REMAINING_NAME_COUNT; count++) {
                evidenceBits.set(
                        PathEvidence.HIDDEN.getBitIndex(index, count),
                        PathEvidence.formatHiddenPath(mapping.formatSource(), count)
                                .equals(job.getHiddenMappingsMap().get(mapping.column())));
            }
        }
    }

    /** Returns the details of a deleted job with {@code spec} from its file. No command has checked the mappings of that. */
    static JobDetails describeDeletedJob(JobSpec spec) {
        JobSpec.Builder unchecked = spec.toBuilder();
        listMappings(spec).stream()
                .filter(mapping -> !mapping.path().isEmpty() && !BindingReport.isInSchemaFile(mapping, spec))
                .map(ColumnMapping::column)
                .filter(column -> !spec.getOptionalMappingsList().contains(column))
                .forEach(unchecked::addUnconfirmedMappings);
        return JobDetails.newBuilder().setSpec(unchecked).build();
    }

    /** Throws if the rows of {@code batch} must not be saved, because they and the earlier ones lack a required path. */
    void checkBatch(BatchEncoder.EncodedBatch batch) {
        evidenceBits.or(batch.foundMappings());
        for (int index = 0; index < mappings.size() && !batch.files().isEmpty(); index++) {
            ColumnMapping mapping = mappings.get(index);
            String path = mapping.formatSource();
            checkState(
                    !unconfirmedColumns.contains(mapping.column())
                            || path.equals(foundPathsByColumn.get(mapping.column()))
                            || !PathEvidence.isRefuted(evidenceBits, index),
                    "source.mapping.%s: none of the first dead letters has %s, so they were not saved. Correct the path, or write %s: {from: %s, optional: true}, with job update or in the file of a deleted job",
                    mapping.column(),
                    path,
                    mapping.column(),
                    path);
        }
    }

    private static List<ColumnMapping> listMappings(JobSpec spec) {
        return SourceSpecs.parseOptions(spec.getSource()).format().mappings();
    }
}
