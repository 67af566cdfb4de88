package io.epochsink.replay;

import static io.epochsink.replay.DeadLetterClassifier.Origin.COMMITTED;
import static io.epochsink.replay.DeadLetterClassifier.Origin.SUPERSEDED;
import static io.epochsink.replay.DeadLetterClassifier.Origin.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.table.DeadLetterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with a restarted job, whose predecessor has two dead letters in epoch 1. */
class DeadLetterClassifierTest {
    private DeadLetterFixture fixture;
    private List<DeadLetter> earlierLetters;

    @BeforeEach
    void restartJob(@TempDir Path directory) throws IOException {
        fixture = new DeadLetterFixture(directory);
        fixture.saveDeadLetters();
        earlierLetters = readDeadLetters();
        fixture.restartJob();
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void earlierRowsWithTheSameEpochAndOffsetsAreSuperseded() throws IOException {
        fixture.saveDeadLetters();

        assertThat(findOrigins(earlierLetters)).containsExactly(SUPERSEDED, SUPERSEDED);
        assertThat(findOrigins(readCurrentLetters())).containsExactly(COMMITTED, COMMITTED);
    }

    /** An update of the job's own rows leaves the same table. */
    @Test
    void rowsThatDifferFromMissingStagedRowsAreUnknown() throws IOException {
        fixture.saveDeadLetters();
        Table table = fixture.loadDeadLetterTable();
        DataFile currentFile = Iterables.getOnlyElement(table.currentSnapshot().addedDataFiles(table.io()));
        table.newDelete().deleteFile(currentFile).commit();

        assertThat(findOrigins(earlierLetters)).containsExactly(UNKNOWN, UNKNOWN);
    }

    @Test
    void rowsAfterTheSupersededEpochsNeedNoLedgerEntry() throws IOException {
        fixture.saveEmptyEpoch();
        fixture.saveDeadLetters();
        fixture.saveEmptyEpoch();
        fixture.trimLedger();

        assertThat(findOrigins(readCurrentLetters())).containsExactly(COMMITTED, COMMITTED);
        assertThat(findOrigins(earlierLetters)).containsExactly(SUPERSEDED, SUPERSEDED);
    }

    @Test
    void rowsOfASharedEpochWithoutALedgerEntryAreUnknown() throws IOException {
        fixture.saveDeadLetters();
        fixture.saveEmptyEpoch();
        fixture.trimLedger();

        assertThat(findOrigins(readDeadLetters())).containsExactly(UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN);
    }

    private List<DeadLetterClassifier.Origin> findOrigins(List<DeadLetter> letters) throws IOException {
        DeadLetterClassifier classifier = new DeadLetterClassifier(openReader(), fixture.loadWatermark());
        return letters.stream().map(classifier::findOrigin).toList();
    }

    private List<DeadLetter> readCurrentLetters() throws IOException {
        List<DeadLetter> letters = readDeadLetters();
        letters.removeAll(earlierLetters);
        return letters;
    }

    private List<DeadLetter> readDeadLetters() throws IOException {
        try (CloseableIterable<DeadLetter> letters = openReader().readDeadLetters(0)) {
            return Lists.newArrayList(letters);
        }
    }

    private DeadLetterReader openReader() {
        return new DeadLetterReader(fixture.loadDeadLetterView(), fixture.getStorage(), DeadLetterFixture.JOB);
    }
}
