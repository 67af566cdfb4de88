package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.sun.net.httpserver.HttpServer;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.runtime.Futures;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WarehouseTest extends SimulatedTableTest {
    @ParameterizedTest
    @ValueSource(chars = {'#', '?'})
    void createsNoTableWhoseNameSparkCannotRead(char delimiter) {
        assertThat(fixture.warehouse.createOrValidateTable(TestJob.createSpec("parcels").toBuilder()
                        .setTable("analytics.events" + delimiter + "1")
                        .build()))
                .failsWithin(TableFixture.TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("has '#' or '?'");
    }

    @Test
    void listingForOrphanRemovalHasTheIncompleteUploadsOfItsTable(@TempDir Path directory) {
        String root = "file:" + directory;
        TableLocations own = new TableLocations(UUID.randomUUID().toString(), root, root, root + "/ledger");
        TableLocations other = new TableLocations(UUID.randomUUID().toString(), root, root, root + "/ledger");
        try (var ownUpload = fixture.storage.startUpload(own.createFinalFileLocation(1));
                var otherUpload = fixture.storage.startUpload(other.createFinalFileLocation(1))) {
            ownUpload.writePart(new byte[1]);
            otherUpload.writePart(new byte[1]);

            assertThat(new TableFiles(fixture.storage, own)
                            .listPage(new MaintenanceStore.FileRange(own.getOwnDataDirectory(), ""))
                            .files())
                    .singleElement()
                    .matches(file -> file.location().contains(own.tableUuid()));
        }
    }

    @Test
    void commitsThroughJdbcCatalogOnLocalFiles(@TempDir Path directory) {
        Map<String, String> properties = Map.of(
                "uri",
                "jdbc:sqlite:" + directory.resolve("catalog.db"),
                "warehouse",
                "file:" + directory.resolve("warehouse"));
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties);
                ObjectStorage storage = ObjectStorage.create(properties);
                CatalogClient catalog = new CatalogClient(properties);
                TableStore store = warehouse.openTable(TableFixture.TABLE)) {
            TestCommitter jdbc = new TestCommitter(store);
            TestJob job = TestJob.startJob(warehouse, storage, jdbc, TestJob.createSpec("parcels"));
            jdbc.commitEpoch(job);
            CommitRequest request = jdbc.buildRequest(job.toBatch(job.prepareEpoch(), job.prepareEpoch()));

            List<CompletableFuture<CallOutcome>> calls =
                    Stream.generate(() -> store.sendRequest(request)).limit(4).toList();

            assertThat(calls.stream().map(CompletableFuture::join)).containsOnlyOnce(new CallOutcome.Acknowledged());
            assertThat(jdbc.sendRequest(request)).isEqualTo(new CallOutcome.Conflict());
            List<String> report = new ArrayList<>();
            assertThat(new TableAuditor(catalog, storage, report::add).auditTable(TableFixture.TABLE))
                    .isEmpty();
            assertThat(report).anyMatch(line -> line.contains("18 rows in 6 data files"));
        }
    }

    @Test
    void hungReadsOfRewritesLeaveConnectionsForCommits() throws Exception {
        int connectionCount = 512;
        TestJob job = startJob();
        CompletableFuture<ObjectStorage> rewriteStorage = new CompletableFuture<>();
        ExecutorService threads = Executors.newCachedThreadPool();
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(fixture.properties, storage -> {
                    rewriteStorage.complete(storage);
                    return RewriteExecutor.NONE;
                });
                TableStore store = warehouse.openTable(TableFixture.TABLE);
                var hold = fixture.simulator.addFault(Fault.hold(Target.GET).forSubstring("hung"))) {
            String location = fixture.loadTable().location() + "/hung";
            for (int index = 0; index < connectionCount; index++) {
                var unused = threads.submit(() -> rewriteStorage.join().getObject(location));
            }
            hold.waitUntilTriggered(connectionCount, TableFixture.TIMEOUT);

            assertThat(CompletableFuture.runAsync(() -> new TestCommitter(store).commitEpoch(job), threads))
                    .succeedsWithin(Duration.ofSeconds(5));
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void opensDuringOutageAndConnectsAfterIt() {
        var outage = fixture.simulator.addFault(Fault.reset(Target.CATALOG));
        Map<String, String> properties = new HashMap<>(fixture.properties);
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(properties)) {
            assertThatThrownBy(() -> warehouse
                            .createOrValidateTable(TestJob.createSpec("parcels"))
                            .join())
                    .hasCauseInstanceOf(CatalogException.class)
                    .hasMessageContaining("Cannot connect to catalog " + properties.get("uri"));

            outage.close();
            warehouse.createOrValidateTable(TestJob.createSpec("parcels")).join();
        }
        assertThat(fixture.loadTable().spec().isPartitioned()).isTrue();
    }

    @Test
    void notFoundFromProxyDoesNotMeanThatTheTableWasDropped() throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/v1/config", exchange -> {
            byte[] config = "{\"defaults\": {}, \"overrides\": {}}".getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, config.length);
            exchange.getResponseBody().write(config);
            exchange.close();
        });
        proxy.start();
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(
                        Map.of("uri", "http://localhost:" + proxy.getAddress().getPort()));
                TableStore store = warehouse.openTable(TableFixture.TABLE)) {
            assertThatThrownBy(() -> store.loadTable().join())
                    .hasCauseInstanceOf(CatalogException.class)
                    .hasMessageContaining("HTTP 404");
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void errorHoldsNoPassword() {
        try (IcebergWarehouse warehouse = IcebergWarehouse.open(
                Map.of("uri", "jdbc:unknown:catalog?password=hunter22", "warehouse", "s3://warehouse"))) {
            assertThatThrownBy(() -> warehouse
                            .createOrValidateTable(TestJob.createSpec("parcels"))
                            .join())
                    .hasMessageContaining("No suitable driver")
                    .satisfies(failure -> assertThat(Throwables.getStackTraceAsString(failure))
                            .doesNotContain("hunter22"));
        }
    }

    @Test
    void jobsThatStartTogetherCreateOneTable() {
        List<Optional<TableRequest>> requests = Futures.collectResults(IntStream.range(0, 8)
                        .mapToObj(index -> fixture.warehouse.createOrValidateTable(TestJob.createSpec("job" + index)))
                        .toList())
                .join();
        assertThat(Set.copyOf(requests)).hasSize(1);
        committer.commitRequest(requests.get(0).orElseThrow());

        assertThat(committer.loadTable().getLayout(TestJob.createSpec("job0")).getDeadLetterDataLocation())
                .endsWith("/_epochsink/" + fixture.loadTable().uuid() + "/dead-letters");
    }

    @ParameterizedTest
    @CsvSource({
        "id, string, column 'id' is long in the table and string in the job",
        "weight, int, it has no column 'weight'"
    })
    void refusesColumnsThatDoNotMatchExistingTable(String name, String type, String expected) {
        startJob();
        JobSpec spec = TestJob.createSpec("other").toBuilder()
                .setColumns(0, Column.newBuilder().setName(name).setType(type))
                .build();

        assertThatThrownBy(() -> fixture.warehouse.createOrValidateTable(spec).join())
                .hasCauseInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expected);
    }

    @Test
    void acceptsJobAfterItsColumnIsRenamed() {
        JobSpec spec = startJob().getState().getSpec();
        fixture.loadTable().updateSchema().renameColumn("id", "event_id").commit();

        fixture.warehouse.createOrValidateTable(spec).join();

        assertThat(committer.loadTable().getLayout(spec).getSchemaJson()).contains("event_id");
    }

    @Test
    void refusesExistingTableOfFormatVersion1() {
        JobSpec spec = TestJob.createSpec("parcels");
        fixture.externalCatalog.createNamespace(Namespace.of("analytics"));
        fixture.externalCatalog
                .buildTable(
                        TableIdentifier.parse(TableFixture.TABLE),
                        TableDefinition.parse(spec).schema())
                .withProperty("format-version", "1")
                .create();

        assertThatThrownBy(() -> fixture.warehouse.createOrValidateTable(spec).join())
                .hasMessageContaining("format-version is 1");
    }

    @Test
    void sortByAppliesToAnUnsortedTableAndMustNotContradictASortedOne() {
        JobSpec spec = startJob().getState().getSpec();
        fixture.warehouse
                .createOrValidateTable(spec.toBuilder()
                        .addSortBy("bucket(4, id)")
                        .addSortBy("id DESC")
                        .build())
                .join()
                .ifPresent(committer::commitRequest);

        Table table = fixture.loadTable();
        assertThat(table.sortOrder().fields())
                .isEqualTo(SortOrder.builderFor(table.schema())
                        .asc(Expressions.bucket("id", 4))
                        .desc("id")
                        .build()
                        .fields());
        assertThatThrownBy(() -> fixture.warehouse
                        .createOrValidateTable(
                                spec.toBuilder().addSortBy("parity").build())
                        .join())
                .hasMessageContaining("differs from sort_by");
        assertThatThrownBy(() -> TableDefinition.parse(
                        spec.toBuilder().addSortBy("missing").build()))
                .hasMessageContaining("Invalid sort_by [missing]");
    }
}
