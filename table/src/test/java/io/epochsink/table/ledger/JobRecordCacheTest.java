package io.epochsink.table.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.storage.ObjectStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobRecordCacheTest {
    @Test
    void recordIsReadAgainOnlyIfItsListingChanges(@TempDir Path directory) throws IOException {
        try (ObjectStorage storage = ObjectStorage.create(Map.of())) {
            JobRecordStore store = JobRecordStore.open(storage, "file:" + directory, "db.events", Runnable::run);
            addRecord(store, "a");
            Path file = Path.of(store.readRecords().keySet().iterator().next().substring("file:".length()));
            FileTime modifiedTime = Files.getLastModifiedTime(file);

            // Only the cache has the content now.
            Files.write(file, new byte[(int) Files.size(file)]);
            Files.setLastModifiedTime(file, modifiedTime);
            addRecord(store, "b");
            assertThat(store.readRecords().values()).extracting(JobRecord::job).containsExactly("a", "b");

            Files.write(file, new byte[1]);
            assertThatThrownBy(store::readRecords).hasMessageContaining("is not JSON");

            Files.delete(file);
            assertThat(store.readRecords().values()).extracting(JobRecord::job).containsExactly("b");
        }
    }

    private static void addRecord(JobRecordStore store, String job) {
        store.addRecord(
                new JobRecord.Identity(job, "uuid-" + job, "table-uuid", "catalog", "ledger/"),
                new JobRecord.Event(JobRecord.State.ACTIVE, 0, JobRecord.SavedPosition.NONE));
    }
}
