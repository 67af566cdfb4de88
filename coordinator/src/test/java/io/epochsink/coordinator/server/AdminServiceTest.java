package io.epochsink.coordinator.server;

import static io.epochsink.coordinator.server.TestServers.createJobFile;
import static io.epochsink.coordinator.server.TestServers.waitUntil;
import static io.epochsink.protocol.security.TransportSecurity.LOOPBACK_PLAINTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.AdminException;
import io.epochsink.admin.JobFile;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminServiceTest {
    @TempDir
    Path directory;

    private TestServers servers;
    private AdminClient client;

    @BeforeEach
    void startServer() throws IOException {
        servers = new TestServers(directory, 1);
        client = servers.openClient(LOOPBACK_PLAINTEXT);
    }

    @AfterEach
    void stopServer() throws IOException {
        servers.close();
    }

    @Test
    void listOfJobsRepeatsOnlyTheFirstJobsThatLimitATable() {
        for (int index = 0; index < 12; index++) {
            client.submitJob(createJobFile("job" + index, "columns: {time: timestamptz}", "event_time_column: time"));
        }
        TestServers.waitUntil(() -> client.getTable("test.events").getSourceTimeJobsCount() == 12);

        assertThat(client.listJobs())
                .allSatisfy(job ->
                        assertThat(job.getCommitter().getSourceTimeJobsCount()).isLessThanOrEqualTo(10));
    }

    @Test
    void appliesEachChangeBeforeAcknowledgingIt() {
        assertThat(client.submitJob(createJobFile("parcels")).getAdopted()).isTrue();
        client.rescaleJob("parcels", 3);
        assertThat(client.getJobStatus("parcels").getTargetWriterCount()).isEqualTo(3);
        client.pauseJob("parcels");
        assertThat(client.getJobStatus("parcels").getPhase()).isEqualTo("paused");
        client.resumeJob("parcels");
        assertThat(client.getJobStatus("parcels").getPhase()).isEqualTo("aligning");
        client.deleteJob("parcels");
        assertThat(client.listJobs()).isEmpty();
    }

    @Test
    void acceptsTheSameGeneratorFileAgainWithoutUndoingRescale() {
        JobFile file = JobFile.parse(
                "{name: load, table: test.load, writers: 2, source: {type: generator, events_per_second: 1}}",
                directory);
        JobDetails first = client.submitJob(file);
        client.rescaleJob("load", 5);

        JobDetails second = client.submitJob(file);

        assertThat(second.getStatus().getJobUuid()).isEqualTo(first.getStatus().getJobUuid());
        assertThat(second.getSpec().getSource()).isEqualTo(first.getSpec().getSource());
        assertThat(second.getSpec().getWriterCount()).isEqualTo(5);
    }

    @Test
    void refusesAnotherDefinitionOfAnExistingJob() {
        client.submitJob(createJobFile("parcels"));

        assertThatThrownBy(() -> client.submitJob(createJobFile("parcels", "epoch_interval: 2s")))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining("epoch_interval");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            type: kafka, topic: a      | type: kafka, topic: a, mapping: {id: offset}  | type: kafka, topic: b
            type: kafka, topics: [a, b] | type: kafka, topics: [b, c], start_from: latest | type: kafka, topic: c
            type: kafka, topic: a      | type: kafka, topic: a, mapping: {id: value.other} | type: kafka, topic: b
            type: jsonl, path: a       | type: jsonl, path: b/../a                     | type: jsonl, path: a, pattern: '*.json'
            """)
    void refusesASecondJobOfTheSameInputAndTable(String original, String copy, String distinct) {
        client.submitJob(createSourceJobFile("original", original));

        assertThatThrownBy(() -> client.submitJob(createSourceJobFile("second", copy)))
                .hasMessageContainingAll("original", "twice");
        client.submitJob(createSourceJobFile("second", distinct));
        assertThatThrownBy(() -> client.updateJob(createSourceJobFile("second", copy), false))
                .hasMessageContainingAll("original", "twice");
    }

    @Test
    void acceptsAJobThatNamesTheJobWhoseInputItRepeats() {
        client.submitJob(createSourceJobFile("original", "type: kafka, topic: a"));
        client.submitJob(JobFile.parse(
                "{name: second, table: test.events, writers: 1, source: {type: kafka, topic: a}, repeats_input_of: original}",
                Path.of("")));

        assertThat(client.listJobs()).hasSize(2);
    }

    @Test
    void checkOfAJobRefusesWhatASubmissionWouldAndCreatesNothing() {
        for (int count = 0; count < 2; count++) {
            assertThat(client.checkJob(createJobFile("first"), false).hasLayout())
                    .isFalse();
        }
        assertThat(client.listJobs()).isEmpty();

        client.submitJob(createJobFile("first"));
        assertThat(client.checkJob(createJobFile("second"), false).getLayout().getSchemaJson())
                .contains("long");
        assertThatThrownBy(() -> client.checkJob(createJobFile("second", "columns: {id: string}"), false))
                .hasMessageContainingAll("test.events", "string");
    }

    @Test
    void acceptsOneOfSeveralCopiesThatAreSubmittedAtOnce() {
        CompletableFuture<?>[] submissions = Stream.of("first", "second", "third")
                .map(name -> createSourceJobFile(name, "type: kafka, topic: a"))
                .map(file -> CompletableFuture.runAsync(() -> client.submitJob(file), task -> new Thread(task).start()))
                .toArray(CompletableFuture<?>[]::new);

        assertThatThrownBy(() -> CompletableFuture.allOf(submissions).join()).hasMessageContaining("twice");
        assertThat(client.listJobs()).hasSize(1);
    }

    @Test
    void refusesAStartTimeInTheFuture() {
        JobFile file = createSourceJobFile(
                "parcels", "type: kafka, topic: a, start_from: {timestamp: '2999-01-01T00:00:00Z'}");

        assertThatThrownBy(() -> client.submitJob(file)).hasMessageContaining("is in the future");
    }

    @Test
    void refusesColumnsThatDoNotMatchTheTableAndCreatesNoJob() {
        client.submitJob(createJobFile("first"));

        assertThatThrownBy(() -> client.submitJob(createJobFile("second", "columns: {id: string}")))
                .isInstanceOf(AdminException.class)
                .hasMessageContainingAll("test.events", "id", "string");
        assertThat(client.listJobs()).extracting(job -> job.getSpec().getName()).containsExactly("first");
    }

    @Test
    void namesTheCatalogErrorAndCreatesNoJob() {
        waitUntil(() -> client.getClusterStatus().getHasQuorum());
        servers.tableSim.createClient().addFault(Fault.error(Target.CATALOG, 500));

        assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(8)).submitJob(createJobFile("parcels")))
                .hasMessageContaining("cannot create or load table test.events");
        assertThat(client.listJobs()).isEmpty();
    }

    @Test
    void refusesSourceOptionsThatNoJobFileCouldHave() {
        JobSpec.Builder spec = createJobFile("parcels").buildSpec(Instant.EPOCH).toBuilder();
        spec.getSourceBuilder().setOptionsJson("{\"password\": \"secret\"}");

        assertThatThrownBy(() -> client.submitJob(spec.build()))
                .hasMessageContaining("source.password")
                .hasMessageNotContaining("secret");
    }

    @Test
    void refusesUnknownNamesAndInvalidWriterCounts() {
        client.submitJob(createJobFile("parcels"));

        assertThatThrownBy(() -> client.pauseJob("missing"))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        error -> assertThat(error.getCode()).isEqualTo(Status.Code.NOT_FOUND));
        assertThatThrownBy(() -> client.rescaleJob("parcels", 5)).hasMessageContaining("between 1 and 4");
        assertThatThrownBy(() -> client.setDraining("c9", true)).hasMessageContaining("c9");
        assertThatThrownBy(() -> client.addNode("c1", "no-port", false)).hasMessageContaining("HOST:PORT");
    }

    @Test
    void updateReplacesTheDefinitionOrChangesNothing() {
        JobSpec original = client.submitJob(createJobFile("parcels")).getSpec();
        JobFile changed = createJobFile("parcels", "epoch_interval: 2s");

        assertThat(client.updateJob(changed, true)).containsExactly("epoch_interval_ms");
        assertThatThrownBy(() -> client.updateJob(createJobFile("parcels", "columns: {id: string}"), false))
                .hasMessageContaining("column 'id'");
        assertThatThrownBy(() -> client.updateJob(
                        JobFile.parse(
                                "{name: parcels, table: other.events, writers: 1, source: {type: application}}",
                                Path.of("")),
                        false))
                .hasMessageContaining("cannot change name, table");
        assertThat(client.getJob("parcels").getSpec()).isEqualTo(original);

        assertThat(client.updateJob(changed, false)).containsExactly("epoch_interval_ms");
        assertThat(client.getJob("parcels").getSpec().getEpochIntervalMs()).isEqualTo(2_000);
        assertThat(client.updateJob(changed, false)).isEmpty();
    }

    private JobFile createSourceJobFile(String name, String source) {
        return JobFile.parse(
                "{name: %s, table: test.events, columns: {id: long}, writers: 1, source: {%s}}".formatted(name, source),
                directory);
    }
}
