package io.epochsink.coordinator.table.plan;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.CollectionMarker;
import io.epochsink.testing.ManualEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Markers whose order in storage is not that of their versions, after a stale load or a restore of the catalog. */
class OrphanRemoverTest {
    private static final MaintenanceSettings.Cleanup SETTINGS =
            new MaintenanceSettings.Cleanup(true, Duration.ofSeconds(40), false, Duration.ZERO);
    private static final TableVersion VERSION =
            new TableVersion("uuid", 100, -1, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), List.of(), 1, "");

    private final List<StoredFile> markers = new ArrayList<>();
    private final List<Object> protectedLists = new ArrayList<>();
    private final List<Object> deletedMarkers = new ArrayList<>();
    private int storedMarkerCount;

    @Test
    void sweepKeepsTheFilesOfYoungerMarkers() {
        addMarker(0, 20);
        addMarker(10, 15);
        addMarker(45, 30);

        runPass();

        assertThat(protectedLists).containsExactlyInAnyOrder("list-20", "list-15", "list-30");
    }

    @Test
    void markerThatIsBehindAnOlderOneIsDeletedWithoutASweep() {
        addMarker(0, 20);
        addMarker(10, 15);
        addMarker(55, 30);

        runPass();

        assertThat(protectedLists).isEmpty();
        assertThat(deletedMarkers).containsExactly("20", "15");
    }

    @Test
    void damagedMarkerDoesNotKeepNewOnesFromBeingStored() {
        addMarker(0, -1);
        addMarker(45, 30);

        runPass();

        assertThat(storedMarkerCount).isGreaterThan(1);
    }

    /** A marker with a negative {@code sequenceNumber} is damaged. */
    private void addMarker(long unixSeconds, long sequenceNumber) {
        markers.add(new StoredFile(
                Long.toString(sequenceNumber),
                Instant.ofEpochSecond(unixSeconds),
                "uuid",
                new StoredFile.MarkerFile()));
    }

    private void runPass() {
        ManualEventLoop loop = new ManualEventLoop();
        MaintenanceStore store = Reflection.newProxy(
                MaintenanceStore.class, (proxy, method, arguments) -> callStore(method.getName(), arguments));
        TableView view = Reflection.newProxy(TableView.class, (proxy, getVersion, arguments) -> VERSION);
        OrphanRemover remover =
                new OrphanRemover(new PlannerContext("db.table", loop, new Alarm(loop, () -> {}), store));
        loop.advance(SETTINGS.getCheckInterval());
        for (int step = 0; step < 20; step++) {
            remover.advanceState(view, SETTINGS);
            loop.advance(Duration.ofSeconds(1));
        }
    }

    private CompletableFuture<?> callStore(String method, Object[] arguments) {
        if (method.equals("readReferencedFiles")) {
            protectedLists.addAll((List<?>) arguments[1]);
            return new CompletableFuture<>();
        }
        if (method.equals("deleteFiles")) {
            deletedMarkers.addAll((List<?>) arguments[0]);
            markers.removeIf(marker -> deletedMarkers.contains(marker.location()));
        }
        storedMarkerCount += method.equals("writeMarker") ? 1 : 0;
        if (method.equals("readMarker") && ((String) arguments[0]).startsWith("-")) {
            return CompletableFuture.failedFuture(new IOException("damaged"));
        }
        return switch (method) {
            case "listMarkers" -> completedFuture(List.copyOf(markers));
            case "readMarker" ->
                completedFuture(CollectionMarker.newBuilder()
                        .setLastSequenceNumber(Long.parseLong((String) arguments[0]))
                        .addManifestLists("list-" + arguments[0])
                        .build());
            default -> completedFuture(null);
        };
    }
}
