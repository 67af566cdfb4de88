package io.epochsink.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.protocol.PathEvidence;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.sources.options.SourceSpecs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void storedNullDefersTheCheckUntilARowHasAValueThere() {
        JobDetails job = JobDetails.newBuilder()
                .setSpec(spec.addUnconfirmedMappings("amount"))
                .putHiddenMappings("amount", "1:value.cents")
                .build();

        assertThatCode(() -> checkRows(job)).doesNotThrowAnyException();
        assertThatThrownBy(() -> new RequiredMappings(job).checkBatch(createRows(PathEvidence.REFUTED)))
                .hasMessageStartingWith(REFUSAL);
    }

    @Test
    void schemaFileOfADeletedJobConfirmsItsPaths(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("parcel.avsc"), """
                {"type": "record", "name": "Parcel", "fields": [{"name": "cents", "type": "long"}]}""");
        Map<String, Object> source = Map.of(
                "type", "kafka",
                "bootstrap_servers", "127.0.0.1:1",
                "topic", "parcels",
                "format", "avro",
                "schema_file", "parcel.avsc",
                "mapping", Map.of("amount", "value.cents", "tax", "value.tax"));
        spec.setSource(SourceSpecs.resolveSpec(new ObjectMapper().valueToTree(source), directory, Instant.EPOCH));

        assertThat(RequiredMappings.describeDeletedJob(spec.build()).getSpec().getUnconfirmedMappingsList())
                .containsExactly("tax");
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
