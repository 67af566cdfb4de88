package io.epochsink.table.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import io.epochsink.storage.ObjectStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The directory {@code aa} has 20 files of epoch 7, and {@code bb} has one. */
class ObjectSizeCheckerTest {
    @TempDir
    private Path directory;

    @AutoClose
    private final ObjectStorage storage = ObjectStorage.create(Map.of());

    private final Map<String, Long> sizesByLocation = new HashMap<>();
    private final Multiset<String> calledMethods = HashMultiset.create();

    @BeforeEach
    void storeFiles() {
        for (int index = 0; index <= 20; index++) {
            String location = getLocation((index < 20 ? "aa" : "bb") + "/7-" + index);
            storage.putObject(location, new byte[index]);
            sizesByLocation.put(location, (long) index);
        }
    }

    @Test
    void directoryWithManyFilesNeedsOneRequest() {
        assertThat(createChecker(true).findMismatch(sizesByLocation)).isEmpty();
        assertThat(calledMethods).containsExactlyInAnyOrder("listObjects", "getObjectSize");
    }

    @ParameterizedTest
    @CsvSource({"aa/7-5, true", "aa/7-5, false", "bb/7-20, true"})
    void findsTruncatedAndMissingFiles(String name, boolean allowsListing) {
        ObjectSizeChecker checker = createChecker(allowsListing);
        String location = getLocation(name);
        assertThat(checker.findMismatch(sizesByLocation)).isEmpty();

        storage.putObject(location, new byte[1]);
        assertThat(checker.findMismatch(sizesByLocation)).contains(location);

        storage.deleteObjects(List.of(location));
        assertThat(checker.findMismatch(sizesByLocation)).contains(location);
    }

    private String getLocation(String name) {
        return "file:" + directory + "/" + name;
    }

    private ObjectSizeChecker createChecker(boolean allowsListing) {
        ObjectStorage observedStorage = Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
            calledMethods.add(method.getName());
            if (!allowsListing && method.getName().equals("listObjects")) {
                throw new UncheckedIOException(new IOException("AccessDenied"));
            }
            return method.invoke(storage, arguments);
        });
        return new ObjectSizeChecker(observedStorage, Runnable::run);
    }
}
