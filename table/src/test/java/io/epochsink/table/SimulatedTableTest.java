package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.RewriteExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The set-up of tests against the simulated table service. */
abstract class SimulatedTableTest {
    TableFixture fixture;
    TestCommitter committer;

    @BeforeEach
    void startService(@TempDir Path directory) throws IOException {
        fixture = new TableFixture(directory, this::createExecutor);
        committer = openCommitter();
    }

    @AfterEach
    void stopService() throws IOException {
        fixture.close();
    }

    TestCommitter openCommitter() {
        return fixture.openCommitter();
    }

    RewriteExecutor createExecutor(ObjectStorage storage) {
        return RewriteExecutor.NONE;
    }

    /** Starts the job {@code parcels}. {@code tableProperties} alternates keys and values. */
    TestJob startJob(String... tableProperties) {
        return fixture.startJob(committer, TestJob.createSpec("parcels", tableProperties));
    }

    /** Ends the committer's term and starts another, which has none of its memory. */
    void replaceCommitter() {
        committer.store().close();
        committer = openCommitter();
    }

    /** Asserts that the table has each of the job's rows and of {@code otherIds} once, and passes the audit. */
    void assertTableHolds(TestJob job, Long... otherIds) {
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(Iterables.concat(job.ids, List.of(otherIds)));
        assertThat(fixture.auditTable()).isEmpty();
    }
}
