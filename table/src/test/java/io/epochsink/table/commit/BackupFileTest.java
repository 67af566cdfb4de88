package io.epochsink.table.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
    @Test
    void objectsWithinTheBudgetAreRestored(@TempDir Path directory) {
        byte[] content = new byte[2 * ObjectUpload.MIN_PART_BYTES + 1];
        new Random(1).nextBytes(content);
        Semaphore freeBytes = new Semaphore(2 * content.length);
        List<String> locations =
                List.of("file:" + directory + "/a", "file:" + directory + "/b", "file:" + directory + "/c");
        try (ObjectStorage storage = ObjectStorage.create(Map.of());
                BackupFile file = new BackupFile(storage, freeBytes)) {
            for (String location : locations) {
                storage.putObject(location, content);
                file.copyObject(location, content.length);
            }
            storage.deleteObjects(locations);
            storage.putObject(locations.get(1), new byte[1]);

            file.restoreObjects();

            assertThat(storage.getObject(locations.get(0))).isEqualTo(content);
            assertThat(storage.getObject(locations.get(1))).isEqualTo(content);
            assertThat(storage.getObjectSize(locations.get(2))).isEmpty();
        }
        assertThat(freeBytes.availablePermits()).isEqualTo(2 * content.length);
    }
}
