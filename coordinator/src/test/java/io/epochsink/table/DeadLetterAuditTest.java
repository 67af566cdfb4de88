package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.audit.AuditOptions;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadLetterAuditTest extends RewritableTableTest {
    private static final String DEAD_LETTER_TABLE = DeadLetterTable.getTableName(TableFixture.TABLE);

    private TestJob job;

    @BeforeEach
    void commitDeadLetters() {
        job = startJob();
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
    }

    @Test
    void auditThatOutlastsThePublicationTimeoutSeesDeadLettersThatWerePublishedMeanwhile() {
        assertThat(auditTable(TableFixture.TABLE, this::publishDeadLetters)).isEmpty();
    }

    @Test
    void auditOfADeadLetterTableIsThatOfItsMainTable() {
        publishDeadLetters();

        assertThat(auditTable(DEAD_LETTER_TABLE, () -> {})).isEmpty();
    }

    @Test
    void auditOfARenamedDeadLetterTableIsRefused() {
        publishDeadLetters();
        String name = TableFixture.TABLE + "_archive";
        fixture.externalCatalog.renameTable(TableIdentifier.parse(DEAD_LETTER_TABLE), TableIdentifier.parse(name));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> auditTable(name, () -> {}))
                .withMessageContaining("dead-letter table");
    }

    @Test
    void unrecordedRowsOfADeadLetterTableAreNotVerified() {
        publishDeadLetters();
        Table table = fixture.loadDeadLetterTable();
        DataFile file = table.newScan().planFiles().iterator().next().file();
        String copyLocation = table.location() + "/data/copy.parquet";
        fixture.storage.putObject(copyLocation, fixture.storage.getObject(file.location()));
        table.newFastAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(file)
                        .withPath(copyLocation)
                        .build())
                .commit();
        long copyId = table.currentSnapshot().snapshotId();
        table.newFastAppend().commit();
        table.expireSnapshots().expireSnapshotId(copyId).commit();
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
        publishDeadLetters(() -> TableFixture.readColumn(IcebergGenerics.read(fixture.loadDeadLetterTable()), "epoch")
                        .size()
                == 2 * TestJob.WRITER_COUNT + file.recordCount());

        List<String> lines = new ArrayList<>();
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            assertThat(new TableAuditor(catalog, fixture.storage, lines::add)
                            .auditTable(TableFixture.TABLE, new AuditOptions(OptionalLong.empty(), Duration.ZERO)))
                    .isEmpty();
        }

        assertThat(lines).anyMatch(line -> line.contains("NOT VERIFIED"));
    }

    @Test
    void deletedRowCountCoversBothTablesTogether() {
        publishDeadLetters();
        DataFile file = fixture.listLiveFiles().get(0);
        Table main = fixture.loadTable();
        main.newDelete().deleteFile(file).commit();
        expireHead(main);
        Table deadLetters = fixture.loadDeadLetterTable();
        deadLetters.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        expireHead(deadLetters);
        long missingCount = file.recordCount() + TestJob.WRITER_COUNT;

        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            LongFunction<Optional<String>> audit = count -> new TableAuditor(catalog, fixture.storage, line -> {})
                    .auditTable(TableFixture.TABLE, new AuditOptions(OptionalLong.of(count), Duration.ZERO));
            assertThat(audit.apply(missingCount - 1)).get().asString().contains("--deleted-rows " + missingCount);
            assertThat(audit.apply(missingCount)).isEmpty();
        }
    }

    /** No metadata file keeps the snapshot. */
    private void expireHead(Table table) {
        long headId = table.currentSnapshot().snapshotId();
        table.newFastAppend().commit();
        table.expireSnapshots()
                .expireSnapshotId(headId)
                .deleteWith(location -> {})
                .commit();
        SequencedTableTest.getMetadata(table)
                .previousFiles()
                .forEach(entry -> fixture.storage.deleteObjects(List.of(entry.file())));
    }

    private void publishDeadLetters() {
        publishDeadLetters(() -> fixture.externalCatalog.tableExists(TableIdentifier.parse(DEAD_LETTER_TABLE))
                && fixture.loadDeadLetterTable().properties().containsKey("epochsink.watermark." + job.getName()));
    }

    /** The node's job is marked as failed, so that it commits no epoch. */
    private void publishDeadLetters(BooleanSupplier isPublished) {
        ClusterState.Builder state = TestNode.createState(job).toBuilder();
        state.putJobs(
                job.getName(),
                state.getJobsOrThrow(job.getName()).toBuilder()
                        .setFailure("stopped")
                        .build());
        TestNode node = new TestNode(fixture, state.build());
        try {
            TableFixture.waitUntil("the dead letters are published", isPublished);
        } finally {
            node.close();
        }
    }

    /** {@code onJobAudited} runs after both tables were loaded. */
    private Optional<String> auditTable(String name, Runnable onJobAudited) {
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            return new TableAuditor(catalog, fixture.storage, line -> {
                        if (line.contains("are consecutive")) {
                            onJobAudited.run();
                        }
                    })
                    .auditTable(name, new AuditOptions(OptionalLong.empty(), Duration.ZERO));
        }
    }
}
