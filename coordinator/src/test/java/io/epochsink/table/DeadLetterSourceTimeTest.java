package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.api.TableVersion;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The source time of a table whose records are not all rows. See journal/bug-open-dead-letters-and-source-time.md. */
class DeadLetterSourceTimeTest extends SequencedTableTest {
    @Test
    void sourceTimeDoesNotPassAnOpenDeadLetter() {
        saveEpochs(1);
        waitForSourceTime();
        Instant timeBeforeDeadLetter = findSourceTime().orElseThrow();

        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        saveEpochs(1);

        KnownIssue.expectFailure(
                "Records of an hour are open dead letters",
                () -> assertThat(findSourceTime().orElse(Instant.MIN)).isBeforeOrEqualTo(timeBeforeDeadLetter));
    }

    private Optional<Instant> findSourceTime() {
        return Optional.ofNullable(
                        fixture.loadTable().currentSnapshot().summary().get(TableVersion.SOURCE_TIME_PROPERTY))
                .map(Instant::parse);
    }
}
