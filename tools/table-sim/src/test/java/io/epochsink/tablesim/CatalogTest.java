package io.epochsink.tablesim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.tablesim.api.CommitCall;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
    @TempDir
    Path directory;

    private TableSim simulator;
    private RESTCatalog catalog;
    private Table table;

    @BeforeEach
    void startSimulator() throws IOException {
        simulator = TableSim.start(directory);
        catalog = Clients.openCatalog(simulator.getCatalogProperties());
        table = Clients.createTable(catalog);
    }

    @AfterEach
    void stopSimulator() throws IOException {
        catalog.close();
        simulator.close();
    }

    @Test
    void recordsSnapshotsAndPropertiesInHistory() {
        table.newFastAppend().appendFile(Clients.createDataFile("a")).commit();
        long parentId = table.currentSnapshot().snapshotId();
        Transaction transaction = table.newTransaction();
        transaction
                .newFastAppend()
                .appendFile(Clients.createDataFile("b"))
                .set("epoch", "2")
                .commit();
        transaction.updateProperties().set("watermark", "2").commit();
        transaction.commitTransaction();

        Table loaded = catalog.loadTable(Clients.TABLE);
        assertThat(loaded.newScan().planFiles()).hasSize(2);
        assertThat(simulator.createClient().getHistory(1)).singleElement().satisfies(call -> {
            assertThat(call.table()).isEqualTo("analytics.events");
            assertThat(call.outcome()).isEqualTo(CommitCall.Outcome.APPLIED);
            assertThat(call.tableVersion()).isEqualTo(2);
            assertThat(call.changes().mainSnapshotId())
                    .isEqualTo(loaded.currentSnapshot().snapshotId());
            assertThat(call.changes().setProperties()).containsEntry("watermark", "2");
            assertThat(call.changes().snapshots().get(0).parentId()).isEqualTo(parentId);
            assertThat(call.changes().snapshots().get(0).summary()).containsEntry("epoch", "2");
        });
    }

    @Test
    void managesNamespacesAndTables() {
        Namespace nested = Namespace.of("analytics", "a/b c");
        TableIdentifier renamed = TableIdentifier.of(nested, "new name");
        assertThatThrownBy(() -> catalog.createTable(renamed, Clients.SCHEMA))
                .isInstanceOf(NoSuchNamespaceException.class);
        assertThatThrownBy(() -> catalog.createTable(Clients.TABLE, Clients.SCHEMA))
                .isInstanceOf(AlreadyExistsException.class);
        catalog.createNamespace(nested);
        catalog.setProperties(nested, new HashMap<>(Map.of("owner", "billing")));
        catalog.renameTable(Clients.TABLE, renamed);

        assertThat(catalog.listNamespaces(Namespace.of("analytics"))).containsExactly(nested);
        assertThat(catalog.loadNamespaceMetadata(nested)).containsEntry("owner", "billing");
        assertThat(catalog.listTables(nested)).containsExactly(renamed);
        assertThat(catalog.loadTable(renamed).uuid()).isEqualTo(table.uuid());
        assertThatThrownBy(() -> catalog.loadTable(Clients.TABLE)).isInstanceOf(NoSuchTableException.class);
        assertThatThrownBy(() -> catalog.dropNamespace(nested)).isInstanceOf(NamespaceNotEmptyException.class);
        assertThat(catalog.dropTable(renamed, true)).isTrue();
        assertThat(catalog.dropNamespace(nested)).isTrue();
    }

    @Test
    void createsTableInTransaction() {
        TableIdentifier staged = TableIdentifier.of("analytics", "staged");
        Transaction transaction = catalog.newCreateTableTransaction(staged, Clients.SCHEMA);
        transaction.newAppend().appendFile(Clients.createDataFile("a")).commit();
        assertThat(catalog.tableExists(staged)).isFalse();
        transaction.commitTransaction();
        assertThat(catalog.loadTable(staged).newScan().planFiles()).hasSize(1);
    }

    @Test
    void respondsNotModifiedUntilTableChanges() throws Exception {
        String entityTag = loadTable("all", "none").headers().firstValue("etag").orElseThrow();
        assertThat(loadTable("all", entityTag).statusCode()).isEqualTo(304);
        assertThat(loadTable("refs", entityTag).statusCode()).isEqualTo(200);
        table.updateProperties().set("a", "b").commit();
        assertThat(loadTable("all", entityTag).statusCode()).isEqualTo(200);
    }

    @Test
    void deletesOldMetadataFilesIfTableRequestsIt() {
        String firstLocation = ((BaseTable) table).operations().current().metadataFileLocation();
        table.updateProperties()
                .set("write.metadata.delete-after-commit.enabled", "true")
                .set("write.metadata.previous-versions-max", "1")
                .commit();
        assertThat(table.io().newInputFile(firstLocation).exists()).isTrue();
        table.updateProperties().set("a", "b").commit();
        assertThat(table.io().newInputFile(firstLocation).exists()).isFalse();
    }

    @Test
    void rejectsMultipleSnapshotsIfConfigured() {
        simulator.createClient().updateSettings(settings -> settings.withRejectMultipleSnapshots(true));
        Transaction transaction = table.newTransaction();
        transaction.newFastAppend().appendFile(Clients.createDataFile("a")).commit();
        transaction.newFastAppend().appendFile(Clients.createDataFile("b")).commit();
        assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("Cannot add 2 snapshots");
        assertThat(catalog.loadTable(Clients.TABLE).snapshots()).isEmpty();
    }

    private HttpResponse<String> loadTable(String snapshotMode, String entityTag) throws Exception {
        URI uri = simulator.getUri().resolve("/v1/namespaces/analytics/tables/events?snapshots=" + snapshotMode);
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(uri)
                                .header("If-None-Match", entityTag)
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
    }
}
