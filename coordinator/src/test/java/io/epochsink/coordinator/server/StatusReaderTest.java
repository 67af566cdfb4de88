package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobList;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusReaderTest {
    @Test
    void entryOfAJobListDoesNotGrowWithTheJobsOfItsTable() {
        JobDetails expected = createEntry(20);

        assertThat(createEntry(1_000)).isEqualTo(expected);
        assertThat(expected.getCommitter().getDeadLettersMap()).containsOnlyKeys("job0");
    }

    @Test
    void listOfWideJobsFitsIntoAMessage() {
        JobSpec.Builder spec = JobSpec.newBuilder().setName("job0");
        for (int index = 0; index < 1_000; index++) {
            spec.addColumnsBuilder().setName("%048d".formatted(index));
        }
        JobDetails job = JobDetails.newBuilder().setSpec(spec).build();

        List<JobDetails> listed = StatusReader.fitIntoMessage(Collections.nCopies(Limits.MAX_JOBS, job));

        assertThat(JobList.newBuilder().addAllJobs(listed).build().getSerializedSize())
                .isLessThan(Limits.MAX_MESSAGE_BYTES);
        assertThat(listed)
                .hasSize(Limits.MAX_JOBS)
                .allMatch(entry -> entry.getSpec().getName().equals("job0"));
        assertThat(StatusReader.fitIntoMessage(List.of(job))).containsExactly(job);
    }

    /** Each of the table's jobs has a dead letter and a lost epoch, and limits the source time. */
    private static JobDetails createEntry(int jobCount) {
        TableStatus.Builder table = TableStatus.newBuilder().setTable("test.events");
        for (int index = 0; index < jobCount; index++) {
            table.addSourceTimeJobs("job" + index)
                    .putLostEpochs("uuid" + index, "lacks epoch 1")
                    .putDeadLetters(
                            "job" + index,
                            DeadLetterCounts.newBuilder().setSavedCount(1).build());
        }
        table.setDeadLetterTable(table.build());
        return StatusReader.summarizeCommitter(
                JobDetails.newBuilder()
                        .setSpec(JobSpec.newBuilder().setName("job0"))
                        .setCommitter(table)
                        .build(),
                new HashMap<>());
    }
}
