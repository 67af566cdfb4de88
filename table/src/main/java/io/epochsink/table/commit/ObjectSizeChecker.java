package io.epochsink.table.commit;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.epochsink.storage.ObjectStorage;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the sizes of the staged files of one epoch, with a listing for each directory that has many of them. */
final class ObjectSizeChecker {
    private static final Logger LOG = LoggerFactory.getLogger(ObjectSizeChecker.class);
    private static final int PARALLELISM = 48;
    /** A listing takes less time than two HEAD requests, but has the price of twelve. */
    private static final int MIN_LISTED_FILE_COUNT = 6;

    private final ObjectStorage storage;
    private final Executor executor;

    ObjectSizeChecker(ObjectStorage storage, Executor executor) {
        this.storage = storage;
        this.executor = executor;
    }

    /** Returns the location of an object that is missing or has another size. Only a HEAD request counts as proof of that. */
    Optional<String> findMismatch(Map<String, Long> sizesByLocation) {
        List<Collection<String>> groups =
                List.copyOf(Multimaps.index(sizesByLocation.keySet(), ObjectSizeChecker::getEpochPrefix)
                        .asMap()
                        .values());
        List<String> unconfirmedLocations = runInParallel(
                executor,
                groups,
                part -> part.flatMap(locations -> listUnconfirmedLocations(locations, sizesByLocation)));
        return runInParallel(
                        executor,
                        unconfirmedLocations,
                        part -> part.filter(location -> !storage.getObjectSize(location)
                                        .equals(OptionalLong.of(Objects.requireNonNull(sizesByLocation.get(location)))))
                                .limit(1))
                .stream()
                .findFirst();
    }

    /** Returns {@code location} up to the hyphen that follows the epoch in a staged file's name; all of it without one. */
    private static String getEpochPrefix(String location) {
        int hyphenIndex = location.indexOf('-', location.lastIndexOf('/'));
        return hyphenIndex < 0 ? location : location.substring(0, hyphenIndex + 1);
    }

    private Stream<String> listUnconfirmedLocations(Collection<String> locations, Map<String, Long> sizesByLocation) {
        Map<String, Long> listedSizes = new HashMap<>();
        if (locations.size() >= MIN_LISTED_FILE_COUNT) {
            String prefix = locations.stream().reduce(Strings::commonPrefix).orElseThrow();
            try {
                storage.listObjects(prefix)
                        .forEachRemaining(object -> listedSizes.put(object.location(), object.sizeBytes()));
            } catch (UncheckedIOException error) {
                LOG.debug("Cannot list {}, so each of its files is checked", prefix, error);
            }
        }
        return locations.stream()
                .filter(location -> !Objects.equals(listedSizes.get(location), sizesByLocation.get(location)));
    }

    static <T, R> List<R> runInParallel(Executor executor, List<T> inputs, Function<Stream<T>, Stream<R>> task) {
        List<CompletableFuture<List<R>>> results = Lists.partition(inputs, inputs.size() / PARALLELISM + 1).stream()
                .map(part -> CompletableFuture.supplyAsync(
                        () -> task.apply(part.stream()).toList(), executor))
                .toList();
        return results.stream()
                .map(CompletableFuture::join)
                .flatMap(List::stream)
                .toList();
    }
}
