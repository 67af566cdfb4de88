package io.epochsink.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.tablesim.TableSim;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UrgentUploadTest {
    @Test
    void onlyAnUrgentObjectIsSentTwice(@TempDir Path directory) throws IOException {
        try (TableSim simulator = TableSim.start(directory);
                ObjectStorage storage = ObjectStorage.create(simulator.getCatalogProperties());
                MetadataUploader uploader = new MetadataUploader(storage)) {
            var control = simulator.createClient();
            uploader.storeObjects(Map.of("s3://warehouse/manifest", new byte[] {1}));
            assertThat(control.getCounters()).containsEntry("put_requests", 1L);

            // Only two PUTs of the uploader's threads pass the barrier. The fallback after a timeout runs on this
            // thread.
            var barrier = new Phaser(2);
            Thread caller = Thread.currentThread();
            ObjectStorage paired = Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
                assertThat(Thread.currentThread()).isNotSameAs(caller);
                barrier.awaitAdvanceInterruptibly(barrier.arrive());
                return method.invoke(storage, arguments);
            });
            try (MetadataUploader pairedUploader = new MetadataUploader(paired)) {
                pairedUploader.storeUrgentObjects(Map.of("s3://warehouse/list", new byte[] {2}));
            }
            assertThat(storage.getObject("s3://warehouse/list")).containsExactly(2);
        }
    }
}
