package io.epochsink.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every kind of {@link ObjectStorage} must do. */
abstract class ObjectStorageContract {
    ObjectStorage storage;
    String prefix;

    abstract Map<String, String> getProperties();

    abstract String getRootLocation();

    @BeforeEach
    void openStorage() {
        storage = ObjectStorage.create(getProperties());
        prefix = getRootLocation() + "/" + UUID.randomUUID() + "/";
    }

    @AfterEach
    void closeStorage() {
        storage.close();
    }

    @Test
    void readsWhatWasWritten() {
        storage.warmUp(prefix);
        for (int size : new int[] {0, 1, 7_000, 3 << 20}) {
            byte[] content = createContent(size);
            storage.putObject(prefix + "object", content);
            assertThat(storage.getObject(prefix + "object")).isEqualTo(content);
            assertThat(storage.getObjectSize(prefix + "object")).hasValue(size);
        }
        assertThat(storage.getRange(prefix + "object", 10, 20))
                .isEqualTo(Arrays.copyOfRange(createContent(3 << 20), 10, 30));
    }

    @Test
    void treatsKeysAsLiteralText() {
        String location = prefix + "city=a b+c%20/x?y#z&*~.parquet";
        storage.putObject(location, new byte[] {1});
        assertThat(storage.getObject(location)).containsExactly(1);
        assertThat(listLocations(prefix)).containsExactly(location);
    }

    @Test
    void reportsAMissingObject() {
        assertThatThrownBy(() -> storage.getObject(prefix + "missing")).isInstanceOf(NotFoundException.class);
        assertThatThrownBy(() -> storage.getRange(prefix + "missing", 0, 1)).isInstanceOf(NotFoundException.class);
        assertThat(storage.getObjectSize(prefix + "missing")).isEmpty();
        assertThat(listLocations(prefix)).isEmpty();
    }

    @Test
    void listsAndDeletesMoreThanOnePage() {
        List<String> locations = IntStream.range(0, 1_005)
                .mapToObj(index -> prefix + "a/" + (10_000 + index))
                .toList();
        locations.parallelStream().forEach(location -> storage.putObject(location, new byte[1]));
        storage.putObject(prefix + "b", new byte[1]);
        assertThat(listLocations(prefix + "a")).isEqualTo(locations);

        storage.deleteObjects(locations);
        storage.deleteObjects(List.of(prefix + "missing"));
        assertThat(listLocations(prefix)).containsExactly(prefix + "b");
    }

    @Test
    void showsAnUploadOnlyOnceItIsCompleted() {
        byte[] content = createContent(ObjectUpload.MIN_PART_BYTES + 10);
        try (ObjectUpload abandoned = storage.startUpload(prefix + "abandoned");
                ObjectUpload upload = storage.startUpload(prefix + "large")) {
            abandoned.writePart(new byte[1]);
            upload.writePart(Arrays.copyOf(content, ObjectUpload.MIN_PART_BYTES));
            upload.writePart(Arrays.copyOfRange(content, ObjectUpload.MIN_PART_BYTES, content.length));
            assertThat(listLocations(prefix)).isEmpty();
            upload.completeUpload();
        }
        assertThat(listLocations(prefix)).containsExactly(prefix + "large");
        assertThat(storage.getObject(prefix + "large")).isEqualTo(content);
    }

    @Test
    void partsKeepTheOrderOfTheirPreparation() {
        int partBytes = ObjectUpload.MIN_PART_BYTES;
        byte[] content = createContent(2 * partBytes + 10);
        try (ObjectUpload upload = storage.startUpload(prefix + "large")) {
            Runnable first = upload.preparePart(Arrays.copyOf(content, partBytes));
            Runnable second = upload.preparePart(Arrays.copyOfRange(content, partBytes, 2 * partBytes));
            upload.writePart(Arrays.copyOfRange(content, 2 * partBytes, content.length));
            CompletableFuture.allOf(CompletableFuture.runAsync(second), CompletableFuture.runAsync(first))
                    .join();
            upload.completeUpload();
        }
        assertThat(storage.getObject(prefix + "large")).isEqualTo(content);
    }

    @Test
    void servesAsAnIcebergFileIo() throws IOException {
        try (FileIO io = CatalogUtil.loadFileIO(ObjectStorageFileIO.class.getName(), getProperties(), null)) {
            try (OutputStream stream = io.newOutputFile(prefix + "file").create()) {
                stream.write("metadata".getBytes(UTF_8));
            }
            assertThat(io.newInputFile(prefix + "file").getLength()).isEqualTo(8);
            try (InputStream stream = io.newInputFile(prefix + "file").newStream()) {
                assertThat(stream).hasContent("metadata");
            }
            io.deleteFile(prefix + "file");
            assertThat(io.newInputFile(prefix + "file").exists()).isFalse();
        }
    }

    private List<String> listLocations(String listedPrefix) {
        List<String> locations = new ArrayList<>();
        storage.listObjects(listedPrefix).forEachRemaining(object -> locations.add(object.location()));
        return locations;
    }

    private static byte[] createContent(int size) {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        return content;
    }
}
