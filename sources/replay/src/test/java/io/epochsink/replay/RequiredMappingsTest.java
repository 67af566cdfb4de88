package io.epochsink.replay;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.protocol.PathEvidence;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.sources.options.SourceSpecs;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequiredMappingsTest {
    private static final String REFUSAL = "source.mapping.amount: none of the first dead letters has value.cents";

    private final JobSpec.Builder spec = JobSpec.newBuilder()
            .setSource(SourceSpecs.resolveSpec(
                    new ObjectMapper()
                            .valueToTree(Map.of(
                                    "type", "jsonl", "path", "input", "mapping", Map.of("amount", "value.cents"))),
                    Path.of("/"),
                    Instant.EPOCH));

    @Test
    void fileOfADeletedJobRequiresEachPathThatIsNotOptional() {
        assertThatThrownBy(() -> checkRows(RequiredMappings.describeDeletedJob(spec.build())))
                .hasMessageStartingWith(REFUSAL);

        spec.addOptionalMappings("amount");
        assertThatCode(() -> checkRows(RequiredMappings.describeDeletedJob(spec.build())))
                .doesNotThrowAnyException();
    }

    @Test
    void existingJobRequiresOnlyThePathsThatNothingHasConfirmed() {
        JobDetails.Builder job = JobDetails.newBuilder().setSpec(spec);
        assertThatCode(() -> checkRows(job.build())).doesNotThrowAnyException();

        job.getSpecBuilder().addUnconfirmedMappings("amount");
        job.putFoundMappings("amount", "value.earlier");
        assertThatThrownBy(() -> checkRows(job.build())).hasMessageStartingWith(REFUSAL);

        job.putFoundMappings("amount", "value.cents");
        assertThatCode(() -> checkRows(job.build())).doesNotThrowAnyException();
    }

    @Test
    void laterBatchesMayLackAPath() {
        RequiredMappings mappings = new RequiredMappings(RequiredMappings.describeDeletedJob(spec.build()));

        assertThatCode(() -> {
                    mappings.checkBatch(createBatch(Map.of()));
                    mappings.checkBatch(createRows(PathEvidence.FOUND));
                    mappings.checkBatch(createRows());
                })
                .doesNotThrowAnyException();
    }

    private static void checkRows(JobDetails job) {
        new RequiredMappings(job).checkBatch(createRows());
    }

    private static BatchEncoder.EncodedBatch createRows(PathEvidence... evidence) {
        BatchEncoder.EncodedBatch batch = createBatch(Map.of(Path.of("rows"), StagedFile.getDefaultInstance()));
        Stream.of(evidence).forEach(kind -> batch.foundMappings().set(kind.getBitIndex(0)));
        return batch;
    }

    private static BatchEncoder.EncodedBatch createBatch(Map<Path, StagedFile> files) {
        return new BatchEncoder.EncodedBatch(new BitSet(), new BitSet(), files, new BitSet());
    }
}
